// Holds a rank's loop to the run's recipe, and says how large its steps can be. It needs no hub, so
// it works during an outage too. A pure state machine. docs/recipe.md has the rules.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "headwater/result.h"
#include "proto/recipe.pb.h"

namespace headwater {

class RecipeCheck {
 public:
  // `own` has the site's name as its author, and a ceiling for each optimizer, with the peak rate
  // or else zero. A loop that `tells_rates` calls BeforeStep, and may name its optimizers later.
  // `usual_step` stands in for a largest step that neither follows nor is stated.
  explicit RecipeCheck(proto::Recipe own = {}, bool tells_rates = false, double usual_step = 0);

  // A hub with an old disk may have an older one, which changes nothing.
  void Hear(const proto::Recipe& run);
  // The run's steps by the site's model, and by the newest version that it has heard of. A loop may
  // follow either.
  void SetProgress(double held, double newest);
  // The same for its tokens. A schedule by those leaps when more sites come to count.
  void SetTokens(double held, double newest);
  // The steps so far are in this update or in none.
  void OnSeal(std::uint64_t update) { sealed_[update] = steps_; }
  void OnFate(std::uint64_t last_update);

  // The loop has made an optimizer, added a group to one, or changed a setting.
  Status State(const proto::Recipe& more);
  // Whether the site may train at all.
  [[nodiscard]] Status Check() const;
  // Before an optimizer that has been stated writes anything. `rate` is its groups' highest.
  Status BeforeStep(const std::string& optimizer, double rate);
  // Counts a step of the site, unless it has too many tokens. Returns the largest size that it has.
  Result<double> CountStep(std::uint64_t tokens);

  [[nodiscard]] const proto::Recipe& run() const { return run_; }
  [[nodiscard]] proto::RecipeClaim Claim() const;
  // The same, if it differs from the last that this gave.
  std::optional<proto::RecipeClaim> TakeNewClaim();
  void OnWelcome() { claimed_.clear(); }
  // Whether the run must hear of a change soon.
  bool TakeHurry();
  // How the site differs from the run, if that has changed since the last call. It may be empty.
  std::string TakeDifferences();

 private:
  using Ceiling = proto::Recipe::Ceiling;
  // One optimizer's steps so far.
  struct Course {
    std::uint64_t steps = 0;
    double first = 0;  // These two are rates.
    double last = 0;
    double reached = 0;  // The highest rate, and the run's step then.
    double reached_at = 0;
    double last_at = 0;
    // The run's progress at its last step, and at the one before, which its loop has surely seen.
    double last_progress = 0;
    double seen_progress = 0;
    double last_tokens = 0;  // The same for LeastTokens.
    double seen_tokens = 0;
    bool has_fallen = false;  // Its warm-up is then over.
    double added = 0;         // The peak of groups that the loop has made in mid-run.
  };

  // The run's step, if the site's own steps that have no verdict all count.
  [[nodiscard]] double Now() const;
  [[nodiscard]] bool IsFirstSite() const { return began_run_ && own_.author() == run_.author(); }
  [[nodiscard]] double StepsOff() const;
  // That a schedule by tokens has come to.
  [[nodiscard]] double LeastTokens() const { return std::max(held_tokens_, own_tokens_); }
  // The most that the first site's warm-up can have reached. Zero once it is over.
  [[nodiscard]] double LineAt(const Ceiling& runs, double now) const;
  [[nodiscard]] bool StatesSteps() const;
  [[nodiscard]] double OwnStatedStep() const;
  [[nodiscard]] double LargestOwnStep() const;
  [[nodiscard]] Course CourseOf(const std::string& optimizer) const;
  [[nodiscard]] std::optional<Ceiling> RunsCeiling(const Ceiling& own) const;
  [[nodiscard]] Status CheckPeaks() const;
  [[nodiscard]] double HighestRate(const Ceiling& own, const Ceiling& runs) const;
  [[nodiscard]] Status CheckSchedule(const std::string& optimizer, double rate) const;
  [[nodiscard]] bool Leads(const Ceiling& runs, const Course& course) const;
  void Follow(const Ceiling& own, proto::Recipe& change) const;
  [[nodiscard]] std::optional<proto::Recipe> Change() const;

  proto::Recipe own_;
  bool tells_rates_;
  double usual_step_;
  proto::Recipe run_;  // Its `changed_at` is zero until the run has one.
  // In any recipe of the run's. The site doesn't put back what an operator has taken out.
  bool had_largest_step_ = false;
  std::set<std::string> had_settings_;
  std::map<std::string, Course> courses_;
  bool began_run_ = false;  // This process was the first site while a ceiling could still rise.
  bool agrees_ = false;     // It has made a step by a recipe of the run's.
  std::optional<Status> checked_;  // What Check gave, if nothing has changed since.

  std::uint64_t steps_ = 0;
  double progress_ = 0;  // These two are as in SetProgress.
  double newest_ = 0;
  double held_tokens_ = 0;
  double newest_tokens_ = 0;
  double own_tokens_ = 0;
  // LeastTokens when the last recipe came, and when the one before did, which was before the last
  // was made.
  double tokens_at_news_ = 0;
  double tokens_before_news_ = 0;
  // The most that a loop's count of the run's steps can be. That count waits for the run, and
  // doesn't go back when the site's work turns out to count for less.
  double furthest_ = 0;
  double last_leap_ = 0;                           // Of the progress.
  std::uint64_t judged_ = 0;                       // Of its steps.
  std::map<std::uint64_t, std::uint64_t> sealed_;  // Its steps, up to each update with no fate.

  std::string claimed_;
  std::string told_;
  bool has_news_ = true;     // For TakeDifferences.
  bool may_change_ = false;  // For TakeHurry.
  std::uint64_t hurried_for_ = UINT64_MAX;
};

}  // namespace headwater
