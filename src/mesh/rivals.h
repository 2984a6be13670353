// A peer has one session for each region, and gives it to whichever process called last. So that
// two machines which hold one stripe don't keep taking it from each other, the peer tells each
// caller the rank of the one that has it, and a caller with a lower rank stands aside: it keeps no
// session with anyone, and only goes on asking. A pure state machine for both ends.
#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace headwater {

class Rivals {
 public:
  static constexpr Duration kAskEvery = std::chrono::seconds(1);

  struct Holder {
    MachineId machine = 0;
    std::uint64_t rank = 0;  // As in Standing.
  };

  // The far end of a peer's two sessions, as each begins.
  void OnOutbound(RegionId peer, Holder holder) { peers_[peer].out = holder; }
  void OnInbound(RegionId peer, Holder holder, Instant now);
  // A frame has come on one of them, with a new rank unless that is zero.
  void OnReply(RegionId peer, std::uint64_t rank);
  void OnFrame(RegionId peer, std::uint64_t rank, Instant now);
  // What to tell a caller from that region, given which sessions are open.
  [[nodiscard]] Holder HolderOf(RegionId peer, bool outbound, bool inbound, Instant now) const;
  // What the far end of the inbound session last said of itself.
  [[nodiscard]] std::uint64_t RankOf(RegionId peer) const;

  // A peer has answered a dial. `rival` is the rank of another machine that has this region's
  // session there, or zero.
  void OnAnswer(RegionId peer, std::uint64_t rival, Instant now);
  [[nodiscard]] bool Answers(RegionId peer, Instant now) const;
  // The highest rank that peers have lately told of.
  [[nodiscard]] std::uint64_t BestRival(Instant now) const;

 private:
  struct Peer {
    Holder out;
    Holder in;
    Instant heard_at;  // On the inbound session.
    std::uint64_t rival = 0;
    Instant answer_lasts_until;
  };

  std::map<RegionId, Peer> peers_;
};

}  // namespace headwater
