// What a hub knows of the session that carries one peer's data to it: the items that are arriving,
// and the feedback that it owes.
#pragma once

#include <optional>

#include "mesh/link_estimator.h"
#include "mesh/packing.h"
#include "mesh/reassembly.h"
#include "mesh/routes.h"

namespace headwater {

class InboundSession {
 public:
  InboundSession(std::uint32_t number, Reassembly reassembly)
      : number_(number), reassembly_(std::move(reassembly)) {}

  // `delay` is how much later than usual the frame came, if that can be told.
  void OnFrame(std::optional<Duration> delay);
  // Gives the item that the chunk completes, if it does.
  Result<std::optional<Item>> OnChunk(const wire::Chunk& chunk, Bytes body);
  // `one_way` includes the offset between the two clocks. Returns how far it is above the usual.
  Duration OnTransit(Instant now, Duration one_way);

  // Feedback rides on chunks going the other way. It is due when none has come in time.
  void Owe(std::uint64_t granted_bytes, Instant now);
  void OweBy(Instant at) { due_ = std::min(due_, at); }
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] std::uint64_t told_granted_bytes() const { return told_granted_bytes_; }
  void Tell(std::uint64_t granted_bytes, wire::Feedback& feedback);
  // Whether the peer is to be told of this now. It is then not told again for `gap`.
  bool TellsCuts(const Reach& reach, Instant now, Duration gap);
  void RetellCuts() { told_cuts_.reset(); }

 private:
  std::uint32_t number_;
  Reassembly reassembly_;
  Unpacker unpacker_;
  DelayFloor one_way_;
  std::uint64_t frames_ = 0;
  std::uint64_t told_frames_ = 0;
  std::uint64_t told_granted_bytes_ = 0;
  std::optional<Duration> untold_delay_;
  Instant due_ = Instant::max();
  std::optional<Reach> told_cuts_;
  Instant tell_cuts_at_;
};

}  // namespace headwater
