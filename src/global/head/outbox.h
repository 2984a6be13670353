// A region's closed deltas: those that wait for a verdict, and the versions that settle the others.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/ids.h"
#include "proto/global.pb.h"
#include "region/regional_tier.h"

namespace headwater {

class Outbox {
 public:
  struct Settled {
    std::uint64_t sequence = 0;
    float kept = 1;  // As in proto::Task::Adopt.
  };

  // Deltas must come in order of sequence. The result is valid until its verdict.
  proto::DeltaHeader& Add(const DeltaId& id, const ClosedDelta& work);
  // Takes out the delta that this verdict is for, if it is here. The ledger is at `version`.
  std::optional<proto::DeltaHeader> Judge(const proto::Judgement& judgement, VersionNumber version);
  // Withdraws the first of these deltas that still stands, and all after it. Returns whether there
  // was one.
  bool WithdrawFrom(const std::set<std::uint64_t>& sequences, proto::Judgement::Cause cause);
  // The last sequence that a region on `version` no longer adds to its model. A model that starts
  // `anew` holds none of the old one's work.
  Settled Settle(VersionNumber version, bool anew);

  // Oldest first.
  [[nodiscard]] const std::deque<proto::DeltaHeader>& unjudged() const { return unjudged_; }
  [[nodiscard]] bool empty() const { return unjudged_.empty(); }
  [[nodiscard]] std::uint64_t newest_sequence() const { return newest_sequence_; }

 private:
  std::deque<proto::DeltaHeader> unjudged_;
  // For each version not yet adopted, the last sequence that it or an earlier entry judged.
  std::map<std::uint64_t, Settled> settled_by_;
  std::uint64_t settled_sequence_ = 0;
  std::uint64_t newest_sequence_ = 0;
};

}  // namespace headwater
