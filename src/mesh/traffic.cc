#include "mesh/traffic.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPrefixBytes = 8;
constexpr std::uint64_t kRecordBytes = 16 << 10;
constexpr std::uint64_t kRecordOverheadBytes = 22;

constexpr double kMinQueueBytes = 256 << 20;
constexpr double kQueueS = 60;
constexpr Duration kRateMemory = 300ms;
constexpr Duration kPaused = 500ms;
constexpr int kLagMemory = 8;  // In timers.
constexpr Duration kMaxLead = 1s;

constexpr std::size_t kMinBulkConnections = 2;
constexpr std::size_t kMaxBulkConnections = 64;
constexpr std::size_t kMaxBulkConnectionsInAll = 256;
// Keeps losses rare in each connection's round trip. While it repairs one it holds about three
// round trips of data, which must fit Linux's default send buffer of 4 MB.
constexpr double kBytesInFlightEach = 512 << 10;

// An equal share. Each stripe's mesh keeps to its own, so together they keep to the budget.
double BytesPerSecond(const ClusterConfig& config, RegionId region) {
  return config.regions[region].budget_mbit_s * 1e6 / 8 / config.stripes;
}

std::uint64_t MaxQueueBytes(const ClusterConfig& config) {
  double bytes = kMinQueueBytes;
  for (RegionId region = 0; region < config.regions.size(); ++region) {
    bytes = std::max(bytes, kQueueS * BytesPerSecond(config, region));
  }
  return static_cast<std::uint64_t>(bytes);
}

}  // namespace

std::uint64_t StreamBytes(const wire::Frame& frame, std::size_t body_bytes) {
  const std::uint64_t plain = kPrefixBytes + frame.ByteSizeLong() + body_bytes;
  return plain + (plain + kRecordBytes - 1) / kRecordBytes * kRecordOverheadBytes;
}

Traffic::Traffic(const ClusterConfig& config, RegionId self, Carrier& carrier, Instant now)
    : self_(self),
      stripes_(config.stripes),
      carrier_(carrier),
      start_(now - 1us),  // So that no ping is stamped 0.
      now_(now),
      peers_(config.regions.size()),
      max_queue_bytes_(MaxQueueBytes(config)),
      egress_(BytesPerSecond(config, self), now),
      ingress_(egress_),
      handshakes_(self, egress_, ingress_),
      estimator_(BytesPerSecond(config, self), peers_.size() - 1, now),
      granter_(peers_.size()),
      routes_(self, peers_.size()),
      outbox_(self, routes_, peers_.size(), max_queue_bytes_),
      polled_at_(now) {
  Reconfigure(config);
}

void Traffic::Reconfigure(const ClusterConfig& config) {
  HW_CHECK(config.regions.size() >= peers_.size());
  peers_.resize(config.regions.size());
  std::vector<double> budgets;
  for (RegionId id = 0; id < peers_.size(); ++id) {
    Peer& peer = peers_[id];
    peer.budget_bytes_per_s = budgets.emplace_back(BytesPerSecond(config, id));
    if (peer.out) {
      peer.out->told_cuts.reset();
    } else {
      peer.ingress_bytes_per_s = peer.budget_bytes_per_s;
    }
  }
  max_queue_bytes_ = MaxQueueBytes(config);
  handshakes_.Reconfigure(budgets);
  egress_.Change(lent_ * budget_bytes_per_s());
  ingress_.Change(lent_ * budget_bytes_per_s());
  const auto members = std::ranges::count(config.regions, false, &RegionConfig::removed);
  estimator_.Reconfigure(lent_ * budget_bytes_per_s(), static_cast<std::size_t>(members) - 1);
  granter_.Grow(peers_.size());
  routes_.Grow(peers_.size());
  outbox_.Reconfigure(peers_.size(), max_queue_bytes_);
}

void Traffic::SetShare(double share) {
  const double before = std::exchange(lent_, share * stripes_);
  egress_.Change(lent_ * budget_bytes_per_s());
  ingress_.Change(lent_ * budget_bytes_per_s());
  estimator_.Scale(lent_ / before);
}

void Traffic::Advance(Instant now) {
  Duration lead = kMaxLead;
  for (Peer& peer : peers_) {
    if (peer.out && now - now_ > kPaused) peer.out->watchdog.Excuse(now);
    if (peer.in) lead = std::min(lead, peer.out ? peer.out->round_trip.value() : Duration());
  }
  now_ = now;
  egress_.Advance(now, estimator_.pace_bytes_per_s(now));
  ingress_.Advance(now, estimator_.pace_bytes_per_s(now), lead == kMaxLead ? Duration() : lead);
}

void Traffic::NoteLag(Duration lag) { lag_ += (std::min(lag, kPaused) - lag_) / kLagMemory; }

void Traffic::Pump() {
  if (!handshakes_.waiting(now_)) {
    granter_.Grant(ChunkBytes(estimator_.capacity_bytes_per_s(), peers_.size() - 1), ingress_);
  }
  UpdateAsks();
  SendChunks();
  SendAsks();
  SendFeedback();
}

void Traffic::OpenOutbound(RegionId peer, std::uint32_t session, Duration round_trip, bool packs) {
  Outbound& out = peers_[peer].out.emplace(Outbound{.session = session});
  if (packs) out.packer.emplace();
  out.round_trip.Add(now_, round_trip);
  routes_.SetDirect(peer, round_trip);
  outbox_.Reroute(now_);
}

void Traffic::CloseOutbound(RegionId peer) {
  peers_[peer].out.reset();
  routes_.SetDirect(peer, std::nullopt);
  outbox_.Reroute(now_);
}

void Traffic::OpenInbound(RegionId peer, std::uint32_t session) {
  // Each of a peer's queues may have its whole content half sent.
  const std::uint64_t max_bytes = wire::Priority_ARRAYSIZE * max_queue_bytes_;
  peers_[peer].in.emplace(Inbound{session, Reassembly(self_, peer, max_bytes)});
  granter_.Reset(peer);
}

void Traffic::CloseInbound(RegionId peer) {
  peers_[peer].in.reset();
  granter_.Reset(peer);
}

std::vector<RegionId> Traffic::Poll(std::span<const PeerUse> uses) {
  Meter(uses, now_ - std::exchange(polled_at_, now_));
  if (std::exchange(cuts_changed_, false)) outbox_.Reroute(now_);
  outbox_.Expire(now_);
  Probe();
  AdvertiseCuts();
  std::vector<RegionId> silent;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const auto& out = peers_[peer].out;
    if (!out) continue;
    // Waiting for credit is usual on a thin link, and asking after the peer takes from it.
    const bool waits = outbox_.backlog_bytes(peer) > 0 &&
                       now_ - out->sent_at >= handshakes_.TimeFor(peer, kSmallFrameBytes);
    const auto advice = out->watchdog.Check(now_, out->round_trip.value() + 2 * lag_, waits);
    if (advice == Watchdog::Advice::kGiveUp) silent.push_back(peer);
    if (advice == Watchdog::Advice::kPoke) {
      SendPing(peer, carrier_.HasRoom(peer, Path::kBulk) ? Path::kBulk : Path::kControl);
    }
  }
  return silent;
}

void Traffic::Meter(std::span<const PeerUse> uses, Duration elapsed) {
  WireUse all;
  WireUse control;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    all += uses[peer].outbound;
    all += uses[peer].inbound;
    control += uses[peer].control;
    auto& out = peers_[peer].out;
    if (!out) continue;
    // The receiver can't see what was lost on the way in, so it is told.
    out->spent_bytes += uses[peer].outbound.retransmitted_bytes;
    const auto bytes = static_cast<double>(
        out->spent_bytes - std::exchange(out->spent_at_poll_bytes, out->spent_bytes));
    const double memory_s = ToSeconds(kRateMemory);
    out->recent_bytes_per_s =
        (out->recent_bytes_per_s * memory_s + bytes) / (memory_s + ToSeconds(elapsed));
  }
  report_.control_bytes_out += control.bytes_out();
  report_.control_bytes_in += control.bytes_in();
  report_.wire_bytes_out += all.bytes_out();
  report_.wire_bytes_in += all.bytes_in();
  unsent_bytes_ = all.unsent_bytes;
  Charge(static_cast<double>(all.header_bytes_out + all.retransmitted_bytes),
         static_cast<double>(all.header_bytes_in));
  estimator_.OnDelivered(
      now_,
      {.wire_bytes = static_cast<double>(all.acknowledged_bytes + all.header_bytes_out),
       .bulk_bytes = static_cast<double>(all.acknowledged_bytes - control.acknowledged_bytes)},
      {.wire_bytes = static_cast<double>(all.received_bytes + all.header_bytes_in),
       .bulk_bytes = static_cast<double>(all.received_bytes - control.received_bytes)});
}

void Traffic::Charge(double out_bytes, double in_bytes) {
  egress_.Spend(out_bytes);
  ingress_.Spend(in_bytes);
}

bool Traffic::AdmitHandshake() {
  return handshakes_.Admit(static_cast<double>(unsent_bytes_),
                           static_cast<double>(granter_.unseen_bytes()), now_);
}

bool Traffic::waiting() const {
  return outbox_.waiting() || granter_.wanting() ||
         std::ranges::any_of(peers_, [&](const Peer& peer) {
           return peer.in && peer.in->feedback_due && *peer.in->feedback_due < now_ + kPollGap;
         });
}

LinkState Traffic::link() const {
  const double capacity = estimator_.capacity_bytes_per_s();
  return {.bytes_per_s = PayloadShare(capacity, peers_.size() - 1) * capacity,
          .live_backlog_bytes = outbox_.live_backlog_bytes()};
}

MeshReport Traffic::report() const {
  MeshReport report = report_;
  report.budget_bytes_per_s = budget_bytes_per_s();
  for (const RegionId peer : routes_.Cuts()) {
    report.unreachable.push_back(peer);
    if (!routes_.Relays(peer).empty()) report.relayed.push_back(peer);
  }
  return report;
}

std::uint64_t Traffic::chunk_bytes(RegionId peer) const {
  return ChunkBytes(std::min(estimator_.capacity_bytes_per_s(), peers_[peer].ingress_bytes_per_s),
                    peers_.size() - 1);
}

std::size_t Traffic::bulk_connections(RegionId peer) const {
  const double in_flight_bytes =
      std::min(peers_[self_].budget_bytes_per_s, peers_[peer].budget_bytes_per_s) *
      ToSeconds(routes_.round_trip(peer).value_or(Duration()));
  const std::size_t most =
      std::min(kMaxBulkConnections, kMaxBulkConnectionsInAll / (peers_.size() - 1));
  return std::max(kMinBulkConnections,
                  std::min(most, static_cast<std::size_t>(in_flight_bytes / kBytesInFlightEach)));
}

}  // namespace headwater
