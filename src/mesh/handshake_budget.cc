#include "mesh/handshake_budget.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Of a link, for all of its peers together.
constexpr double kUnaskedShare = 0.08;
constexpr double kSynBytes = 180;         // With its retransmissions.
constexpr double kDialBytes = 450;        // TCP's handshake and TLS's first message.
constexpr double kHandshakeBytes = 1700;  // The rest, each way: certificates, hellos and headers.
constexpr Duration kHandshakeTakes = 1s;
constexpr Duration kDialsAhead = 350ms;
// When a path heals, the dials of the last few seconds all arrive.
constexpr Duration kDialsLinger = 4s;
// The most that go unanswered in a span, however wide the links are.
constexpr double kMostVainDials = 16;
// Longer than the time between one request for a handshake's turn and the next.
constexpr Duration kAsksAgain = 50ms;

}  // namespace

void HandshakeBudget::Reconfigure(const std::vector<double>& budgets) {
  peers_.resize(budgets.size());
  const auto others = static_cast<double>(std::max<std::size_t>(budgets.size() - 1, 1));
  for (RegionId id = 0; id < peers_.size(); ++id) {
    Peer& peer = peers_[id];
    const double rate = kUnaskedShare * std::min(budgets[self_], budgets[id]) / others;
    // A wider budget pays for the last dials sooner.
    const double scale = std::min(1.0, std::exchange(peer.unasked_bytes_per_s, rate) / rate);
    peer.dials_paid_at =
        peer.dialled_at + FromSeconds(scale * ToSeconds(peer.dials_paid_at - peer.dialled_at));
  }
}

Duration HandshakeBudget::TimeFor(RegionId peer, double bytes) const {
  return FromSeconds(bytes / peers_[peer].unasked_bytes_per_s);
}

std::size_t HandshakeBudget::DialsAllowed(RegionId peer, Instant now) const {
  const Instant paid_at = peers_[peer].dials_paid_at;
  if (paid_at > now || !egress_.AllowsUrgent()) return 0;
  return 1 + static_cast<std::size_t>(peers_[peer].unasked_bytes_per_s * ToSeconds(kDialsAhead) /
                                      kDialBytes);
}

void HandshakeBudget::OnDial(RegionId peer, Instant now) {
  Instant& paid_at = peers_[peer].dials_paid_at;
  paid_at = std::max(paid_at, now) + TimeFor(peer, kDialBytes);
  peers_[peer].dialled_at = now;
  egress_.Spend(kSynBytes);
}

void HandshakeBudget::Expect(const std::vector<std::size_t>& missing) {
  // Any peer may have a small frame on its way.
  double bytes = kSmallFrameBytes * static_cast<double>(peers_.size() - 1);
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (missing[peer] == 0) continue;
    const double by_rate =
        peers_[peer].unasked_bytes_per_s * ToSeconds(kBudgetSpan + kDialsLinger) + kDialBytes;
    bytes += std::min(by_rate, (kMostVainDials + static_cast<double>(missing[peer])) * kDialBytes);
  }
  egress_.Reserve(bytes);
  ingress_.Reserve(bytes);
}

bool HandshakeBudget::Admit(double unseen_out_bytes, double unseen_in_bytes, Instant now) {
  if (!egress_.Allows(unseen_out_bytes + kHandshakeBytes) ||
      !ingress_.Allows(unseen_in_bytes + kHandshakeBytes)) {
    waits_until_ = now + kAsksAgain;
    return false;
  }
  egress_.SpendWithin(kHandshakeTakes, kHandshakeBytes);
  ingress_.SpendWithin(kHandshakeTakes, kHandshakeBytes);
  return true;
}

}  // namespace headwater
