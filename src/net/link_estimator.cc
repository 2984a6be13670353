#include "net/link_estimator.h"

#include <algorithm>
#include <utility>

#include "net/credit.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFloorMemory = 15s;
constexpr int kFloorSamples = 8;

constexpr Duration kDeliverySpan = 600ms;
constexpr Duration kLateDelay = 30ms;
constexpr double kLateChunks = 3;
constexpr std::size_t kLateAnswers = 7;
constexpr Duration kLateMemory = 3s;
constexpr Duration kDrain = 500ms;
constexpr Duration kSettle = 400ms;  // Until round trips show what draining did.
constexpr double kMinDrainShare = 0.6;
constexpr double kMaxFall = 0.5;
// A link that delivers this much of its budget has not shrunk, and its queue comes from bursts.
constexpr double kWholeShare = 0.87;
constexpr double kMinBudgetShare = 0.01;
constexpr double kLoadedShare = 0.15;
constexpr double kFullShare = 0.7;
// Growth a second is kClimb x (1 + calm^2 / kClimbS2): it doubles the rate in about 9 s.
constexpr double kClimb = 0.015;
constexpr double kClimbS2 = 6;
constexpr double kMaxClimb = 0.5;
// An idle link proves nothing, so its estimate recovers slowly.
constexpr double kIdleClock = 0.2;

}  // namespace

void RoundTripFloor::Add(Instant now, Duration round_trip) {
  if (samples_ >= kFloorSamples && now - since_ >= kFloorMemory) {
    previous_ = std::exchange(current_, Duration::max());
    samples_ = 0;
  }
  if (samples_++ == 0) since_ = now;
  current_ = std::min(current_, round_trip);
}

LinkEstimator::LinkEstimator(double budget_bytes_per_s, std::size_t peers, Instant now)
    : budget_(budget_bytes_per_s), peers_(peers), capacity_(budget_bytes_per_s), now_(now) {}

void LinkEstimator::OnDelivered(Instant now, double out_wire_bytes, double in_wire_bytes) {
  const Duration elapsed = std::min(now - now_, kDeliverySpan);
  deliveries_.push_back({now_, out_wire_bytes, in_wire_bytes});
  now_ = now;
  while (deliveries_.size() > 1 && deliveries_.front().from < now - kDeliverySpan) {
    deliveries_.pop_front();
  }
  if (now < drain_until_ || capacity_ >= budget_) return;
  const bool full = delivered_bytes_per_s() > kFullShare * capacity_;
  const double step_s = ToSeconds(elapsed) * (full ? 1 : kIdleClock);
  calm_s_ += step_s;
  const double climb = std::min(kMaxClimb, kClimb * (1 + calm_s_ * calm_s_ / kClimbS2));
  capacity_ = std::min(budget_, capacity_ * (1 + climb * step_s));
}

void LinkEstimator::OnDelay(Instant now, RegionId peer, Duration delay) {
  const double chunk_s = static_cast<double>(ChunkBytes(capacity_)) / capacity_;
  if (delay < kLateDelay + FromSeconds(kLateChunks * chunk_s) || now < drain_until_ + kSettle) {
    late_.clear();
    return;
  }
  late_.push_back({now, peer, delay});
  while (late_.size() > kLateAnswers || late_.front().at < now - kLateMemory) late_.pop_front();
  const bool one_peer =
      std::ranges::all_of(late_, [&](const Late& late) { return late.peer == peer; });
  if (late_.size() < kLateAnswers || (one_peer && peers_ > 1)) return;
  Fall(now, std::ranges::min(late_, {}, &Late::delay).delay);
}

void LinkEstimator::Fall(Instant now, Duration delay) {
  late_.clear();
  if (delivered_bytes_per_s() >= kWholeShare * budget_) return;
  const double lowest =
      std::min(capacity_, std::max(kMaxFall * capacity_, kMinBudgetShare * budget_));
  capacity_ = std::clamp(delivered_bytes_per_s(), lowest, capacity_);
  drain_share_ = std::max(kMinDrainShare, 1 - ToSeconds(delay) / ToSeconds(kDrain));
  drain_until_ = now + kDrain;
  calm_s_ = 0;
}

double LinkEstimator::pace_bytes_per_s(Instant now) const {
  return now < drain_until_ ? drain_share_ * capacity_ : capacity_;
}

bool LinkEstimator::loaded() const { return delivered_bytes_per_s() > kLoadedShare * capacity_; }

double LinkEstimator::delivered_bytes_per_s() const {
  if (deliveries_.empty() || deliveries_.front().from == now_) return 0;
  double out_bytes = 0;
  double in_bytes = 0;
  for (const Delivery& delivery : deliveries_) {
    out_bytes += delivery.out_bytes;
    in_bytes += delivery.in_bytes;
  }
  return std::max(out_bytes, in_bytes) / ToSeconds(now_ - deliveries_.front().from);
}

}  // namespace headwater
