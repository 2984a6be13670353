// Finds out whether a site's own steps raise its loss, and refuses nothing to do so. A pure state
// machine.
//
// In a trial the site isn't called for some steps, so its weights have those steps in full. Its
// long update then counts as any other, but the next regional model takes it off the site's
// weights. A wrong sign raises the loss meanwhile, and the loss then falls back. Data may change in
// any way, but it doesn't know when that model comes. journal/sign-trials.md has the figures.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "work/direction.h"

namespace headwater::judging {

class SignTrial {
 public:
  // Takes each update of the site, with the version that it began from. Returns whether it is a
  // trial's long one.
  bool Hear(const Swatch& swatch, double steps, std::optional<double> loss, std::uint64_t version);
  // Call after each round. Returns the steps for which the site is not to be called, if a trial
  // begins now.
  std::optional<double> Begin(bool is_suspect);
  // Forgets all trials.
  void Drop();

  [[nodiscard]] bool convicts() const;

 private:
  enum class Stage : std::uint8_t { kIdle, kAwaiting, kWatching };
  struct Fall {
    double size = 0;
    bool at_version = false;
    double pace = 0;  // Of a trial: the size of a step in its long update.
  };

  void NoteFall(double fall, bool at_version);
  void Watch(const Swatch& swatch, double steps, std::optional<double> loss);
  // `relief` is empty if the site has passed.
  void End(std::optional<double> relief);
  // A fall that may have nothing to do with a trial.
  [[nodiscard]] double ByChance(bool at_version) const;

  std::uint64_t version_ = 0;
  // All losses are kept as logarithms. These five are of updates outside trials.
  double usual_steps_ = 1;
  bool was_at_version_ = false;
  std::optional<double> loss_;
  std::optional<double> last_fall_;
  std::deque<Fall> falls_;  // Of the loss, from each to the next.

  Stage stage_ = Stage::kIdle;
  int heard_ = 0;  // Updates in this stage.
  Swatch step_;    // The mean of the long update.
  std::optional<double> peak_;
  bool climbs_ = false;
  bool saw_version_ = false;  // After the peak.

  std::deque<Fall> reliefs_;  // The falls in the trials that it has failed. A pass undoes one.
  Direction course_;          // Of the first of those.
  double rest_ = 0;           // The steps from a trial that it passed until the next,
  double rested_ = 0;         // those that it has made since,
  double passed_at_ = 0;      // and its loss then.
  // The size of a step, in the first usual update since the last trial and in the newest.
  double first_pace_ = 0;
  double pace_ = 0;
};

}  // namespace headwater::judging
