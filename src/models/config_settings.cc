#include "models/config_settings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/bytes.h"

namespace headwater {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kPrefix = "model.";

// Loaders prefer these keys of transformers 4 to the one that has replaced them.
void SetOlderRope(const Json& rope, Json& config) {
  if (!rope.contains("rope_theta")) return;
  if (config.contains("rope_theta")) config["rope_theta"] = rope["rope_theta"];
  if (config.contains("rope_scaling"))
    config["rope_scaling"] = rope.value("rope_type", Json()) == "default" ? Json() : rope;
}

// Dots in `name` lead into nested configurations. Returns false if the file has no place for it.
bool Set(const std::string& name, const Json& value, Json& config) {
  Json* inner = &config;
  std::string key;
  std::istringstream words(name);
  for (std::string word; std::getline(words, word, '.'); key = word) {
    if (!key.empty()) inner = &(*inner)[key];
    if (!inner->is_object() && !inner->is_null()) return false;
  }
  if (key == "rope_parameters") SetOlderRope(value, *inner);
  if (!inner->contains(key) || (*inner)[key] != value) (*inner)[key] = value;
  return true;
}

}  // namespace

void PutSettingsInConfig(const proto::Recipe& recipe, CompanionFiles& files) {
  if (!files.contains(kConfigFile)) return;
  const Json first = Json::parse(TextOf(files[kConfigFile]), nullptr, false);
  Json config = first;
  std::vector<std::string> unwritten;
  for (const proto::Recipe::Setting& setting : recipe.settings()) {
    if (!setting.name().starts_with(kPrefix)) continue;
    const std::string name = setting.name().substr(kPrefix.size());
    const Json value = Json::parse(setting.value(), nullptr, false);
    // The sites' configuration may be that of one part of the folder's model.
    if (name == "model_type" && first.contains(name) && first[name] != value) return;
    if (value.is_discarded() || !Set(name, value, config)) unwritten.push_back(name);
  }
  if (!unwritten.empty()) {
    fmt::print(stderr,
               "warning: {} is as in the first weights' folder for {::?}. If the sites have other "
               "values, add theirs with model.config.save_pretrained\n",
               kConfigFile, unwritten);
  }
  if (!first.is_object() || config == first) return;
  files[kConfigFile] =
      CopyBytes(AsBytes(config.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"));
}

}  // namespace headwater
