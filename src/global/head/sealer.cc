#include "global/head/sealer.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "global/leader/closing.h"
#include "global/leader/open_cut.h"
#include "global/leader/reunion.h"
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

// A region's last delta. The others wait for it, so it has at most four times the usual bits.
double BitsOfLast(double usual_bits) {
  return std::max(usual_bits, std::min(kResidualBits, 4 * usual_bits));
}

}  // namespace

void Sealer::OnJudged(const proto::DeltaHeader& delta, const proto::Judgement& judgement) {
  if (delta.has_closing_share()) {
    has_rest_ = false;
  } else if (judgement.applied()) {
    has_rest_ = true;
  }
  shares_.OnJudged(delta, judgement);
}

bool Sealer::OnAdopt(const Adoption& adoption) {
  if (adoption.anew) {
    shares_ = {};
    has_rest_ = false;
  }
  // What the codec left of an idle region's last delta gets too old as well.
  const bool drops_rest =
      !situation_.open_base && sealed_at_ &&
      TooOld(*sealed_at_, adoption.target.version.number, context_.config.max_staleness);
  if (drops_rest) sealed_at_.reset();
  if (adoption.dropped || drops_rest) rest_is_large_ = false;
  return drops_rest;
}

// A site may wait for the verdict on its rounding. For a rest alone, a link that can't keep up with
// the versions has no room.
bool Sealer::owes_rest() const {
  if (shares_.has_work() && region_.view().has_rounding) return true;
  return has_rest_ && (rest_is_large_ || shares_.in_arrears()) && !adopter_.on_sketch() &&
         !situation_.agenda.left_behind();
}

bool Sealer::owes_closing() const {
  return has_rest_ || owes_rest() || situation_.open_base || !outbox_.empty();
}

// A closing delta. A region that stops before the others seals it at once, before it grows old.
bool Sealer::RestIsDue() const {
  const proto::Agenda& agenda = situation_.agenda;
  const std::optional<Version>& adopted = adopter_.adopted();
  const std::optional<VersionNumber> version = context_.ledger.version();
  if (situation_.open_base || !outbox_.empty() || !adopted || agenda.next_version() <= version) {
    return false;
  }
  if (agenda.closing() == proto::Agenda::NOT_DUE) {
    return owes_rest() && (situation_.intake == Intake::kNone || region_.view().at_rest ||
                           (region_.view().has_rounding && context_.now() >= situation_.seal_at));
  }
  // The rest doesn't depend on the versions that a stopping hub still lacks.
  const std::uint64_t may_lack = situation_.intake == Intake::kNone ? kLittleBehind : 0;
  return agenda.closing() == proto::Agenda::NOW && owes_closing() &&
         adopted->number + may_lack >= version;
}

bool Sealer::WorkIsDue() const {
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
  std::size_t in_flight = 0;
  for (const proto::DeltaHeader& delta : outbox_.unjudged()) {
    if (delta.withdrawn()) continue;
    if (++in_flight >= kMostUnjudged + (agenda.off_beat() ? 1 : 0) ||
        CutHolding(agenda, FromProto(delta.id())) == nullptr) {
      return false;
    }
  }
  // The agenda is out of date, and a newer one is on its way.
  if (version <= context_.ledger.version()) return false;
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

// What the codec leaves of an old delta goes out with the next, whose discount may be far milder.
// Only on a sketch, or on a link that is too thin, will the next one be about as old.
double Sealer::DiscountOfRest(VersionNumber base) const {
  const VersionNumber version = situation_.agenda.next_version();
  const auto discount = [this](VersionNumber from, VersionNumber parent) {
    return Discount(AgeOf(from, parent), context_.config.max_staleness);
  };
  const bool stays_old = adopter_.on_sketch() || situation_.agenda.left_behind();
  return discount(base, version - 1) /
         (stays_old ? discount(adopter_.adopted().value().number, version) : 1);
}

Sealing Sealer::Begin(Instant held_since) {
  const proto::Agenda& agenda = situation_.agenda;
  sealed_at_ = adopter_.adopted().value().number;
  const VersionNumber parent = agenda.next_version() - 1;
  // What the codec leaves of an outage's work would be as large as many versions.
  const bool in_full = situation_.open_base ? long_work_.OpenIsAnOutage(parent)
                                            : agenda.closing() == proto::Agenda::NOW;
  // So that a stop takes no further version, its last delta leaves no rest.
  const bool is_last = !situation_.open_base || (situation_.intake == Intake::kNone &&
                                                 region_.view().at_rest && !agenda.left_behind());
  const double usual_bits = is_last ? BitsOfLast(agenda.bits()) : agenda.bits();
  const double bits = in_full ? std::max(usual_bits, kClosingBits) : usual_bits;
  rest_is_large_ = !is_last && bits < kResidualBits;
  const ClosedDelta work = region_.Close(Codec{.bits = bits, .least_error = agenda.least_error()});
  const ReportedWork sealed = long_work_.OnSeal(work);
  const Appraisal appraisal = long_work_.Of(sealed, parent);
  const double of_rest =
      std::min(DiscountOfRest(work.base), appraisal.missed_outage ? appraisal.discount : 1);
  const double discount = Discount(AgeOf(work.base, parent), context_.config.max_staleness);
  proto::Task::Seal order;
  shares_.Describe(/*closing=*/!situation_.open_base, order);
  *order.mutable_delta() = ToProto(DeltaId{context_.self, situation_.incarnation, work.sequence});
  order.set_base(work.base);
  order.set_aimed_version(agenda.next_version());
  order.set_bits(bits);
  if (of_rest < 1) order.set_discount_of_rest(static_cast<float>(of_rest));
  order.set_least_error(agenda.least_error());
  return {.work = work,
          .order = order,
          .began = held_since,
          .length = sealed.length,
          .closing_share = situation_.open_base ? std::nullopt : shares_.ClosingShare(discount),
          .holds_rounds = of_rest < 1 || order.has_closing()};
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
  header.set_alignment(static_cast<float>(result.alignment()));
  header.set_bytes(result.bytes());
  header.set_bits(sealing.order.bits());
  header.set_length(static_cast<float>(sealing.length));
  if (sealing.closing_share) header.set_closing_share(*sealing.closing_share);
  context_.log.debug(
      "sealed {} for version {}: base {}, {:.1f} steps, {} bytes, drift {:.3g}, alignment {:.2f}",
      header.id().sequence(), header.aimed_version(), header.base(), header.steps(), header.bytes(),
      header.drift(), header.alignment());
}

}  // namespace headwater
