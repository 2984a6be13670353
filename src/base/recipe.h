// What follows from a run's recipe, for hubs, sites and commands alike. docs/recipe.md has the
// rules, and journal/recipe.md the reasons.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "headwater/result.h"
#include "proto/recipe.pb.h"

namespace headwater {

// Fails if a figure is impossible, a text isn't plain, or it is too large for the ledger.
Status CheckRecipe(const proto::Recipe& recipe);

// Whether an operator has set the ceilings. They are then exact, and no site raises them.
inline bool HasDeclaredRates(const proto::Recipe& recipe) {
  return recipe.author().empty() && !recipe.ceilings().empty();
}

// These two are null if the recipe has none of that name.
const proto::Recipe::Ceiling* FindCeiling(const proto::Recipe& recipe, std::string_view optimizer);
const proto::Recipe::Setting* FindSetting(const proto::Recipe& recipe, std::string_view name);
// These two add one in that case.
proto::Recipe::Ceiling& CeilingIn(proto::Recipe& recipe, const std::string& optimizer);
proto::Recipe::Setting& SettingIn(proto::Recipe& recipe, const std::string& name);

// The largest step that is stated, or that follows from a ceiling. Zero if there is neither.
double LargestStep(const proto::Recipe& recipe);

// The lowest and the highest rate of the schedule between two steps. Requires a schedule.
std::pair<double, double> RatesBetween(const proto::Recipe& recipe, double first, double last);

// Of two settings. A number may be written in any way, as 1e-8 or 1e-08.
bool IsSameValue(std::string_view one, std::string_view other);

// Whether the setting is `name`, or begins with it and a dot.
inline bool IsUnder(std::string_view setting, const std::string& name) {
  return setting == name || setting.starts_with(name + ".");
}

// A second time changes nothing more.
proto::Recipe Changed(proto::Recipe recipe, const proto::RecipeChange& change);

// How a site's recipe differs from the run's, in a sentence. Empty if it doesn't.
std::string Differences(const proto::Recipe& own, const proto::Recipe& run);

}  // namespace headwater
