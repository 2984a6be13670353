#include "mesh/link_estimator.h"

#include <algorithm>
#include <utility>

#include "mesh/credit.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFloorMemory = 15s;
constexpr int kFloorSamples = 8;

constexpr Duration kDeliverySpan = 700ms;
constexpr Duration kLateSpan = 700ms;
constexpr Duration kMaxLateGap = 400ms;
constexpr Duration kLateDelay = 20ms;
constexpr double kLateChunks = 2;
constexpr Duration kDrain = 500ms;
constexpr double kMinDrainShare = 0.6;
constexpr int kLateProbes = 4;
constexpr Duration kSuspiciousSpan = 150ms;
constexpr Duration kSuspiciousProbeGap = 70ms;
constexpr Duration kDoubtfulSpan = 400ms;
// Time for a few probes to come back, and less than a session's patience.
constexpr Duration kSwampedSpan = 1300ms;
constexpr Duration kCalmProbeGap = 500ms;
// A link that is far too thin has a long queue. A short one may be a busy CPU's doing.
constexpr Duration kLongQueue = 50ms;
constexpr double kLongQueueFall = 0.4;
constexpr double kShortQueueFall = 0.8;
// A link with a queue delivers at least this share of the most that it lately did.
constexpr double kQueueingShare = 0.7;
constexpr double kEvenShare = 0.2;
constexpr double kLeastBusyBytes = 200;
constexpr double kMinBudgetShare = 0.01;
constexpr double kLoadedShare = 0.05;
constexpr double kFullShare = 0.7;
// Growth a second is kClimb x (1 + calm^2 / kClimbS2): it doubles the rate in about 9 s.
constexpr double kClimb = 0.015;
constexpr double kClimbS2 = 6;
constexpr double kMaxClimb = 0.5;
// An idle link proves nothing, so its estimate recovers slowly.
constexpr double kIdleClock = 0.2;

}  // namespace

void DelayFloor::Add(Instant now, Duration delay) {
  if (samples_ >= kFloorSamples && now - since_ >= kFloorMemory) {
    previous_ = std::exchange(current_, Duration::max());
    samples_ = 0;
  }
  if (samples_++ == 0) since_ = now;
  current_ = std::min(current_, delay);
}

LinkEstimator::LinkEstimator(double budget_bytes_per_s, std::size_t peers, Instant now)
    : budget_(budget_bytes_per_s), peers_(peers), capacity_(budget_bytes_per_s), now_(now) {
  for (Way& way : ways_) way.doubt = {now};
}

void LinkEstimator::Reconfigure(double budget_bytes_per_s, std::size_t peers) {
  capacity_ = capacity_ < budget_ ? std::min(capacity_, budget_bytes_per_s) : budget_bytes_per_s;
  budget_ = budget_bytes_per_s;
  peers_ = peers;
}

void LinkEstimator::Scale(double factor) {
  budget_ *= factor;
  capacity_ *= factor;
  for (Way& way : ways_) way.decline.reset();
}

void LinkEstimator::OnDelivered(Instant now, Crossed out, Crossed in) {
  const Duration elapsed = std::min(now - now_, kDeliverySpan);
  deliveries_.push_back({now_, {out, in}});
  now_ = now;
  while (deliveries_.size() > 1 && deliveries_.front().from < now - kDeliverySpan) {
    deliveries_.pop_front();
  }
  CheckSwamped(now, Direction::kOut, out.bulk_bytes);
  CheckSwamped(now, Direction::kIn, in.bulk_bytes);
  if (now < drain_until_ || capacity_ >= budget_) return;
  const bool full = used_share() > kFullShare;
  const double step_s = ToSeconds(elapsed) * (full ? 1 : kIdleClock);
  calm_s_ += step_s;
  const double climb = std::min(kMaxClimb, kClimb * (1 + calm_s_ * calm_s_ / kClimbS2));
  capacity_ = std::min(budget_, capacity_ * (1 + climb * step_s));
}

void LinkEstimator::OnDelay(Instant now, Direction direction, RegionId peer, Duration delay,
                            bool probe) {
  Way& way = ways_[static_cast<std::size_t>(direction)];
  way.route = std::clamp(delay, Duration{}, way.route);
  delay -= way.route;
  std::optional<LateRun>& run = way.late;
  const double chunk_s = static_cast<double>(ChunkBytes(capacity_, 1)) / capacity_;
  const Duration late = kLateDelay + FromSeconds(kLateChunks * chunk_s);
  // A lower capacity allows a longer delay, which says nothing of the queue.
  if (delay < kLateDelay) way.decline.reset();
  if (delay < late || now < drain_until_) {
    run.reset();
    way.doubt = {now};
    return;
  }
  if (!run || now - run->last > kMaxLateGap) run = LateRun{now, now};
  run->last = now;
  if (!probe) return;
  if (run->probes++ == 0) run->first_peer = peer;
  run->least_delay = std::min(run->least_delay, delay);
  run->several_peers = run->several_peers || peer != run->first_peer;
  if (run->probes < kLateProbes || now - run->since < kLateSpan) return;
  if (!run->several_peers && peers_ > 1) return;
  Judge(now, direction, run->least_delay);
}

void LinkEstimator::OnProbe(RegionId peer) {
  for (Way& way : ways_) way.doubt.probed.insert(peer);
}

void LinkEstimator::CheckSwamped(Instant now, Direction direction, double bulk_bytes) {
  Way& way = ways_[static_cast<std::size_t>(direction)];
  if (now - way.bulk_at > kDeliverySpan || now < drain_until_) way.doubt = {now};
  if (bulk_bytes > 0) way.bulk_at = now;
  if (now - way.doubt.since < kSwampedSpan || !busy(direction) ||
      way.doubt.probed.size() < std::min<std::size_t>(peers_, 2)) {
    return;
  }
  for (Way& each : ways_) each.decline.reset();
  Fall(now, delivered_bytes_per_s(direction), kSwampedSpan);
}

void LinkEstimator::Judge(Instant now, Direction direction, Duration delay) {
  Way& way = ways_[static_cast<std::size_t>(direction)];
  const double delivered = delivered_bytes_per_s(direction);
  if (!way.decline) way.decline = {.capacity_before = capacity_};
  double& most_delivered = way.decline->most_delivered_bytes_per_s;
  most_delivered = std::max(most_delivered, delivered);
  if (busy(direction) && delivered >= kQueueingShare * most_delivered) {
    const double fall = delay >= kLongQueue ? kLongQueueFall : kShortQueueFall;
    return Fall(now, std::max(fall * capacity_, delivered), delay);
  }
  capacity_ = std::clamp(way.decline->capacity_before, capacity_, budget_);
  way = {.doubt = {now}, .bulk_at = way.bulk_at, .route = way.route + delay};
}

// Whether bulk data came in every part of the last span.
bool LinkEstimator::busy(Direction direction) const {
  std::array<double, 3> parts{};
  for (const Delivery& delivery : deliveries_) {
    const auto part = static_cast<std::size_t>((now_ - delivery.from) * 3 / kDeliverySpan);
    parts.at(std::min<std::size_t>(part, 2)) +=
        delivery.crossed.at(static_cast<std::size_t>(direction)).bulk_bytes;
  }
  return std::ranges::min(parts) >= std::max(kLeastBusyBytes, kEvenShare * std::ranges::max(parts));
}

void LinkEstimator::Fall(Instant now, double bytes_per_s, Duration delay) {
  capacity_ = std::min(capacity_, std::max(kMinBudgetShare * budget_, bytes_per_s));
  drain_share_ = std::max(kMinDrainShare, 1 - ToSeconds(delay) / ToSeconds(kDrain));
  drain_until_ = now + kDrain;
  calm_s_ = 0;
  for (Way& way : ways_) way.late.reset();
}

double LinkEstimator::pace_bytes_per_s(Instant now) const {
  return now < drain_until_ ? drain_share_ * capacity_ : capacity_;
}

std::optional<Duration> LinkEstimator::probe_gap(Instant now) const {
  for (const Way& way : ways_) {
    if (way.bulk_at - way.doubt.since >= kDoubtfulSpan) return kSuspiciousProbeGap;
    const std::optional<LateRun>& run = way.late;
    if (run && run->last - run->since >= kSuspiciousSpan && now - run->last <= kMaxLateGap) {
      return kSuspiciousProbeGap;
    }
  }
  return used_share() > kLoadedShare ? std::optional(kCalmProbeGap) : std::nullopt;
}

double LinkEstimator::used_share() const {
  return std::max(delivered_bytes_per_s(Direction::kOut), delivered_bytes_per_s(Direction::kIn)) /
         capacity_;
}

double LinkEstimator::delivered_bytes_per_s(Direction direction) const {
  if (deliveries_.empty() || deliveries_.front().from == now_) return 0;
  double bytes = 0;
  for (const Delivery& delivery : deliveries_) {
    bytes += delivery.crossed.at(static_cast<std::size_t>(direction)).wire_bytes;
  }
  return bytes / ToSeconds(now_ - deliveries_.front().from);
}

}  // namespace headwater
