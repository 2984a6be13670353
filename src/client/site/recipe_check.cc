#include "client/site/recipe_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/recipe.h"
#include "base/try.h"

namespace headwater {
namespace {

using Recipe = proto::Recipe;

// Nobody has declared a first site's rate to be the run's, and sites scale theirs with their batch.
constexpr double kOverFirstSite = 4;
// A rate may be a tensor of float32, or a figure that was typed with three digits.
constexpr double kOverDeclared = 1.01;
// A schedule's lines only come near a curve, and a site knows the run's step only to about two
// versions.
constexpr double kOffSchedule = 1.25;
constexpr double kStepsOff = 16;
// The ledger hears of a warm-up each time that its rate has grown by so much.
constexpr double kWorthTelling = 1.25;
// A loop may make a few steps before the run's step, and so its rate, first moves.
constexpr std::uint64_t kFirstSteps = 4;
// A stated step shrinks with the rate, down to this share, since not all of a step may follow it.
constexpr double kLeastShare = 1.0 / 8;

Error Stopped(std::string message) { return {ErrorCode::kRefused, std::move(message)}; }

// No warm-up grows faster than the square of the step.
double Growth(double from_step, double to_step) {
  return std::max(1.0, std::pow((to_step + 1) / (from_step + 1), 2));
}

bool HasLine(const Recipe::Ceiling& ceiling) { return ceiling.rising().step() > 0; }

// By then a warm-up has grown enough to be told again.
double OverdueAt(const Recipe::Ceiling& ceiling) { return 2 * ceiling.rising().step() + kStepsOff; }

std::string HowToRaise(const std::string& optimizer, double rate) {
  return fmt::format(
      "Correct the site's rate. If the run should have it, as in a second phase, the operator "
      "raises the ceiling with `headwater recipe DIR --rate {}={:.3g}`",
      optimizer, rate);
}

}  // namespace

RecipeCheck::RecipeCheck(Recipe own, bool tells_rates, double usual_step)
    : own_(std::move(own)), tells_rates_(tells_rates), usual_step_(usual_step) {}

void RecipeCheck::Hear(const Recipe& run) {
  if (run.changed_at() <= run_.changed_at() || !CheckRecipe(run).ok()) return;
  const bool takes_over = run_.changed_at() > 0 && run_.author() != run.author();
  began_run_ |= own_.author() == run.author() &&
                (takes_over || std::ranges::any_of(run.ceilings(), &Ceiling::has_rising));
  run_ = run;
  tokens_before_news_ = std::exchange(tokens_at_news_, LeastTokens());
  had_largest_step_ |= run.largest_step() > 0;
  for (const Recipe::Setting& each : run.settings()) had_settings_.insert(each.name());
  checked_.reset();
  has_news_ = may_change_ = true;
}

void RecipeCheck::SetProgress(double held, double newest) {
  if (steps_ > 0 && held != progress_) last_leap_ = std::abs(held - progress_);
  progress_ = held;
  newest_ = newest;
}

void RecipeCheck::SetTokens(double held, double newest) {
  if (steps_ == 0) tokens_before_news_ = tokens_at_news_ = held;
  held_tokens_ = held;
  newest_tokens_ = newest;
}

void RecipeCheck::OnFate(std::uint64_t last_update) {
  const auto end = sealed_.upper_bound(last_update);
  if (end != sealed_.begin()) judged_ = std::prev(end)->second;
  sealed_.erase(sealed_.begin(), end);
}

double RecipeCheck::Now() const { return newest_ + static_cast<double>(steps_ - judged_); }

// The loop may have set its rate before the run's step leapt, as it does when an outage ends.
double RecipeCheck::StepsOff() const { return kStepsOff + 2 * last_leap_; }

Status RecipeCheck::State(const Recipe& more) {
  HW_TRY(CheckRecipe(more));
  for (const Ceiling& each : more.ceilings()) {
    const bool is_new = FindCeiling(own_, each.optimizer()) == nullptr;
    Ceiling& own = CeilingIn(own_, each.optimizer());
    if (steps_ > 0 && each.rate() > own.rate()) courses_[each.optimizer()].added = each.rate();
    own.set_rate(std::max(own.rate(), each.rate()));
    const bool follows = each.step_per_rate() > 0 && (is_new || own.step_per_rate() > 0);
    own.set_step_per_rate(follows ? std::max(own.step_per_rate(), each.step_per_rate()) : 0);
  }
  for (const Recipe::Setting& each : more.settings()) SettingIn(own_, each.name()) = each;
  checked_.reset();
  return {};
}

// Whether only a statement can say how large the loop's steps are.
bool RecipeCheck::StatesSteps() const {
  return !tells_rates_ || std::ranges::count(own_.ceilings(), 0.0, &Ceiling::step_per_rate) > 0;
}

double RecipeCheck::OwnStatedStep() const {
  return own_.largest_step() == 0 && StatesSteps() ? usual_step_ : own_.largest_step();
}

// Two optimizers may step the same parameter.
double RecipeCheck::LargestOwnStep() const {
  double follows = 0;
  for (const Ceiling& each : own_.ceilings())
    follows += each.step_per_rate() * std::max(each.rate(), CourseOf(each.optimizer()).reached);
  const double stated = run_.largest_step() > 0 ? run_.largest_step() : OwnStatedStep();
  if (!StatesSteps()) return std::max(follows, stated);
  // Late in a decay, a far too large step would pass for one at the peak rate.
  double share = courses_.empty() ? 1 : kLeastShare;
  for (const auto& [optimizer, course] : courses_)
    share = std::max(share, course.reached > 0 ? course.last / course.reached : 1);
  return std::max(follows, share * (stated == 0 ? LargestStep(run_) : stated));
}

RecipeCheck::Course RecipeCheck::CourseOf(const std::string& optimizer) const {
  const auto found = courses_.find(optimizer);
  return found == courses_.end() ? Course() : found->second;
}

Status RecipeCheck::Check() const {
  if (StatesSteps() && OwnStatedStep() == 0 && LargestStep(run_) == 0) {
    const auto unknown = std::ranges::find(own_.ceilings(), 0.0, &Ceiling::step_per_rate);
    return Stopped(fmt::format(
        "{}, and the run has no largest step yet. Hubs need one to refuse a broken update. Join "
        "with largest_step=X (in C++, SiteOptions::largest_step), or set HEADWATER_LARGEST_STEP. X "
        "is the most that one step changes the parameters, as a root mean square; docs/recipe.md "
        "shows how to find it",
        tells_rates_ ? fmt::format("the size of {}'s steps doesn't follow from its rate",
                                   unknown->optimizer())
                     : "the library can't know how large this loop's steps are"));
  }
  for (const Recipe::Setting& own : own_.settings()) {
    const Recipe::Setting* runs = FindSetting(run_, own.name());
    if (runs == nullptr || !runs->required() || IsSameValue(runs->value(), own.value())) continue;
    return Stopped(fmt::format(
        "this site's {0} is {1:.200}, and the run's is {2:.200}. Correct the site. If the run "
        "should change, the operator does that with `headwater recipe DIR --unset {0}`",
        own.name(), own.value(), runs->value()));
  }
  return agrees_ ? Status() : CheckPeaks();
}

// A site with a wrong peak is stopped at once, and not in the middle of its warm-up.
Status RecipeCheck::CheckPeaks() const {
  if (run_.largest_step() > 0 && own_.largest_step() > kOverDeclared * run_.largest_step()) {
    return Stopped(fmt::format(
        "this site's largest step is {0:.3g}, and the run's is {1:.3g}. Correct the site. If the "
        "run should have it, the operator raises it with `headwater recipe DIR --largest-step "
        "{0:.3g}`",
        own_.largest_step(), run_.largest_step()));
  }
  if (HasDeclaredRates(run_)) return {};
  for (const Ceiling& own : own_.ceilings()) {
    const std::optional<Ceiling> runs = RunsCeiling(own);
    // The first site's own peak is then yet to show.
    if (!runs || runs->rate() == runs->rising().rate()) continue;
    if (own.rate() <= kOverFirstSite * std::max(runs->rate(), CourseOf(own.optimizer()).added))
      continue;
    return Stopped(fmt::format(
        "this site's peak learning rate for {} is {:.3g}, and the run's is {:.3g}. {}. If the loop "
        "never reaches the optimizer's rate, join with peak_rate=",
        own.optimizer(), own.rate(), runs->rate(), HowToRaise(own.optimizer(), own.rate())));
  }
  return {};
}

// Libraries have many names for Adam, and its rate means the same in all.
std::optional<RecipeCheck::Ceiling> RecipeCheck::RunsCeiling(const Ceiling& own) const {
  for (const std::string& name : {own.optimizer(), std::string()}) {
    if (const Ceiling* runs = FindCeiling(run_, name)) return *runs;
  }
  const auto is_adam = [](const Ceiling& each) {
    return each.optimizer().find("Adam") != std::string::npos && each.step_per_rate() > 0;
  };
  const auto runs = std::ranges::find_if(run_.ceilings(), is_adam);
  return is_adam(own) && runs != run_.ceilings().end() ? std::optional(*runs) : std::nullopt;
}

double RecipeCheck::LineAt(const Ceiling& runs, double now) const {
  const double unjudged = static_cast<double>(steps_ - judged_) / std::max<double>(1, steps_);
  const double by_tokens =
      newest_tokens_ == 0 ? 1
                          : Growth(tokens_before_news_, newest_tokens_ + unjudged * own_tokens_);
  return runs.rising().rate() * std::max(Growth(runs.rising().step(), now), by_tokens);
}

double RecipeCheck::HighestRate(const Ceiling& own, const Ceiling& runs) const {
  if (HasDeclaredRates(run_)) return kOverDeclared * runs.rate();
  const Course course = CourseOf(own.optimizer());
  const double now = std::max(Now(), static_cast<double>(steps_));
  // A warm-up may pass the rate that its optimizer was made with. It must not jump, and it must
  // stay near the first site's.
  const bool may_begin =
      course.reached == 0 ||
      (course.steps < kFirstSteps && course.reached == course.first && course.first >= own.rate());
  // A loop's rate may follow its own steps, or the versions, which leap. One that has never left
  // its optimizer's rate follows neither.
  const bool is_level = course.first == own.rate() && course.reached == course.first;
  const double growth =
      is_level ? 1
               : std::max({Growth(course.last_at, now), Growth(course.seen_progress, newest_),
                           Growth(course.seen_tokens, newest_tokens_)});
  double warm = may_begin ? INFINITY : course.reached * growth;
  // It is the first site with this optimizer, as far as it has heard.
  const bool is_first =
      (IsFirstSite() && (runs.has_rising() || !course.has_fallen)) || !RunsCeiling(own);
  const bool is_open = runs.has_rising() && !HasLine(runs);
  const bool is_free =
      course.steps == 0 ? is_open && (is_first || runs.rate() == 0) : is_open || is_first;
  if (!is_free) warm = std::min(warm, LineAt(runs, now));
  return kOverFirstSite * std::max({runs.rate(), course.added, warm});
}

Status RecipeCheck::CheckSchedule(const std::string& optimizer, double rate) const {
  if (run_.schedule().empty() || FindCeiling(run_, optimizer) != nullptr) return {};
  const auto [least, most] = RatesBetween(run_, progress_ - StepsOff(), furthest_);
  if (rate >= least / kOffSchedule && rate <= most * kOffSchedule) return {};
  return Stopped(fmt::format(
      "this site's learning rate for {} is {:.3g}, and the run's schedule has {:.3g} at step "
      "{:.0f}. Correct the site, and set its rate by site.catch_up(). `headwater recipe` shows and "
      "changes the schedule",
      optimizer, rate, RatesBetween(run_, Now(), Now()).first, Now()));
}

Status RecipeCheck::BeforeStep(const std::string& optimizer, double rate) {
  const Ceiling* own = FindCeiling(own_, optimizer);
  if (own == nullptr || !std::isfinite(rate) || rate < 0) {
    return Error{ErrorCode::kInvalid, fmt::format("{}'s learning rate is {}", optimizer, rate)};
  }
  if (!checked_) checked_ = Check();
  HW_TRY(*checked_);
  furthest_ = std::max(furthest_, Now() + StepsOff());
  HW_TRY(CheckSchedule(optimizer, rate));
  // Until the run has a ceiling, the site's own stands in.
  Ceiling runs = *own;
  runs.mutable_rising();
  runs = RunsCeiling(*own).value_or(runs);
  if (rate > HighestRate(*own, runs)) {
    return Stopped(fmt::format(
        "this site's learning rate for {} is {:.3g}, and the run's highest is {:.3g}. {}",
        optimizer, rate, runs.rate(), HowToRaise(optimizer, std::max(rate, own->rate()))));
  }
  Course& course = courses_[optimizer];
  course.last_at = std::max(Now(), static_cast<double>(steps_));
  if (course.steps == 0) course.last_tokens = LeastTokens();
  course.seen_tokens = std::exchange(course.last_tokens, LeastTokens());
  // A loop that sets its rate after each step makes the first at its optimizer's.
  course.has_fallen |= course.steps >= kFirstSteps && rate < course.last;
  if (course.steps++ == 0) std::tie(course.first, course.last_progress) = {rate, progress_};
  course.last = rate;
  may_change_ |= rate > course.reached || runs.has_rising();
  if (rate > course.reached) {
    course.reached = rate;
    course.reached_at = course.seen_progress == progress_ ? course.last_at : progress_;
  }
  course.seen_progress = std::exchange(course.last_progress, progress_);
  return {};
}

Result<double> RecipeCheck::CountStep(std::uint64_t tokens) {
  if (run_.step_tokens() > 0 && tokens > run_.step_tokens()) {
    return Stopped(fmt::format(
        "this site counts {0} tokens in a step, and the run's recipe allows {1}. Correct the "
        "count. "
        "If it is right, the operator allows it with `headwater recipe DIR --step-tokens {0}`",
        tokens, run_.step_tokens()));
  }
  if (tokens > 0) {
    ++steps_;
    own_tokens_ += static_cast<double>(tokens);
    agrees_ |= run_.changed_at() > 0;
  }
  return LargestOwnStep();
}

// Any site that keeps to the first one's warm-up goes on with it, if that site is overdue.
bool RecipeCheck::Leads(const Ceiling& runs, const Course& course) const {
  if (IsFirstSite()) return runs.has_rising() || !course.has_fallen;
  if (!runs.has_rising() || course.last_at <= OverdueAt(runs) + kStepsOff) return false;
  return !HasLine(runs) || course.reached <= kOverFirstSite * LineAt(runs, course.last_at);
}

void RecipeCheck::Follow(const Ceiling& own, Recipe& change) const {
  const Course course = CourseOf(own.optimizer());
  const bool is_new = FindCeiling(change, own.optimizer()) == nullptr;
  Ceiling& runs = CeilingIn(change, own.optimizer());
  if (is_new) (runs = own).mutable_rising();
  if (change.author().empty()) change.set_author(own_.author());
  runs.set_rate(std::max(runs.rate(), course.added));
  if (course.steps == 0 || !Leads(runs, course)) return;
  const double told = runs.has_rising() ? runs.rising().rate() : runs.rate();
  if (course.reached > course.first && course.reached > kWorthTelling * told) {
    runs.mutable_rising()->set_step(std::max(1.0, course.reached_at));
    runs.mutable_rising()->set_rate(course.reached);
  } else if (course.first > kWorthTelling * runs.rate() && runs.has_rising()) {
    runs.mutable_rising()->set_rate(course.first);
  } else if (runs.has_rising() && course.seen_progress > OverdueAt(runs) &&
             course.steps > kFirstSteps && course.reached > 0) {
    runs.clear_rising();
  } else {
    return;
  }
  runs.set_rate(std::max(runs.rate(), course.reached));
  change.set_author(own_.author());
}

std::optional<Recipe> RecipeCheck::Change() const {
  if (!Check().ok()) return std::nullopt;
  Recipe change = run_;
  if (!had_largest_step_) change.set_largest_step(OwnStatedStep());
  for (const Ceiling& own : own_.ceilings()) {
    if (!HasDeclaredRates(run_)) Follow(own, change);
  }
  for (const Recipe::Setting& own : own_.settings()) {
    if (!had_settings_.contains(own.name())) *change.add_settings() = own;
  }
  if (change.SerializeAsString() == run_.SerializeAsString() || !CheckRecipe(change).ok())
    return std::nullopt;
  return change;
}

proto::RecipeClaim RecipeCheck::Claim() const {
  proto::RecipeClaim claim;
  Recipe& own = *claim.mutable_own() = own_;
  // Its peak is the higher of the two, once its warm-up is over.
  for (Ceiling& each : *own.mutable_ceilings()) {
    const Ceiling* runs = FindCeiling(run_, each.optimizer());
    const double reached = CourseOf(each.optimizer()).reached;
    if (reached > each.rate()) each.set_rate(runs != nullptr && runs->has_rising() ? 0 : reached);
  }
  if (std::optional<Recipe> change = Change()) *claim.mutable_change() = *std::move(change);
  return claim;
}

std::optional<proto::RecipeClaim> RecipeCheck::TakeNewClaim() {
  proto::RecipeClaim claim = Claim();
  std::string bytes = claim.SerializeAsString();
  if (bytes == claimed_) return std::nullopt;
  claimed_ = std::move(bytes);
  return claim;
}

bool RecipeCheck::TakeHurry() {
  if (!std::exchange(may_change_, false) || hurried_for_ == run_.changed_at() || !Change())
    return false;
  hurried_for_ = run_.changed_at();
  return true;
}

std::string RecipeCheck::TakeDifferences() {
  if (!std::exchange(has_news_, false) || agrees_) return {};
  std::string differences = Differences(own_, run_);
  return std::exchange(told_, differences) == differences ? std::string() : differences;
}

}  // namespace headwater
