#include "global/head/sealer.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "base/digest.h"
#include "global/leader/open_cut.h"
#include "global/leader/update_rule.h"
#include "work/lateness.h"

namespace headwater {
namespace {

// The next delta is sealed about when the last pieces of this one leave, which is this long before
// the last slices arrive.
constexpr double kSealAheadS = 0.6;
constexpr double kDeltasOfSealAhead = 8;
constexpr double kMostBacklogS = 0.3;
// With less, a delta that overlaps the version before it would have no slack.
constexpr std::uint64_t kLeastStalenessToOverlap = 3;
// One more off the beat, where a delta must arrive before its cut.
constexpr std::size_t kMostUnjudged = 2;

// Each slice waits for the slowest of its pieces, so with more deltas the last ones trail further.
double SealAheadS(const proto::Agenda& agenda) {
  const double deltas = agenda.cuts().empty() ? 0 : agenda.cuts().rbegin()->deltas_size();
  return kSealAheadS * std::sqrt(std::max(1.0, deltas / kDeltasOfSealAhead));
}

}  // namespace

bool Sealer::IsDue() const {
  const proto::Agenda& agenda = situation_.agenda;
  const std::optional<Version>& adopted = adopter_.adopted();
  const VersionNumber version = agenda.next_version();
  const std::uint64_t max_staleness = context_.config.max_staleness;
  if (situation_.incarnation == 0 || version == 0 || !adopted || adopter_.must_start_anew() ||
      !situation_.open_base || context_.now() < situation_.seal_at ||
      adopter_.TooOldNow(*situation_.open_base)) {
    return false;
  }
  // A delta that waits for a cut makes the next one longer. It never builds a queue.
  const bool may_follow = agenda.streams() && reports_.backlog_s() <= kMostBacklogS + sealing_s_;
  std::size_t in_flight = 0;
  for (const proto::DeltaHeader& delta : outbox_.unjudged()) {
    if (delta.withdrawn()) continue;
    if (++in_flight >= kMostUnjudged + (agenda.off_beat() ? 1 : 0) ||
        (!may_follow && CutHolding(agenda, FromProto(delta.id())) == nullptr)) {
      return false;
    }
  }
  // The agenda is out of date, and a newer one is on its way.
  if (version <= context_.ledger.version()) return false;
  // What a hub hears first after a cut may be as old as the cut, and the run may have gone on.
  if (!situation_.outage_confirmed && ForeseesOutage()) return false;
  if (adopted->number + 1 >= version || agenda.off_beat()) return true;
  // A hub that has missed a cut may be too slow ever to meet the moment below.
  if (last_aimed_version_ + 1 < version) return true;
  if (adopted->number + 2 < version || max_staleness < kLeastStalenessToOverlap) return false;

  // The version before is still on the links. Seal just in time to keep them busy.
  if (reports_.backlog_s() > kMostBacklogS + sealing_s_) return false;
  const std::optional<double> remaining_s = reports_.RemainingS(version - 1);
  return remaining_s ? *remaining_s <= SealAheadS(agenda) + sealing_s_
                     : version - 1 <= agenda.chosen_version();
}

bool Sealer::ForeseesOutage() const {
  const VersionNumber version = situation_.agenda.next_version();
  return version > 0 && adopter_.adopted() && long_work_.OpenIsAnOutage(version - 1);
}

// The first delta has a single round. So on thin links the second seems long beside it, though it
// has waited only for one version, and fine bits would stop the run for several more.
bool Sealer::OnlyAwaitedTheFirstVersion() const {
  const RegionView region = region_.view();
  return situation_.agenda.next_version() <= 2 &&
         LengthOf(region.open_steps, situation_.agenda.period_s() / region.open_step_s) == 0;
}

Sealing Sealer::Begin(Instant held_since) {
  const proto::Agenda& agenda = situation_.agenda;
  const bool is_last = region_.view().at_rest && !agenda.left_behind();
  double bits = is_last ? BitsOfLast(agenda.bits()) : agenda.bits();
  // The noise of an outage's work would be as large as many versions.
  if (ForeseesOutage() && !OnlyAwaitedTheFirstVersion()) bits = std::max(bits, kOutageBits);
  proto::Task::Seal order;
  order.set_bits(bits);
  order.set_half_feedback(agenda.half_feedback());
  order.set_dither(SeedOf({context_.self, situation_.incarnation, ++seals_}));
  const ClosedDelta work = region_.Close(CodecOf(order, order.dither()));
  *order.mutable_delta() = ToProto(DeltaId{context_.self, situation_.incarnation, work.sequence});
  order.set_base(work.base);
  order.set_aimed_version(agenda.next_version());
  const auto [length, gain] = long_work_.OnSeal(work, agenda.next_version() - 1);
  if (gain) order.set_gain(static_cast<float>(*gain));
  return {.work = work, .order = order, .began = held_since, .length = length};
}

void Sealer::Finish(const Sealing& sealing, const proto::TaskResult& result,
                    proto::DeltaHeader& header) {
  sealing_s_ = ToSeconds(context_.now() - sealing.began);
  last_aimed_version_ = sealing.order.aimed_version();
  const std::uint64_t values =
      std::max<std::uint64_t>(context_.ledger.layout()->parameter_values(), 1);
  const double drift = std::sqrt(result.squares() / static_cast<double>(values));
  header.set_aimed_version(last_aimed_version_);
  header.set_drift(std::isfinite(drift) ? static_cast<float>(drift) : 0);
  *header.mutable_extent() =
      ToProto(Extent{std::sqrt(result.squares()), std::sqrt(result.block_squares())});
  header.set_alignment(static_cast<float>(result.alignment()));
  header.set_bytes(result.bytes());
  header.set_bits(sealing.order.bits());
  header.set_length(static_cast<float>(sealing.length));
  context_.log.debug(
      "sealed {} for version {}: base {}, {:.1f} steps, {} bytes, drift {:.3g}, alignment {:.2f}",
      header.id().sequence(), header.aimed_version(), header.base(), header.steps(), header.bytes(),
      header.drift(), header.alignment());
}

}  // namespace headwater
