#include "mesh/budget.h"

#include <algorithm>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kPaceShare = 0.985;
// The rest covers what is counted late or not at all: the last poll's headers, SACK options, SYNs.
constexpr double kBulkSpanShare = 0.988;
constexpr double kUrgentSpanShare = 0.995;
// Whatever is expected, there must be room for something.
constexpr double kMostReserved = 0.5;
constexpr Duration kLateWake = 11ms;
// Waking costs far more than a chunk does, and a thin link has tokens for few chunks a second.
constexpr double kBytesWorthAWake = 3000;
constexpr Duration kShortestNap = 4ms;
constexpr Duration kLongestNap = 40ms;
constexpr double kUrgentDebtBytes = 16 << 10;
constexpr Duration kBinWidth = 5ms;

}  // namespace

Budget::Budget(double budget_bytes_per_s, Instant now)
    : span_bytes_(budget_bytes_per_s * ToSeconds(kBudgetSpan)), now_(now) {}

void Budget::Change(double budget_bytes_per_s) {
  const double scale = budget_bytes_per_s * ToSeconds(kBudgetSpan) / span_bytes_;
  span_bytes_ *= scale;
  seen_bytes_ *= scale;
  tokens_ *= scale;
  for (Bin& bin : bins_) bin.bytes *= scale;
  for (Bin& bin : later_bins_) bin.bytes *= scale;
}

void Budget::Advance(Instant now, double link_bytes_per_s, Duration lead) {
  nap_ = std::clamp(FromSeconds(kBytesWorthAWake / link_bytes_per_s), kShortestNap, kLongestNap);
  depth_bytes_ = link_bytes_per_s * ToSeconds(nap_ + kLateWake);
  tokens_ = std::min(depth_bytes_, tokens_ + kPaceShare * link_bytes_per_s * ToSeconds(now - now_));
  now_ = now;
  for (std::deque<Bin>* bins : {&bins_, &later_bins_}) {
    while (!bins->empty() && bins->front().end <= now + lead - kBudgetSpan) {
      seen_bytes_ -= bins->front().bytes;
      bins->pop_front();
    }
  }
}

bool Budget::Allows(double unseen_bytes) const {
  return tokens_ > 0 && seen_bytes_ + unseen_bytes + reserved_bytes_ < kBulkSpanShare * span_bytes_;
}

bool Budget::AllowsUrgent(double unseen_bytes) const {
  return tokens_ > -(depth_bytes_ + kUrgentDebtBytes) &&
         seen_bytes_ + unseen_bytes + reserved_bytes_ / 2 < kUrgentSpanShare * span_bytes_;
}

bool Budget::full() const { return seen_bytes_ >= kUrgentSpanShare * span_bytes_; }

void Budget::Reserve(double bytes) {
  reserved_bytes_ = std::min(bytes, kMostReserved * span_bytes_);
}

void Budget::SpendWithin(Duration delay, double bytes) {
  Allow(bytes);
  later_bins_.push_back({now_ + delay, bytes});
  seen_bytes_ += bytes;
}

void Budget::See(double bytes) {
  if (bins_.empty() || bins_.back().end <= now_) bins_.push_back({now_ + kBinWidth});
  bins_.back().bytes += bytes;
  seen_bytes_ += bytes;
}

}  // namespace headwater
