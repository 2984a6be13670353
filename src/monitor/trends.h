// Rates and recent history, from a hub's status taken about once a second. A pure state machine.
#pragma once

#include <deque>
#include <map>

#include "base/time.h"
#include "monitor/hub_status.h"

namespace headwater {

struct Rates {
  double period_s = 0;  // Between versions. Zero until two have come.
  double goodput_tokens_s =
      0;  // The whole run's tokens in acknowledged versions, or zero if overdue.
  double trained_tokens_s = 0;  // This region's tokens, acknowledged or not.
  double refused_share = 0;     // Of its tokens that were judged in the last minute.
  double out_mbit_s = 0;        // Wire bytes of this process's stripe.
  double in_mbit_s = 0;
  // Of all the stripes that it hears. One that catches up borrows the others' budget.
  double mean_out_mbit_s = 0;
  double mean_in_mbit_s = 0;
  bool saw_a_version = false;  // Since the hub recovered.
};

class Trends {
 public:
  static constexpr Duration kEvery = std::chrono::seconds(1);
  static constexpr std::size_t kPoints = 1800;

  struct Point {
    Instant at;
    std::optional<std::uint64_t> version;
    std::uint32_t sites = 0;
    Rates rates;
    // Unlike the hub's counters, these don't start again when the hub does.
    std::uint64_t trained_tokens = 0;
    std::uint64_t applied_tokens = 0;
    std::uint64_t refused_tokens = 0;
    std::uint64_t bytes_out = 0;
    std::uint64_t bytes_in = 0;
  };

  void Add(const HubStatus& status, Instant now);

  [[nodiscard]] Rates rates() const { return points_.empty() ? Rates{} : points_.back().rates; }
  [[nodiscard]] const std::deque<Point>& points() const { return points_; }

 private:
  struct Arrival {
    Instant at;
    std::uint64_t version = 0;
    std::uint64_t tokens = 0;
  };

  void NoteVersion(const HubStatus& status, Instant now);
  void NoteVerdicts(const RegionStatus& region, Point& point);
  [[nodiscard]] double RateOf(std::uint64_t Point::*counter, Duration window) const;

  std::deque<Point> points_;
  std::uint32_t rewinds_ = 0;
  std::deque<Arrival> arrivals_;
  std::optional<std::uint64_t> version_;
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>>
      judged_;      // Of each site: applied, refused.
  Point counters_;  // As the hub last gave them.
};

}  // namespace headwater
