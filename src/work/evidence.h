// What one site's agreement with others shows. A pure state machine.
//
// A site with other data also disagrees with its peers, and steadily so, since they undo its work.
// So only two patterns count as a fault. journal/broken-members.md has the figures.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "work/direction.h"

namespace headwater::judging {

enum class Fault : std::uint8_t {
  kNone,
  kOpposite,  // It has suddenly turned into the opposite of the others.
  kNoise,     // It has nothing in common with the others, nor a direction of its own.
};

// A site's agreement with some others.
struct Reading {
  double own = 0;
  double peers = 0;   // Of those others among themselves.
  double chance = 0;  // The standard deviation of `own` if the site's work is noise.
};

// A few steps of a site's work.
struct Stint {
  // With whom it is compared. kTurns are the neighbours' changes since their last stints.
  enum With : std::uint8_t { kNeighbours, kTurns, kOtherRegions, kComparisons };

  Direction direction;
  double step = 0;            // The region's, when it ended.
  double own_step = 0;        // The site's.
  std::uint64_t version = 0;  // Counts the other regions' work that has come.
  // Below 1 if the site has smaller batches or far slower steps than its peers, and so agrees less.
  double handicap = 1;
  // The share of the region's tokens from sites that hardly agree with their neighbours.
  double dissent = 1;
  std::array<std::optional<Reading>, kComparisons> readings;
  // Whether the other regions agree with this site, or at least more than with its neighbours.
  bool backed = false;
};

class Evidence {
 public:
  // A site that has worked before may be in the midst of a tug, which is then no sudden turn.
  explicit Evidence(bool is_new);

  // For a site whose work counts.
  Fault Accuses(Stint stint);
  // For a site that was found broken.
  bool Clears(Stint stint);
  // Call when the site's work begins to count again, or ceases to.
  void Reopen();

  // Lately, with its neighbours or else with the other regions.
  [[nodiscard]] std::optional<Reading> agreement() const;
  // Whether that is clearly far below the peers' own.
  [[nodiscard]] bool is_low() const;

 private:
  void Add(Stint stint);
  // Empty unless most of the stints have such a reading.
  [[nodiscard]] std::optional<Reading> Mean(Stint::With with, bool of_squares = false) const;
  [[nodiscard]] bool full() const;
  [[nodiscard]] double Course(double unknown) const;
  [[nodiscard]] bool IsNoise() const;
  bool MirrorsNeighbours();
  bool OpposesOtherRegions();

  // Fading means of the readings before the recent ones.
  struct Past {
    double own = 0;
    double peers = 0;
    double stints = 0;

    void Add(double its, double theirs);
    [[nodiscard]] double ratio() const;
  };
  // A run of stints that were against some others.
  struct Streak {
    double lukewarm_steps = 0;  // Of the stints since the last that agreed.
    std::uint64_t stints = 0;
    std::uint64_t first_version = 0;

    void Note(const Stint& stint, double steps, const Reading& reading, bool is_against);
  };

  std::deque<Stint> stints_;  // The recent ones, oldest first.
  double stint_steps_ = 0;    // The region's, from the last but one to the last.
  std::array<Past, Stint::kComparisons> past_{};
  Streak against_neighbours_;
  Streak against_regions_;
  std::uint64_t far_against_until_ = 0;  // As Stint::version.
  bool has_other_data_ = false;          // That is why it was cleared last.
  // How far above chance it has agreed, as a quick mean and as a slow one.
  double recovery_ = 0;
  double slow_recovery_ = 0;
};

}  // namespace headwater::judging
