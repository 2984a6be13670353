#include "global/head/outbox.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/convert.h"
#include "ledger/ledger.h"
#include "work/cutback.h"

namespace headwater {

proto::DeltaHeader& Outbox::Add(const DeltaId& id, const ClosedDelta& work) {
  // The ledger judges a region's deltas in order, so a gap would hold up all after it.
  HW_CHECK(id.incarnation != 0 &&
           (unjudged_.empty() || unjudged_.back().id().sequence() + 1 == id.sequence));
  newest_sequence_ = id.sequence;
  proto::DeltaHeader& header = unjudged_.emplace_back();
  *header.mutable_id() = ToProto(id);
  header.set_base(work.base);
  header.set_tokens(work.tokens);
  header.set_seconds(static_cast<float>(work.seconds));
  header.set_steps(static_cast<float>(work.steps));
  header.set_made_up_steps(static_cast<float>(work.made_up_steps));
  header.set_step_seconds(static_cast<float>(work.stride.step_s));
  header.set_batch(static_cast<float>(work.stride.batch));
  header.set_noise(static_cast<float>(work.stride.noise));
  if (work.allowed.whole > 0) *header.mutable_allowed() = ToProto(work.allowed);
  *header.mutable_tally() = work.tally;
  for (const auto& [trained_from, age] : work.rebased) {
    proto::DeltaHeader::Rebased& rebased = *header.add_rebased();
    rebased.set_trained_from(trained_from);
    rebased.set_age(age);
  }
  return header;
}

std::optional<proto::DeltaHeader> Outbox::Judge(const proto::Judgement& judgement,
                                                VersionNumber version) {
  const DeltaId id = FromProto(judgement.delta());
  if (unjudged_.empty() || FromProto(unjudged_.front().id()) != id) return std::nullopt;
  proto::DeltaHeader header = std::move(unjudged_.front());
  unjudged_.pop_front();
  const Cutback cutback = FromProto(judgement.cutback());
  const auto kept = static_cast<float>(cutback.discount * cutback.cap);
  Settled& settled = settled_by_[version];
  settled = {id.sequence, std::min(settled.kept, judgement.applied() ? kept : 0)};
  return header;
}

bool Outbox::WithdrawFrom(const std::set<std::uint64_t>& sequences, proto::Judgement::Cause cause) {
  bool found = false;
  for (proto::DeltaHeader& delta : unjudged_) {
    if (delta.withdrawn()) continue;
    found = found || sequences.contains(delta.id().sequence());
    if (!found) continue;
    delta.set_withdrawn(true);
    delta.set_cause(cause);
  }
  return found;
}

Outbox::Settled Outbox::Settle(VersionNumber version, bool anew) {
  float kept = 1;
  while (!settled_by_.empty() && settled_by_.begin()->first <= version) {
    settled_sequence_ = std::max(settled_sequence_, settled_by_.begin()->second.sequence);
    kept = std::min(kept, settled_by_.begin()->second.kept);
    settled_by_.erase(settled_by_.begin());
  }
  if (anew) settled_sequence_ = newest_sequence_;
  return {settled_sequence_, kept};
}

}  // namespace headwater
