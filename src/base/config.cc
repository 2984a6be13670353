#include "base/config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <regex>
#include <set>

namespace headwater {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxRegions = 64;
constexpr std::size_t kMaxReplicas = 8;
constexpr std::size_t kMaxNameBytes = 63;
constexpr std::size_t kMaxAddressBytes = 260;

bool IsAddress(const std::string& text) {
  static const std::regex kAddress(R"(([A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4}))");
  std::smatch match;
  return text.size() <= kMaxAddressBytes && std::regex_match(text, match, kAddress) &&
         std::stoi(match[2]) <= 65535;
}

// Keeps the first mistake in a file, so that reading goes on without a check after each key.
struct Mistake {
  std::string file;
  std::optional<Error> error;

  void Note(const toml::source_region& where, const std::string& what) {
    if (error) return;
    error = {ErrorCode::kInvalid,
             fmt::format("{}:{}: {}", file, std::max(where.begin.line, 1U), what)};
  }
};

// One table of the file. A getter gives nothing for a key that is absent or wrong.
class Section {
 public:
  Section(const toml::table& table, std::string title, Mistake& mistake,
          std::initializer_list<std::string_view> keys)
      : table_(table), title_(std::move(title)), mistake_(mistake) {
    for (const auto& [key, value] : table) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      mistake.Note(key.source(), fmt::format("unknown key {:?} in {}; the keys there are {}",
                                             key.str(), title_, fmt::join(keys, ", ")));
    }
  }

  [[nodiscard]] const toml::node* Find(std::string_view key) const { return table_.get(key); }

  void Refuse(std::string_view key, std::string_view expected) const {
    const toml::node* node = Find(key);
    if (node == nullptr) {
      mistake_.Note(table_.source(),
                    fmt::format("{} in {} is missing; it must be {}", key, title_, expected));
      return;
    }
    // Shows quotes around a number, and characters that can't be seen.
    const std::string text = node->value_or(std::string()).substr(0, kMaxAddressBytes);
    mistake_.Note(node->source(),
                  fmt::format("{} in {} must be {}{}", key, title_, expected,
                              node->is_string() ? fmt::format("; it is the text {:?}", text) : ""));
  }

  template <typename T, typename Valid>
  std::optional<T> Get(std::string_view key, std::string_view expected, Valid valid) const {
    const toml::node* node = Find(key);
    if (node == nullptr) return std::nullopt;
    // toml++ converts between booleans and integers, which would hide a slip.
    const bool fits = node->is_boolean() == std::is_same_v<T, bool>;
    if (std::optional<T> value = node->value<T>(); fits && value && valid(*value)) return value;
    Refuse(key, expected);
    return std::nullopt;
  }

  template <typename T, typename Valid>
  T Require(std::string_view key, std::string_view expected, Valid valid) const {
    if (Find(key) == nullptr) Refuse(key, expected);
    return Get<T>(key, expected, valid).value_or(T{});
  }

  template <typename T>
  std::optional<T> Between(std::string_view key, T least, T most, std::string_view why = "") const {
    const std::string expected = fmt::format(
        "a {}number from {} to {}{}", std::is_integral_v<T> ? "whole " : "", least, most, why);
    return Get<T>(key, expected, [&](T value) { return value >= least && value <= most; });
  }

  [[nodiscard]] const toml::table& Table(std::string_view key) const {
    static const toml::table kEmpty;
    const toml::node* node = Find(key);
    if (node != nullptr && node->is_table()) return *node->as_table();
    if (node != nullptr) Refuse(key, fmt::format("a table, headed [{}]", key));
    return kEmpty;
  }

 private:
  const toml::table& table_;
  std::string title_;
  Mistake& mistake_;
};

template <typename T, typename Field>
void Set(Field& field, const std::optional<T>& value) {
  if (value) field = *value;
}

std::string NameRule() { return fmt::format("a quoted name of {}", kNameRule); }

void ReadPromises(const toml::table& table, Mistake& mistake, ClusterConfig& config) {
  const Section section(table, "[promises]", mistake, {"max_staleness", "silence_s"});
  Set(config.max_staleness,
      section.Between<std::uint64_t>(
          "max_staleness", 2, 1000,
          ": regions train while versions commit, so even a punctual delta is a version stale, "
          "and one that just misses a cut is two"));
  if (const auto seconds = section.Between("silence_s", 0.1, 86'400.0)) {
    config.silence = FromSeconds(*seconds);
  }
}

void ReadBeat(const Section& section, ClusterConfig& config) {
  const toml::node* node = section.Find("beat");
  if (node == nullptr) return;
  const double seconds = node->value_or(0.0);
  const std::string word = node->value_or(std::string());
  if (word == "adaptive") {
    config.beat = BeatKind::kAdaptive;
  } else if (word == "fastest") {
    config.beat = BeatKind::kFastest;
  } else if (seconds >= 0.001 && seconds <= 86'400) {
    config.beat = BeatKind::kFixed;
    config.beat_period = FromSeconds(seconds);
  } else {
    section.Refuse("beat", R"("adaptive", "fastest" or unquoted seconds from 0.001 to 86400)");
  }
}

void ReadHub(const toml::table& table, Mistake& mistake, ClusterConfig& config) {
  const Section section(table, "[hub]", mistake,
                        {"wan_bits", "lan_bits", "beat", "round_steps", "outer_rate",
                         "outer_momentum", "own_share", "checkpoint_every", "stripes"});
  config.wan_bits =
      section.Get<double>("wan_bits", "a number from 0.25 to 4, or 8, or 32", ValidWanBits);
  Set(config.lan_bits,
      section.Get<int>("lan_bits", "8 or 32", [](int bits) { return bits == 8 || bits == 32; }));
  ReadBeat(section, config);
  Set(config.round_steps, section.Between<std::uint32_t>("round_steps", 1, 100'000));
  Set(config.outer_rate, section.Between("outer_rate", 0.001F, 2.0F));
  Set(config.outer_momentum, section.Between("outer_momentum", 0.0F, 0.999F));
  Set(config.own_share, section.Between("own_share", 0.0F, 1.0F));
  Set(config.checkpoint_every, section.Between<std::uint64_t>("checkpoint_every", 1, 100'000));
  section.Get<int>("stripes", "1: a hub is one process", [](int stripes) { return stripes == 1; });
}

// `names` and `hubs` hold those of the earlier regions. Site addresses may repeat, since each is
// dialled only inside its region.
RegionConfig ReadRegion(const toml::table& table, Mistake& mistake, std::set<std::string>& names,
                        std::set<std::string>& hubs) {
  constexpr std::string_view kAddress = R"("host:port", with a port from 1 to 65535)";
  const Section section(table, "[[region]]", mistake,
                        {"name", "hub_address", "site_address", "replica", "budget_mbit_s"});
  RegionConfig region{
      .name = section.Require<std::string>("name", NameRule(), IsName),
      .hub_address = section.Require<std::string>("hub_address", kAddress, IsAddress),
      .site_address = section.Require<std::string>("site_address", kAddress, IsAddress),
      .replica = names.size() < kMaxReplicas,
      .budget_mbit_s = section.Require<double>(
          "budget_mbit_s", "the Mbit/s that the hub may use on its WAN link, from 0.001 to 1e7",
          [](double budget) { return budget >= 0.001 && budget <= 1e7; })};
  Set(region.replica, section.Get<bool>("replica", "true or false", [](bool) { return true; }));
  if (!names.insert(region.name).second) section.Refuse("name", "unlike every other region's");
  if (!hubs.insert(region.hub_address).second) {
    section.Refuse("hub_address", "unlike every other region's");
  }
  if (region.site_address == region.hub_address) {
    section.Refuse("site_address", "unlike hub_address; give it another port");
  }
  return region;
}

void ReadRegions(const Section& top, Mistake& mistake, ClusterConfig& config) {
  const toml::node* node = top.Find("region");
  if (node == nullptr || !node->is_array_of_tables() || node->as_array()->size() > kMaxRegions) {
    top.Refuse("region", fmt::format("1 to {} tables, each headed [[region]]", kMaxRegions));
    return;
  }
  std::set<std::string> names;
  std::set<std::string> hubs;
  for (const toml::node& table : *node->as_array()) {
    config.regions.push_back(ReadRegion(*table.as_table(), mistake, names, hubs));
  }
  if (const std::size_t count = config.replicas().size(); count == 0 || count > kMaxReplicas) {
    mistake.Note(node->source(),
                 fmt::format("{0} regions are replicas, and 1 to {1} must be; the first {1} are by "
                             "default, so set replica = {2} on some",
                             count, kMaxReplicas, count == 0));
  }
}

}  // namespace

bool IsName(const std::string& text) {
  static const std::regex kName("[A-Za-z0-9][A-Za-z0-9._-]*");
  return text.size() <= kMaxNameBytes && std::regex_match(text, kName);
}

Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::string& file) {
  Mistake mistake{.file = file};
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    mistake.Note(error.source(),
                 fmt::format("this is not valid TOML in UTF-8: {}", error.description()));
  }
  ClusterConfig config;
  const Section top(table, "the top level", mistake, {"run", "promises", "hub", "region"});
  config.run = top.Require<std::string>("run", NameRule(), IsName);
  ReadPromises(top.Table("promises"), mistake, config);
  ReadHub(top.Table("hub"), mistake, config);
  ReadRegions(top, mistake, config);
  if (mistake.error) return *mistake.error;
  return config;
}

Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& file) {
  std::error_code failure;
  const std::uintmax_t size = std::filesystem::file_size(file, failure);
  if (failure) {
    return Error{ErrorCode::kNotFound, fmt::format("can't read {}: {}; `headwater init` writes one",
                                                   file.string(), failure.message())};
  }
  if (size > kMaxFileBytes) {
    return Error{ErrorCode::kInvalid, fmt::format("{} has {} bytes; a cluster file may have {}",
                                                  file.string(), size, kMaxFileBytes)};
  }
  std::string text(size, '\0');
  if (!std::ifstream(file).read(text.data(), std::ssize(text))) {
    return Error{ErrorCode::kIo, fmt::format("can't read {}; check its mode", file.string())};
  }
  return ParseClusterConfig(text, file.string());
}

}  // namespace headwater
