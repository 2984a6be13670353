// One direction of a link's budget.
#pragma once

#include <deque>

#include "base/time.h"

namespace headwater {

// The budget is promised over every span of this length.
inline constexpr Duration kBudgetSpan = std::chrono::seconds(5);

// A token bucket keeps traffic smooth, at what the link carries now. A sliding sum keeps the
// promise: bytes seen in the last span, plus bytes allowed but not seen yet, fit the budget.
class Budget {
 public:
  Budget(double budget_bytes_per_s, Instant now);

  // What was seen so far counts at its share of the old budget, so that a lower one stops nothing.
  void Change(double budget_bytes_per_s);

  // `link_bytes_per_s` is at most the budget. Bytes allowed now reach the link after `lead` at the
  // earliest.
  void Advance(Instant now, double link_bytes_per_s, Duration lead = {});

  // Whether more may go, when `unseen_bytes` were allowed earlier and may come at any moment.
  [[nodiscard]] bool Allows(double unseen_bytes) const;
  // The same for small messages, which may run a little ahead.
  [[nodiscard]] bool AllowsUrgent(double unseen_bytes = 0) const;
  // Whether even a reply must wait.
  [[nodiscard]] bool full() const;

  // How long a sender may sleep, and lose no tokens.
  [[nodiscard]] Duration nap() const { return nap_; }

  void Allow(double bytes) { tokens_ -= bytes; }
  void See(double bytes);
  void Spend(double bytes) {
    Allow(bytes);
    See(bytes);
  }
  // For bytes that reach the link at some time up to `delay` from now.
  void SpendWithin(Duration delay, double bytes);
  // Keeps this much of each span for bytes that come unasked. Small messages may use half of it.
  void Reserve(double bytes);

 private:
  struct Bin {
    Instant end;
    double bytes = 0;
  };

  double span_bytes_;
  Duration nap_{};
  double depth_bytes_ = 0;
  double tokens_ = 0;
  Instant now_;
  std::deque<Bin> bins_;
  std::deque<Bin> later_bins_;  // Of SpendWithin.
  double seen_bytes_ = 0;
  double reserved_bytes_ = 0;
};

}  // namespace headwater
