#include "mesh/rivals.h"

#include <algorithm>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerLasts = 5s;
// Only an outbound session ends when its peer stops answering.
constexpr Duration kInboundCountsFor = 2s;

}  // namespace

void Rivals::OnInbound(RegionId peer, Holder holder, Instant now) {
  peers_[peer].in = holder;
  peers_[peer].heard_at = now;
}

void Rivals::OnReply(RegionId peer, std::uint64_t rank) {
  if (rank == 0) return;
  Peer& state = peers_[peer];
  state.out.rank = rank;
  if (state.in.machine == state.out.machine) state.in.rank = rank;
}

void Rivals::OnFrame(RegionId peer, std::uint64_t rank, Instant now) {
  Peer& state = peers_[peer];
  state.heard_at = now;
  if (rank != 0) state.in.rank = rank;
}

Rivals::Holder Rivals::HolderOf(RegionId peer, bool outbound, bool inbound, Instant now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {};
  const Peer& state = found->second;
  const bool heard = inbound && now - state.heard_at < kInboundCountsFor;
  return std::ranges::max(outbound ? state.out : Holder(), heard ? state.in : Holder(), {},
                          &Holder::rank);
}

std::uint64_t Rivals::RankOf(RegionId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? 0 : found->second.in.rank;
}

void Rivals::OnAnswer(RegionId peer, std::uint64_t rival, Instant now) {
  peers_[peer].rival = rival;
  peers_[peer].answer_lasts_until = now + kAnswerLasts;
}

bool Rivals::Answers(RegionId peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now < found->second.answer_lasts_until;
}

std::uint64_t Rivals::BestRival(Instant now) const {
  std::uint64_t best = 0;
  for (const auto& [peer, state] : peers_) {
    if (now < state.answer_lasts_until) best = std::max(best, state.rival);
  }
  return best;
}

}  // namespace headwater
