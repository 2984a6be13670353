// A loop's statements about its optimizers and settings, as the library takes them.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "proto/recipe.pb.h"

namespace headwater {

// As pytorch/steps/recipe.py's Peak and Setting.
using PeakTuple = std::tuple<std::string, double, double>;
using SettingTuple = std::tuple<std::string, std::string, bool>;

inline proto::Recipe RecipeOf(const std::vector<PeakTuple>& peaks,
                              const std::vector<SettingTuple>& settings) {
  proto::Recipe recipe;
  for (const auto& [optimizer, rate, step_per_rate] : peaks) {
    proto::Recipe::Ceiling& ceiling = *recipe.add_ceilings();
    ceiling.set_optimizer(optimizer);
    ceiling.set_rate(rate);
    ceiling.set_step_per_rate(step_per_rate);
  }
  for (const auto& [name, value, required] : settings) {
    proto::Recipe::Setting& setting = *recipe.add_settings();
    setting.set_name(name);
    setting.set_value(value);
    setting.set_required(required);
  }
  return recipe;
}

inline std::map<std::string, std::string> SettingsOf(const proto::Recipe& recipe) {
  std::map<std::string, std::string> settings;
  for (const proto::Recipe::Setting& each : recipe.settings()) settings[each.name()] = each.value();
  return settings;
}

}  // namespace headwater
