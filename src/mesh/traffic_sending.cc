// Traffic's work for its outbound sessions.
#include <algorithm>

#include "mesh/traffic.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Small messages may run this far ahead of their credit, so that they don't wait for a grant.
constexpr std::uint64_t kOverdraftBytes = 8 << 10;
constexpr Duration kAdvertiseGap = 200ms;

}  // namespace

void Traffic::SendChunks() {
  const Outbox::Room room = [this](RegionId peer, bool small) { return Room(peer, small); };
  while (auto next = outbox_.Next(room, now_)) {
    if (next->parcel) report_.parcel_bytes_out += next->body.size();
    if (!next->parcel && !next->small_message) report_.control_bytes_out += next->body.size();
    std::optional<Packer>& packer = peers_[next->hop].out.value().packer;
    if (next->small_message && packer && !next->body.empty()) {
      next->owner = MakeBlob(packer->Pack(next->body));
      next->body = *next->owner;
      next->chunk.set_packed(true);
    }
    wire::Frame frame;
    *frame.mutable_chunk() = std::move(next->chunk);
    Emit(next->hop, next->small_message ? Path::kControl : Path::kBulk, std::move(frame),
         std::move(next->owner), next->body);
  }
}

std::uint64_t Traffic::Room(RegionId peer, bool small_message) const {
  const Outbound& out = peers_[peer].out.value();
  if (small_message) {
    const bool room = egress_.AllowsUrgent() &&
                      out.spent_bytes < out.granted_bytes + kOverdraftBytes &&
                      carrier_.HasRoom(peer, Path::kControl);
    return room ? kSmallMessageBytes : 0;
  }
  const std::uint64_t bytes = chunk_bytes(peer);
  const bool room =
      !handshakes_.waiting(now_) && egress_.Allows(static_cast<double>(unsent_bytes_ + bytes)) &&
      out.spent_bytes + bytes <= out.granted_bytes && carrier_.HasRoom(peer, Path::kBulk);
  return room ? bytes : 0;
}

void Traffic::UpdateAsks() {
  std::vector<Demand> demands;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (peer == self_) continue;
    const auto& out = peers_[peer].out;
    demands.push_back({.backlog_bytes = outbox_.backlog_bytes(peer),
                       .recent_bytes_per_s = out ? out->recent_bytes_per_s : 0,
                       .peer_bytes_per_s = peers_[peer].ingress_bytes_per_s,
                       .round_trip = out ? out->round_trip.value() : Duration()});
  }
  const auto asks = CreditToAsk(demands, estimator_.capacity_bytes_per_s());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (auto& out = peers_[peer].out) out->wanted_bytes = asks[peer < self_ ? peer : peer - 1];
  }
}

// Asks ride on chunks. One goes alone only if what was asked so far won't let another chunk go.
void Traffic::SendAsks() {
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const auto& out = peers_[peer].out;
    if (out && out->told_limit_bytes < out->spent_bytes + chunk_bytes(peer) &&
        (out->spent_bytes == 0 || outbox_.backlog_bytes(peer) > 0) &&
        out->sent_at + kPollGap <= now_ && egress_.AllowsUrgent() &&
        carrier_.HasRoom(peer, Path::kControl)) {
      Emit(peer, Path::kControl, {});
    }
  }
}

void Traffic::SendPing(RegionId peer, Path path) {
  if (!carrier_.HasRoom(peer, path)) return;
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
      return;
    }
  }
}

void Traffic::AdvertiseCuts() {
  if (now_ < advertise_at_) return;
  advertise_at_ = now_ + kAdvertiseGap;
  // Doubts count too. Then, by the time that a hub gives up on a dead peer, the others have checked
  // and said so, and it wastes nothing on relays.
  std::set<RegionId> cuts = routes_.Cuts();
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const auto& out = peers_[peer].out;
    if (out && out->watchdog.Overdue(now_, out->round_trip.value() + 2 * lag_)) cuts.insert(peer);
  }
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    auto& out = peers_[peer].out;
    if (!out || out->told_cuts == cuts || now_ < out->tell_cuts_at || !egress_.AllowsUrgent() ||
        !carrier_.HasRoom(peer, Path::kControl)) {
      continue;
    }
    out->told_cuts = cuts;
    // When many peers come or go, every hub has news for every other at once.
    out->tell_cuts_at = now_ + handshakes_.TimeFor(peer, kSmallFrameBytes);
    wire::Frame frame;
    frame.mutable_reach()->mutable_unreachable()->Add(cuts.begin(), cuts.end());
    frame.mutable_reach()->set_regions(peers_.size());
    Emit(peer, Path::kControl, std::move(frame));
  }
}

void Traffic::Emit(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) {
  Outbound& out = peers_[peer].out.value();
  Annotate(peer, frame);
  frame.set_wanted_bytes(out.wanted_bytes);
  frame.set_spent_bytes(out.spent_bytes + body.size());  // For its size.
  const std::uint64_t bytes = StreamBytes(frame, body.size());
  out.spent_bytes += bytes;
  frame.set_spent_bytes(out.spent_bytes);
  out.told_limit_bytes = out.spent_bytes + out.wanted_bytes;
  out.sent_at = now_;
  out.watchdog.OnSent(now_);
  egress_.Spend(static_cast<double>(bytes));
  carrier_.Carry(peer, path, std::move(frame), std::move(owner), body);
}

void Traffic::OnReply(RegionId peer, const wire::Frame& frame, Path path) {
  ingress_.Spend(static_cast<double>(StreamBytes(frame, 0)));
  const bool probe = path == Path::kControl && frame.pong_us() != 0;
  NoteDelay(peer, frame, probe);
  if (frame.has_feedback()) OnFeedback(peer, frame.feedback(), probe);
  const auto age_us = static_cast<std::uint64_t>((now_ - start_) / 1us);
  if (!probe || frame.pong_us() > age_us) return;
  peers_[peer].out.value().round_trip.Add(now_, (age_us - frame.pong_us()) * 1us);
}

void Traffic::OnFeedback(RegionId peer, const wire::Feedback& feedback, bool probe) {
  auto& out = peers_[peer].out;
  if (!out || out->session != feedback.session()) return;
  out->watchdog.OnAcknowledged(now_, feedback.frames_received());
  if (feedback.has_delay_ms()) {
    estimator_.OnDelay(now_, Direction::kOut, peer, feedback.delay_ms() * 1ms - lag_, probe);
  }
  if (feedback.granted_bytes() < out->granted_bytes) return;
  out->granted_bytes = feedback.granted_bytes();
  peers_[peer].ingress_bytes_per_s =
      1000 * static_cast<double>(std::max<std::uint64_t>(1, feedback.ingress_kbyte_s()));
}

}  // namespace headwater
