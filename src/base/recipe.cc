#include "base/recipe.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

namespace headwater {
namespace {

using Recipe = proto::Recipe;

constexpr std::size_t kMostBytes = 32 << 10;
constexpr std::size_t kMostDifferences = 4;

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

bool IsFigure(double figure) { return std::isfinite(figure) && figure >= 0; }
bool IsPoint(const Recipe::Point& point) {
  return IsFigure(point.step()) && IsFigure(point.rate());
}

bool IsPlain(std::string_view text) {
  return std::ranges::all_of(text, [](char each) { return each >= ' ' && each <= '~'; });
}

double RateAt(const Recipe& recipe, double step) {
  const auto& points = recipe.schedule();
  const auto after = std::ranges::upper_bound(points, step, {}, &Recipe::Point::step);
  if (after == points.begin()) return after->rate();
  const Recipe::Point& before = *std::prev(after);
  if (after == points.end()) return before.rate();
  return std::lerp(before.rate(), after->rate(),
                   (step - before.step()) / (after->step() - before.step()));
}

void ChangeRates(Recipe& recipe, const proto::RecipeChange& change) {
  if (change.ceilings().empty() && change.schedule().empty()) return;
  const Recipe before = recipe;
  if (!change.schedule().empty() ||
      std::ranges::count(change.ceilings(), "", &Recipe::Ceiling::optimizer) > 0) {
    recipe.clear_ceilings();
    *recipe.mutable_schedule() = change.schedule();
    Recipe::Ceiling& all = *recipe.add_ceilings();
    for (const Recipe::Point& point : change.schedule())
      all.set_rate(std::max(all.rate(), point.rate()));
    for (const Recipe::Ceiling& each : before.ceilings())
      all.set_step_per_rate(std::max(all.step_per_rate(), each.step_per_rate()));
  }
  for (const Recipe::Ceiling& each : change.ceilings())
    CeilingIn(recipe, each.optimizer()).set_rate(each.rate());
  recipe.clear_author();
  for (Recipe::Ceiling& each : *recipe.mutable_ceilings()) each.clear_rising();
}

}  // namespace

Status CheckRecipe(const Recipe& recipe) {
  if (recipe.ByteSizeLong() > kMostBytes)
    return Invalid(fmt::format("a recipe may have at most {} bytes", kMostBytes));
  if (!(recipe.largest_step() >= 0)) return Invalid("the largest step must be a positive number");
  for (const Recipe::Ceiling& each : recipe.ceilings()) {
    if (!IsFigure(each.rate()) || !IsFigure(each.step_per_rate()) || !IsPoint(each.rising()))
      return Invalid("a learning rate must be a finite number from 0 up");
    if (!IsPlain(each.optimizer())) return Invalid("an optimizer's name must be printable ASCII");
  }
  double last = -1;
  for (const Recipe::Point& point : recipe.schedule()) {
    if (!IsPoint(point) || point.step() <= std::exchange(last, point.step()))
      return Invalid("a schedule needs ascending steps, and finite rates from 0 up");
  }
  for (const Recipe::Setting& each : recipe.settings()) {
    if (each.name().empty() || !IsPlain(each.name()) || !IsPlain(each.value()))
      return Invalid("a setting needs a name, and its name and value must be printable ASCII");
  }
  return {};
}

const Recipe::Ceiling* FindCeiling(const Recipe& recipe, std::string_view optimizer) {
  const auto found = std::ranges::find(recipe.ceilings(), optimizer, &Recipe::Ceiling::optimizer);
  return found == recipe.ceilings().end() ? nullptr : &*found;
}

const Recipe::Setting* FindSetting(const Recipe& recipe, std::string_view name) {
  const auto found = std::ranges::find(recipe.settings(), name, &Recipe::Setting::name);
  return found == recipe.settings().end() ? nullptr : &*found;
}

Recipe::Ceiling& CeilingIn(Recipe& recipe, const std::string& optimizer) {
  for (Recipe::Ceiling& each : *recipe.mutable_ceilings()) {
    if (each.optimizer() == optimizer) return each;
  }
  Recipe::Ceiling& added = *recipe.add_ceilings();
  added.set_optimizer(optimizer);
  return added;
}

Recipe::Setting& SettingIn(Recipe& recipe, const std::string& name) {
  for (Recipe::Setting& each : *recipe.mutable_settings()) {
    if (each.name() == name) return each;
  }
  Recipe::Setting& added = *recipe.add_settings();
  added.set_name(name);
  return added;
}

double LargestStep(const Recipe& recipe) {
  double largest = recipe.largest_step();
  for (const Recipe::Ceiling& each : recipe.ceilings())
    largest = std::max(largest, each.rate() * each.step_per_rate());
  return largest;
}

std::pair<double, double> RatesBetween(const Recipe& recipe, double first, double last) {
  std::vector rates{RateAt(recipe, first), RateAt(recipe, last)};
  for (const Recipe::Point& point : recipe.schedule()) {
    if (first < point.step() && point.step() < last) rates.push_back(point.rate());
  }
  return {std::ranges::min(rates), std::ranges::max(rates)};
}

bool IsSameValue(std::string_view one, std::string_view other) {
  const auto number_in = [](std::string_view text) -> double {
    double number = 0;
    const char* end = std::to_address(text.end());
    const auto [stop, failure] = std::from_chars(text.data(), end, number);
    return failure == std::errc() && stop == end ? number : NAN;
  };
  // A hash may be all digits, and longer than a double can tell apart.
  constexpr std::size_t kMostDigits = 15;
  return one == other ||
         (std::max(one.size(), other.size()) <= kMostDigits && number_in(one) == number_in(other));
}

Recipe Changed(Recipe recipe, const proto::RecipeChange& change) {
  ChangeRates(recipe, change);
  auto& settings = *recipe.mutable_settings();
  for (const std::string& name : change.unset()) {
    const auto is_meant = [&](const Recipe::Setting& each) { return IsUnder(each.name(), name); };
    settings.erase(std::remove_if(settings.begin(), settings.end(), is_meant), settings.end());
  }
  for (const Recipe::Setting& each : change.settings())
    (SettingIn(recipe, each.name()) = each).set_required(true);
  if (change.has_largest_step()) recipe.set_largest_step(change.largest_step());
  if (change.has_step_tokens()) recipe.set_step_tokens(change.step_tokens());
  if (change.has_sample_tokens()) recipe.set_sample_tokens(change.sample_tokens());
  return recipe;
}

std::string Differences(const Recipe& own, const Recipe& run) {
  std::vector<std::string> found;
  for (const Recipe::Ceiling& each : own.ceilings()) {
    const Recipe::Ceiling* runs = FindCeiling(run, each.optimizer());
    if (runs == nullptr) runs = FindCeiling(run, "");
    if (runs == nullptr || each.rate() == 0 || runs->rate() == 0) continue;
    if (fmt::format("{:.3g}", each.rate()) == fmt::format("{:.3g}", runs->rate())) continue;
    found.push_back(fmt::format("its peak rate for {} is {:.3g}, and the run's is {:.3g}",
                                each.optimizer(), each.rate(), runs->rate()));
  }
  for (const Recipe::Setting& each : own.settings()) {
    const Recipe::Setting* runs = FindSetting(run, each.name());
    if (runs == nullptr || IsSameValue(runs->value(), each.value())) continue;
    found.push_back(fmt::format("its {} is {:.80}, and the run's is {:.80}", each.name(),
                                each.value(), runs->value()));
  }
  found.resize(std::min(found.size(), kMostDifferences));
  return fmt::format("{}", fmt::join(found, "; "));
}

}  // namespace headwater
