// What one site's work shows, beside that of others. A pure state machine.
//
// A site with other data disagrees with its peers, and may even oppose them. So disagreement is no
// fault, and at most a reason for a trial. journal/sound-evidence.md has the figures.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "work/direction.h"

namespace headwater::judging {

// A site's agreement with some others.
struct Reading {
  double own = 0;
  double peers = 0;            // Of those others among themselves.
  double chance = 0;           // The standard deviation of `own` if the site's work is noise.
  std::optional<double> loss;  // That those others report.
};

// A few steps of a site's work.
struct Stint {
  // With whom it is compared. kTurns are the neighbours' changes since their last stints.
  enum With : std::uint8_t { kNeighbours, kTurns, kOtherRegions, kComparisons };

  Direction direction;
  double own_step = 0;  // The site's, when it ended.
  std::optional<double> loss;
  std::optional<double> unevenness;  // As in Direction.
  // Below 1 if the site has smaller batches or far slower steps than its peers, and so agrees less.
  double handicap = 1;
  std::array<std::optional<Reading>, kComparisons> readings;
};

class Evidence {
 public:
  // For a site whose work counts.
  bool ShowsNoise(Stint stint);
  // For a site that was found broken.
  bool Clears(Stint stint);
  // For a site that an operator has shut out.
  void Watch(Stint stint);
  // Call when the site's work begins to count again, or ceases to.
  void Reopen();

  // Lately, with its neighbours or else with the other regions.
  [[nodiscard]] std::optional<Reading> agreement() const;
  // Whether that is clearly far below the peers' own.
  [[nodiscard]] bool is_low() const;
  // Whether the site may have a wrong sign. A sound one with other data often seems to.
  [[nodiscard]] bool is_suspect() const;

 private:
  void Add(Stint stint);
  void NoteGrain();
  void NoteFreeRide();
  // Empty unless most of the stints have such a reading.
  [[nodiscard]] std::optional<Reading> Mean(Stint::With with, bool of_squares = false) const;
  [[nodiscard]] bool full() const;
  [[nodiscard]] double Course(double unknown) const;
  [[nodiscard]] std::optional<double> Grain() const;
  [[nodiscard]] bool IsUneven() const;
  [[nodiscard]] bool IsNoise() const;
  [[nodiscard]] bool HasOtherData() const;

  // Fading means of the readings before the recent ones.
  struct Past {
    double own = 0;
    double peers = 0;
    double stints = 0;

    void Add(double its, double theirs);
    [[nodiscard]] double ratio() const;
  };
  // A stint's loss, and that of the others, by Stint::With.
  struct Losses {
    double own = 0;
    std::array<std::optional<double>, Stint::kComparisons> others;

    [[nodiscard]] bool IsFarOff(Stint::With with) const;
  };

  std::deque<Stint> stints_;  // The recent ones, oldest first.
  std::array<Past, Stint::kComparisons> past_{};
  std::deque<Losses> losses_;  // Of the recent stints that have one.
  std::deque<double> grains_;  // Of the recent stints.
  // A fading mean of its grain, over the stints that can't have been noise.
  double usual_grain_ = 0;
  double grain_stints_ = 0;
  std::size_t riding_for_ = 0;  // Stints.
  bool had_free_ride_ = false;
  // How far above chance it has agreed, as a quick mean and as a slow one.
  double recovery_ = 0;
  double slow_recovery_ = 0;
};

}  // namespace headwater::judging
