#include "mesh/traffic.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kMinQueueBytes = 256 << 20;
constexpr double kQueueS = 60;
constexpr Duration kAdvertiseGap = 200ms;
constexpr Duration kRecheckGap = 500ms;
constexpr std::uint64_t kMaxSentMs = std::uint64_t{1} << 40;
constexpr Duration kLongestLag = 500ms;
constexpr int kLagMemory = 8;  // In timers.
constexpr Duration kMaxLead = 1s;
// Of a receiver's budget, for the small messages of all its peers together.
constexpr double kOverdraftShare = 0.015;
constexpr double kMostOverdraftBytes = 8 << 10;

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
  routes_.Grow(peers_.size());
  std::vector<double> budgets;
  for (RegionId id = 0; id < peers_.size(); ++id) {
    Peer& peer = peers_[id];
    peer.budget_bytes_per_s = budgets.emplace_back(BytesPerSecond(config, id));
    if (peer.in) peer.in->RetellCuts();
    if (!peer.out) routes_.SetWidth(id, peer.budget_bytes_per_s);
  }
  max_queue_bytes_ = MaxQueueBytes(config);
  handshakes_.Reconfigure(budgets);
  egress_.Change(lent_ * budget_bytes_per_s());
  ingress_.Change(lent_ * budget_bytes_per_s());
  const auto members = std::ranges::count(config.regions, false, &RegionConfig::removed);
  estimator_.Reconfigure(lent_ * budget_bytes_per_s(), static_cast<std::size_t>(members) - 1);
  granter_.Grow(peers_.size());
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
    if (peer.in) lead = std::min(lead, peer.out ? peer.out->round_trip() : Duration());
  }
  now_ = now;
  awake_.Advance(now);
  egress_.Advance(now, estimator_.pace_bytes_per_s(now));
  ingress_.Advance(now, estimator_.pace_bytes_per_s(now), lead == kMaxLead ? Duration() : lead);
}

void Traffic::NoteLag(Duration lag) { lag_ += (std::min(lag, kLongestLag) - lag_) / kLagMemory; }

void Traffic::Pump() {
  if (!handshakes_.waiting(now_)) {
    granter_.Grant(ChunkBytes(estimator_.capacity_bytes_per_s(), peers_.size() - 1), ingress_);
  }
  UpdateAsks();
  SendChunks();
  SendAsks();
  SendFeedback();
}

void Traffic::OpenOutbound(RegionId peer, std::uint32_t session, Duration round_trip) {
  peers_[peer].out.emplace(session).OnRoundTrip(now_, round_trip);
  routes_.SetDirect(peer, round_trip);
  outbox_.Reroute(now_);
}

void Traffic::CloseOutbound(RegionId peer) {
  peers_[peer].out.reset();
  all_held_bytes_ -= held_bytes(peer);
  peers_[peer].held.reset();
  peers_[peer].path.OnClosed();
  routes_.SetDirect(peer, std::nullopt);
  routes_.SetReach(peer, {});
  outbox_.Reroute(now_);
}

void Traffic::OpenInbound(RegionId peer, std::uint32_t session) {
  // Each of a peer's queues may have its whole content half sent.
  const std::uint64_t max_bytes = wire::Priority_ARRAYSIZE * max_queue_bytes_;
  peers_[peer].in.emplace(session, Reassembly(self_, peer, max_bytes));
  granter_.Reset(peer);
}

void Traffic::CloseInbound(RegionId peer) {
  peers_[peer].in.reset();
  granter_.Reset(peer);
}

std::vector<Traffic::Ending> Traffic::Poll(std::span<const PeerUse> uses) {
  Meter(uses, now_ - std::exchange(polled_at_, now_));
  if (std::exchange(cuts_changed_, false)) outbox_.Reroute(now_);
  outbox_.Expire(now_);
  Probe();
  AdvertiseCuts();
  std::vector<Ending> endings;
  ShunLossyPaths(endings);
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    auto& out = peers_[peer].out;
    if (!out) continue;
    // Waiting for credit is usual on a thin link, and asking after the peer takes from it.
    const bool waits = backlog_bytes(peer) > 0 &&
                       now_ - out->sent_at() >= handshakes_.TimeFor(peer, kSmallFrameBytes);
    const auto advice = out->watchdog().Check(awake_.now(), out->round_trip() + 2 * lag_, waits);
    if (advice == Watchdog::Advice::kGiveUp) endings.push_back({peer, "it stopped answering"});
    if (advice == Watchdog::Advice::kPoke) {
      SendPing(peer, carrier_.HasRoom(peer, Path::kBulk) ? Path::kBulk : Path::kControl);
    }
  }
  return endings;
}

// The session is closed, since its receiver must drop the items that it has only a part of.
void Traffic::ShunLossyPaths(std::vector<Ending>& endings) {
  std::set<RegionId> lossy;
  std::vector<RegionId> in_use;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (!peers_[peer].path.lossy(now_)) continue;
    lossy.insert(peer);
    if (routes_.direct(peer)) in_use.push_back(peer);
  }
  if (routes_.SetLossy(std::move(lossy))) outbox_.Reroute(now_);
  for (const RegionId peer : in_use) {
    if (!routes_.direct(peer)) endings.push_back({peer, "it loses too many packets"});
  }
}

void Traffic::Meter(std::span<const PeerUse> uses, Duration elapsed) {
  WireUse all;
  WireUse control;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    all += uses[peer].outbound;
    all += uses[peer].inbound;
    control += uses[peer].control;
    peers_[peer].path.Note(uses[peer].outbound, elapsed, now_);
    if (auto& out = peers_[peer].out) out->Meter(uses[peer].outbound.retransmitted_bytes, elapsed);
  }
  report_.control_bytes_out += control.bytes_out();
  report_.control_bytes_in += control.bytes_in();
  report_.wire_bytes_out += all.bytes_out();
  report_.wire_bytes_in += all.bytes_in();
  unsent_bytes_ = all.unsent_bytes;
  const auto prepaid = static_cast<double>(std::exchange(prepaid_header_bytes_, 0));
  Charge(static_cast<double>(all.header_bytes_out + all.retransmitted_bytes) - prepaid,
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
  return outbox_.waiting() || all_held_bytes_ > 0 || granter_.wanting() ||
         std::ranges::any_of(
             peers_, [&](const Peer& peer) { return peer.in && peer.in->due() < now_ + kPollGap; });
}

LinkState Traffic::link() const {
  const double capacity = estimator_.capacity_bytes_per_s();
  return {.bytes_per_s = PayloadShare(capacity, peers_.size() - 1) * capacity,
          .live_backlog_bytes = outbox_.live_backlog_bytes()};
}

MeshReport Traffic::report() const {
  MeshReport report = report_;
  report.budget_bytes_per_s = budget_bytes_per_s();
  report.lent = lent_;
  for (const RegionId peer : routes_.Cuts()) {
    report.unreachable.push_back(peer);
    const Relays relays = routes_.RelaysTo(peer, self_);
    if (relays.neighbours.empty()) continue;
    report.relayed.push_back(peer);
    if (relays.onward > 0) report.far.push_back(peer);
  }
  return report;
}

std::uint64_t Traffic::chunk_bytes(RegionId peer) const {
  return ChunkBytes(std::min(estimator_.capacity_bytes_per_s(), routes_.width(peer)),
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

void Traffic::SendChunks() {
  for (RegionId peer = 0; peer < peers_.size(); ++peer) SendHeld(peer);
  const PeerOutbox::Room room = [this](RegionId peer, bool small) { return Room(peer, small); };
  while (auto next = outbox_.Next(room, now_)) {
    if (next->parcel) report_.parcel_bytes_out += next->body.size();
    if (!next->parcel && !next->small_message) report_.control_bytes_out += next->body.size();
    if (!next->small_message || next->body.empty()) {
      Send(*std::move(next));
      continue;
    }
    const RegionId peer = next->hop;
    next->owner = MakeBlob(peers_[peer].out.value().packer().Pack(next->body));
    next->body = *next->owner;
    next->chunk.set_packed(true);
    peers_[peer].held = std::move(next);
    all_held_bytes_ += held_bytes(peer);
    SendHeld(peer);
  }
}

void Traffic::SendHeld(RegionId peer) {
  const std::uint64_t bytes = held_bytes(peer);
  // The budgets keep room for a small frame from and to each peer.
  const std::uint64_t beyond = bytes - std::min<std::uint64_t>(bytes, kSmallFrameBytes);
  if (bytes == 0 || !egress_.AllowsUrgent(static_cast<double>(beyond)) ||
      !AllowsMessage(peer, beyond)) {
    return;
  }
  all_held_bytes_ -= bytes;
  Send(std::exchange(peers_[peer].held, std::nullopt).value());
}

void Traffic::Send(Outgoing next) {
  wire::Frame frame;
  *frame.mutable_chunk() = std::move(next.chunk);
  Emit(next.hop, next.small_message ? Path::kControl : Path::kBulk, std::move(frame),
       std::move(next.owner), next.body);
}

bool Traffic::AllowsMessage(RegionId peer, std::uint64_t bytes) const {
  const double span_bytes = routes_.width(peer) * ToSeconds(kBudgetSpan);
  const auto overdraft = static_cast<std::uint64_t>(std::min(
      kMostOverdraftBytes, kOverdraftShare * span_bytes / static_cast<double>(peers_.size() - 1)));
  return peers_[peer].out.value().MayOverdraw(overdraft, bytes) &&
         carrier_.HasRoom(peer, Path::kControl);
}

std::uint64_t Traffic::Room(RegionId peer, bool small_message) const {
  if (peers_[peer].held) return 0;
  if (small_message) {
    const bool room =
        egress_.AllowsUrgent(static_cast<double>(all_held_bytes_)) && AllowsMessage(peer, 0);
    return room ? kSmallMessageBytes : 0;
  }
  const std::uint64_t bytes = chunk_bytes(peer);
  const bool room = !handshakes_.waiting(now_) &&
                    egress_.Allows(static_cast<double>(unsent_bytes_ + all_held_bytes_ + bytes)) &&
                    peers_[peer].out.value().HasCredit(bytes) &&
                    carrier_.HasRoom(peer, Path::kBulk);
  return room ? bytes : 0;
}

std::uint64_t Traffic::held_bytes(RegionId peer) const {
  const std::optional<Outgoing>& held = peers_[peer].held;
  return held ? held->body.size() : 0;
}

std::uint64_t Traffic::backlog_bytes(RegionId peer) const {
  return outbox_.backlog_bytes(peer) + held_bytes(peer);
}

void Traffic::SpendOnFrame(std::uint64_t bytes) {
  prepaid_header_bytes_ += kIpv4HeaderBytes;
  egress_.Spend(static_cast<double>(bytes + kIpv4HeaderBytes));
}

void Traffic::UpdateAsks() {
  std::vector<Demand> demands;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (peer == self_) continue;
    const auto& out = peers_[peer].out;
    demands.push_back({.backlog_bytes = backlog_bytes(peer),
                       .recent_bytes_per_s = out ? out->recent_bytes_per_s() : 0,
                       .peer_bytes_per_s = routes_.width(peer),
                       .round_trip = out ? out->round_trip() : Duration()});
  }
  const auto asks = CreditToAsk(demands, estimator_.capacity_bytes_per_s());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (auto& out = peers_[peer].out)
      out->Want(std::max(asks[peer - (peer < self_ ? 0 : 1)], held_bytes(peer)));
  }
}

// Asks ride on chunks. One goes alone only if what was asked so far won't let another chunk go.
void Traffic::SendAsks() {
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const auto& out = peers_[peer].out;
    if (out && !out->HasAskedFor(std::max(chunk_bytes(peer), held_bytes(peer))) &&
        (out->unused() || backlog_bytes(peer) > 0) && out->sent_at() + kPollGap <= now_ &&
        egress_.AllowsUrgent() && carrier_.HasRoom(peer, Path::kControl)) {
      Emit(peer, Path::kControl, {});
    }
  }
}

void Traffic::SetRank(std::uint64_t rank) {
  if (std::exchange(rank_, rank) == rank) return;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) CheckOn(peer);
}

void Traffic::CheckOn(RegionId peer) {
  if (peers_[peer].out) SendPing(peer, Path::kControl);
}

void Traffic::SendPing(RegionId peer, Path path) {
  if (egress_.full() || !carrier_.HasRoom(peer, path)) return;
  wire::Frame frame;
  frame.set_ping_us((now_ - start_) / 1us);
  Emit(peer, path, std::move(frame));
}

// One peer at a time, so the cost doesn't grow with the regions.
void Traffic::Probe() {
  const std::optional<Duration> gap = estimator_.probe_gap(now_);
  if (!gap || now_ < probed_at_ + *gap) return;
  probed_at_ = now_;
  for (std::size_t tried = 0; tried < peers_.size(); ++tried) {
    probed_ = (probed_ + 1) % peers_.size();
    if (peers_[probed_].out) {
      SendPing(probed_, Path::kControl);
      estimator_.OnProbe(probed_);
      return;
    }
  }
}

void Traffic::AdvertiseCuts() {
  if (now_ < advertise_at_) return;
  advertise_at_ = now_ + kAdvertiseGap;
  // Doubts count too. Then, by the time that a hub gives up on a dead peer, the others have checked
  // and said so, and it wastes nothing on relays.
  Reach reach{routes_.Cuts(), peers_.size(), routes_.SteadyDetours(now_), routes_.lossy()};
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    auto& out = peers_[peer].out;
    if (out && out->watchdog().Overdue(awake_.now(), out->round_trip() + 2 * lag_))
      reach.cuts.insert(peer);
  }
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    auto& in = peers_[peer].in;
    // When many peers come or go, every hub has news for every other at once.
    if (!in || !egress_.AllowsUrgent() || !MayReply(peer) ||
        !in->TellsCuts(reach, now_, handshakes_.TimeFor(peer, kSmallFrameBytes))) {
      continue;
    }
    wire::Frame frame;
    wire::Reach& told = *frame.mutable_reach();
    told.mutable_unreachable()->Add(reach.cuts.begin(), reach.cuts.end());
    told.mutable_lossy()->Add(reach.lossy.begin(), reach.lossy.end());
    told.set_regions(reach.regions);
    for (const auto& [region, detour] : reach.detours) {
      wire::Reach::Detour& route = *told.add_detours();
      route.set_region(region);
      route.set_relays(detour.relays);
      route.set_width(std::ilogb(detour.width));
    }
    Reply(peer, std::move(frame));
  }
}

void Traffic::Emit(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) {
  OutboundSession& out = peers_[peer].out.value();
  Annotate(peer, frame);
  SpendOnFrame(out.Spend(frame, body.size(), now_));
  out.watchdog().OnSent(awake_.now());
  carrier_.Carry(peer, path, std::move(frame), std::move(owner), body);
}

void Traffic::OnReply(RegionId peer, const wire::Frame& frame, Path path) {
  ingress_.Spend(static_cast<double>(StreamBytes(frame, 0)));
  const bool probe = path == Path::kControl && frame.pong_us() != 0;
  NoteDelay(peer, frame, probe);
  if (frame.has_feedback()) OnFeedback(peer, frame.feedback(), probe);
  if (auto& out = peers_[peer].out; out && frame.has_reach() && out->TakesReach(frame.sent_ms()))
    OnReach(peer, frame.reach());
  const auto age_us = static_cast<std::uint64_t>((now_ - start_) / 1us);
  if (!probe || frame.pong_us() > age_us) return;
  peers_[peer].out.value().OnRoundTrip(now_, (age_us - frame.pong_us()) * 1us);
}

void Traffic::OnFeedback(RegionId peer, const wire::Feedback& feedback, bool probe) {
  auto& out = peers_[peer].out;
  if (!out || out->number() != feedback.session()) return;
  out->watchdog().OnAcknowledged(awake_.now(), feedback.frames_received());
  if (feedback.has_delay_ms()) {
    estimator_.OnDelay(now_, Direction::kOut, peer, feedback.delay_ms() * 1ms - lag_, probe);
  }
  if (!out->OnGrant(feedback.granted_bytes())) return;
  routes_.SetWidth(
      peer, 1000 * static_cast<double>(std::max<std::uint64_t>(1, feedback.ingress_kbyte_s())));
}

Status Traffic::OnFrame(RegionId peer, const wire::Frame& frame, Bytes body) {
  peers_[peer].in.value().OnFrame(NoteDelay(peer, frame, false));
  granter_.Report(peer, frame.spent_bytes(), frame.wanted_bytes(), ingress_);
  if (frame.has_feedback()) OnFeedback(peer, frame.feedback(), false);
  if (frame.ping_us() != 0) {
    wire::Frame pong;
    pong.set_pong_us(frame.ping_us());
    Reply(peer, std::move(pong));
  }
  return frame.has_chunk() ? OnChunk(peer, frame.chunk(), std::move(body)) : Status();
}

void Traffic::OnReach(RegionId peer, const wire::Reach& reach) {
  Reach heard{.regions = reach.regions(), .lossy = {reach.lossy().begin(), reach.lossy().end()}};
  for (const wire::Reach::Detour& detour : reach.detours()) {
    const auto relays = std::clamp<std::uint32_t>(detour.relays(), 1, kMaxRegions - 1);
    heard.detours.emplace(detour.region(), Detour{relays, std::exp2(detour.width())});
  }
  for (const RegionId cut : reach.unreachable()) {
    heard.cuts.insert(cut);
    if (cut >= peers_.size()) continue;
    const auto& out = peers_[cut].out;
    if (out && now_ - out->sent_at() >= kRecheckGap) SendPing(cut, Path::kControl);
  }
  routes_.SetReach(peer, std::move(heard));
  cuts_changed_ = true;
}

Status Traffic::OnChunk(RegionId peer, const wire::Chunk& chunk, Bytes body) {
  auto added = peers_[peer].in.value().OnChunk(chunk, std::move(body));
  if (!added.ok()) return added.error();
  std::optional<Item>& item = *added;
  if (item && item->priority == wire::LARGE_MESSAGE) report_.control_bytes_in += item->body->size();
  if (item && !item->is_message()) report_.parcel_bytes_in += item->body->size();
  if (!item || std::max(item->origin, item->target) >= peers_.size()) return {};
  if (item->target == self_) {
    carrier_.Deliver(*std::move(item));
  } else {
    outbox_.Add(*std::move(item), now_);
  }
  return {};
}

std::optional<Duration> Traffic::NoteDelay(RegionId peer, const wire::Frame& frame, bool probe) {
  auto& in = peers_[peer].in;
  if (!in || frame.sent_ms() > kMaxSentMs) return std::nullopt;
  const Duration one_way = now_ - start_ - static_cast<std::int64_t>(frame.sent_ms()) * 1ms;
  const Duration delay = std::max(Duration(), in->OnTransit(now_, one_way) - lag_);
  estimator_.OnDelay(now_, Direction::kIn, peer, delay, probe);
  return delay;
}

void Traffic::SendFeedback() {
  const double link_bytes_per_s = estimator_.capacity_bytes_per_s();
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    auto& in = peers_[peer].in;
    if (!in) continue;
    in->Owe(granter_.granted_bytes(peer), now_);
    const std::uint64_t untold_bytes = granter_.granted_bytes(peer) - in->told_granted_bytes();
    if (untold_bytes >= chunk_bytes(peer) / 2) {
      // With nothing queued for the peer, no chunk is coming.
      const std::size_t round = backlog_bytes(peer) > 0 ? 2 * (peers_.size() - 1) : 1;
      in->OweBy(now_ + ChunkRound(link_bytes_per_s, round));
    }
    if (in->due() <= now_) Reply(peer, {});
  }
}

bool Traffic::MayReply(RegionId peer) const {
  return !egress_.full() && carrier_.HasRoom(peer, Path::kReply);
}

void Traffic::Reply(RegionId peer, wire::Frame frame) {
  if (!MayReply(peer)) return;
  Annotate(peer, frame);
  SpendOnFrame(StreamBytes(frame, 0));
  carrier_.Carry(peer, Path::kReply, std::move(frame), nullptr, {});
}

void Traffic::Annotate(RegionId peer, wire::Frame& frame) {
  frame.set_sent_ms((now_ - start_) / 1ms);
  if (frame.ping_us() != 0 || frame.pong_us() != 0) frame.set_rank(rank_);
  auto& in = peers_[peer].in;
  if (!in) return;
  wire::Feedback& feedback = *frame.mutable_feedback();
  in->Tell(granter_.granted_bytes(peer), feedback);
  feedback.set_ingress_kbyte_s(
      static_cast<std::uint64_t>(estimator_.capacity_bytes_per_s() / 1000));
}

}  // namespace headwater
