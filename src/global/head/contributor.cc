#include "global/head/contributor.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/convert.h"
#include "base/limits.h"
#include "global/leader/closing.h"
#include "global/leader/open_cut.h"
#include "global/leader/reunion.h"
#include "global/leader/update_rule.h"
#include "headwater/reader.h"
#include "numeric/tiles.h"
#include "work/lateness.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// The next delta is sealed about when the last pieces of this one leave, which is this long before
// the last slices arrive.
constexpr double kSealAheadS = 0.6;
constexpr double kDeltasOfSealAhead = 8;
constexpr double kMostBacklogS = 0.3;
// With less, a delta that overlaps the version before it would have no slack.
constexpr std::uint64_t kLeastStalenessToOverlap = 3;
// One more off the beat, where a delta must arrive before its cut.
constexpr std::size_t kMostUnjudged = 2;
constexpr int kMostReported = 8;
constexpr Duration kAdoptAgain = 200ms;
constexpr Duration kDropAgain = 10s;
// How long the others wait for a region's first round.
constexpr Duration kTimeToStart = 5s;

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

Contributor::Contributor(const HeadContext& context, std::uint64_t nonce, RegionalTier& region,
                         StripeOrders& orders, StripeReports& reports, Books books)
    : context_(context),
      nonce_(nonce),
      region_(region),
      orders_(orders),
      reports_(reports),
      started_at_(context.now()),
      books_(std::move(books)) {
  region_.SetBooks(books_);
}

void Contributor::OnAgenda(const proto::Agenda& agenda) {
  agenda_ = agenda;
  seal_at_ = context_.now() + std::chrono::milliseconds(agenda.seal_in_ms());
}

void Contributor::OnChosen(const proto::Manifest& manifest) {
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId id = FromProto(judgement.delta());
    if (unjudged_.empty() || FromProto(unjudged_.front().id()) != id) continue;
    if (unjudged_.front().has_closing_share()) {
      has_rest_ = false;
    } else if (judgement.applied()) {
      has_rest_ = true;
    }
    shares_.OnJudged(unjudged_.front(), judgement);
    unjudged_.pop_front();
    settled_by_[context_.ledger.version().value_or(0)] = id.sequence;
    if (!judgement.applied())
      context_.log.warn("delta {} was {}", id.Text(), VerdictName(VerdictOf(judgement)));
    const VersionNumber version = context_.ledger.version().value_or(0);
    region_.Judged(judgement, version - (judgement.applied() ? 1 : 0));
  }
  if (incarnation_ == 0) AwaitGrant(manifest);
}

// The region's sites learn from the books what became of their work under earlier processes, so it
// gets its grant only with them.
void Contributor::AwaitGrant(const proto::Manifest& manifest) {
  books_.Follow(manifest, context_.self);
  const RegionStanding standing = context_.ledger.standing(context_.self);
  if (standing.nonce != nonce_) return;
  incarnation_ = standing.incarnation;
  region_.SetBooks(std::exchange(books_, {}));
  TellNewest();
  region_.Grant(incarnation_);
  orders_.SetSuccession(
      SuccessionOf(context_.self, context_.ledger, context_.config.max_staleness));
  const std::uint64_t promised = region_.promised();
  if (promised != 0 && promised < incarnation_) start_anew_ = proto::Judgement::STALE;
}

bool Contributor::Advance(bool has_leader, const std::optional<Version>& exact,
                          std::optional<VersionNumber> oldest) {
  const std::pair standing(context_.ledger.standing(context_.self).incarnation, has_leader);
  if (std::exchange(standing_, standing) != standing)
    region_.SetStanding(standing.first, has_leader);
  const std::optional<Version> on_offer = Offer(exact, oldest);
  const auto adoption_is_due = [&] { return AdoptionIsDue(on_offer, on_offer != exact); };
  TellOutlook();
  if (task_) {
    const std::optional<proto::TaskResult> result = reports_.TakeResult();
    if (!result) return task_->adopting || adoption_is_due();
    Finish(*std::exchange(task_, std::nullopt), *result);
  }
  const auto seal_is_due = [&] { return has_leader && (SealIsDue() || RestIsDue()); };
  open_base_ = region_.OpenBase();
  if (!holding_since_ && (adoption_is_due() || seal_is_due())) {
    holding_since_ = context_.now();
    region_.Hold();
  }
  if (!holding_since_) return false;
  if (!region_.held()) return adoption_is_due();

  open_base_ = region_.OpenBase();
  if (adoption_is_due()) Adopt(on_offer.value(), on_offer != exact);
  if (!task_ && seal_is_due()) Seal();
  if (task_) task_->began = *holding_since_;
  if (!task_ || !task_->holds_rounds) {
    holding_since_.reset();
    region_.Release();
  }
  return task_ && task_->adopting;
}

void Contributor::TellNewest() {
  const VersionNumber newest =
      std::max<VersionNumber>(context_.ledger.version().value_or(0), agenda_.chosen_version());
  if (std::exchange(newest_, newest) != newest) region_.SetNewest(newest);
}

void Contributor::TellOutlook() {
  TellNewest();
  orders_.SetOutlook(long_work_.Review(newest_));
}

// The newer of the hub's own version and its sketch, but none before the region's. A sketch goes by
// the newest version up to its own whose digest is known.
std::optional<Version> Contributor::Offer(const std::optional<Version>& exact,
                                          std::optional<VersionNumber> oldest) const {
  if (!oldest) return exact;
  const std::uint64_t first = std::max(oldest->value(), adopted_ ? adopted_->number + 1 : 1UL);
  std::optional<Version> offer = sketched();
  for (std::uint64_t number =
           std::min(reports_.sketched().value_or(0), context_.ledger.tip().attested);
       number >= first; --number) {
    if (const std::optional<Digest> digest = context_.ledger.Attested(number)) {
      offer = {number, *digest};
      break;
    }
  }
  return exact && (!offer || exact->number >= offer->number) ? exact : offer;
}

// Whether work from this version could no longer be applied.
bool Contributor::TooOldNow(VersionNumber base) const {
  const VersionNumber next_version =
      std::max(context_.ledger.version().value_or(0) + 1, agenda_.next_version());
  return TooOld(base, next_version - 1, context_.config.max_staleness);
}

// A hub that is far behind passes over versions on which no work could count, and those that its
// region has outrun. But it drops such work as it goes, so that its sites soon hear that they train
// for nothing. And no site can join before the first.
bool Contributor::AdoptionIsDue(const std::optional<Version>& version, bool from_sketch) const {
  if (!version || context_.now() < adopt_at_) return false;
  const bool is_new = version != adopted_ || start_anew_ || (on_sketch_ && !from_sketch);
  if (!adopted_) return true;
  if (!TooOldNow(version->number)) {
    if (!start_anew_ && long_work_.Outran(version->number)) return false;
    if (is_new) return true;
  }
  return open_base_ && TooOldNow(*open_base_) && context_.now() >= drop_at_;
}

// Drops the open delta if it can no longer be applied, or belongs to a model that is given up.
void Contributor::Adopt(const Version& version, bool from_sketch) {
  const Ledger& ledger = context_.ledger;
  const Result<Progress> progress = ledger.ProgressAt(version.number);
  if (!progress.ok()) {
    adopt_at_ = context_.now() + kAdoptAgain;
    return;
  }
  region_.Void(start_anew_ ? UINT64_MAX : progress->restore.version);
  const RegionalTier::Move move = region_.MoveOnto(*ledger.layout(), version);
  const bool discard = open_base_ && (move == RegionalTier::Move::kAnew || TooOldNow(*open_base_));
  if (discard) drop_at_ = context_.now() + kDropAgain;
  if (discard && incarnation_ == 0) {
    adopt_at_ = context_.now() + kAdoptAgain;
    return;
  }
  while (!settled_by_.empty() && settled_by_.begin()->first <= version.number) {
    settled_sequence_ = std::max(settled_sequence_, settled_by_.begin()->second);
    settled_by_.erase(settled_by_.begin());
  }
  if (!adopted_ && version.number == 0) working_until_ = context_.now() + kTimeToStart;
  adopted_ = version;
  on_sketch_ = from_sketch;
  if (move == RegionalTier::Move::kAnew) {
    // The new model holds none of the old one's work, sent or held back.
    if (!unjudged_.empty()) settled_sequence_ = unjudged_.back().id().sequence();
    shares_ = {};
    has_rest_ = false;
  }

  // What the codec left of an idle region's last delta gets too old as well.
  const bool drop_rest = !open_base_ && sealed_at_ &&
                         TooOld(*sealed_at_, version.number, context_.config.max_staleness);
  if (drop_rest) sealed_at_.reset();
  if (discard || drop_rest) rest_is_large_ = false;

  // Rounds go on while R moves by one version. Work that began before a longer move could be too
  // old at once. And a round must not publish a value of which only a part has moved.
  task_ = {.closed = discard ? std::optional(region_.Close(std::nullopt)) : std::nullopt,
           .adopting = version,
           .progress = *progress,
           .cause = std::exchange(start_anew_, std::nullopt).value_or(proto::Judgement::STALE),
           .holds_rounds = discard || drop_rest || move == RegionalTier::Move::kAnew || !shown_ ||
                           version.number != *shown_ + 1 || PassesCutAValue(*ledger.layout())};
  long_work_.OnAdopt(version.number, settled_sequence_);
  TellOutlook();
  proto::Task task;
  task.mutable_adopt()->set_settled_sequence(settled_sequence_);
  if (from_sketch) task.mutable_adopt()->set_sketched(version.number);
  task.mutable_adopt()->set_discard(discard || drop_rest);
  task.mutable_adopt()->set_anew(move == RegionalTier::Move::kAnew);
  task.mutable_adopt()->set_passing(discard && move == RegionalTier::Move::kOn &&
                                    TooOldNow(version.number));
  orders_.SetTask(std::move(task));
}

// A site may wait for the verdict on its rounding. For a rest alone, a link that can't keep up with
// the versions has no room.
bool Contributor::owes_rest() const {
  if (shares_.has_work() && region_.HasRounding()) return true;
  return has_rest_ && (rest_is_large_ || shares_.in_arrears()) && !on_sketch_ &&
         !agenda_.left_behind();
}

bool Contributor::owes_closing() const {
  return has_rest_ || owes_rest() || open_base_ || !unjudged_.empty();
}

bool Contributor::unclosed() const { return owes_closing() || AwaitsClosing(context_.ledger); }

// A closing delta. A region that stops before the others seals it at once, before it grows old.
bool Contributor::RestIsDue() const {
  const std::optional<VersionNumber> version = context_.ledger.version();
  if (open_base_ || !unjudged_.empty() || !adopted_ || agenda_.next_version() <= version) {
    return false;
  }
  if (agenda_.closing() == proto::Agenda::NOT_DUE) {
    return owes_rest() && (intake_ == Intake::kNone || region_.at_rest() ||
                           (region_.HasRounding() && context_.now() >= seal_at_));
  }
  // The rest doesn't depend on the versions that a stopping hub still lacks.
  const std::uint64_t may_lack = intake_ == Intake::kNone ? kLittleBehind : 0;
  return agenda_.closing() == proto::Agenda::NOW && owes_closing() &&
         adopted_->number + may_lack >= version;
}

bool Contributor::SealIsDue() const {
  const VersionNumber version = agenda_.next_version();
  const std::uint64_t max_staleness = context_.config.max_staleness;
  if (incarnation_ == 0 || version == 0 || !adopted_ || start_anew_ || !open_base_ ||
      context_.now() < seal_at_ || TooOld(*open_base_, version - 1, max_staleness)) {
    return false;
  }
  // A delta that waits for a cut makes the next one longer. It never builds a queue.
  std::size_t in_flight = 0;
  for (const proto::DeltaHeader& delta : unjudged_) {
    if (delta.withdrawn()) continue;
    if (++in_flight >= kMostUnjudged + (agenda_.off_beat() ? 1 : 0) ||
        CutHolding(agenda_, FromProto(delta.id())) == nullptr) {
      return false;
    }
  }
  // The agenda is out of date, and a newer one is on its way.
  if (version <= context_.ledger.version()) return false;
  if (adopted_->number + 1 >= version || agenda_.off_beat()) return true;
  // A hub that has missed a cut may be too slow ever to meet the moment below.
  if (last_aimed_version_ + 1 < version) return true;
  if (adopted_->number + 2 < version || max_staleness < kLeastStalenessToOverlap) return false;

  // The version before is still on the links. Seal just in time to keep them busy.
  if (reports_.backlog_s() > kMostBacklogS + sealing_s_) return false;
  const std::optional<double> remaining_s = reports_.RemainingS(version - 1);
  return remaining_s ? *remaining_s <= SealAheadS(agenda_) + sealing_s_
                     : version - 1 <= agenda_.chosen_version();
}

// What the codec leaves of an old delta goes out with the next, whose discount may be far milder.
// Only on a sketch, or on a link that is too thin, will the next one be about as old.
double Contributor::DiscountOfRest(VersionNumber base) const {
  const VersionNumber version = agenda_.next_version();
  const auto discount = [this](VersionNumber from, VersionNumber parent) {
    return Discount(AgeOf(from, parent), context_.config.max_staleness);
  };
  const bool stays_old = on_sketch_ || agenda_.left_behind();
  return discount(base, version - 1) / (stays_old ? discount(adopted_.value().number, version) : 1);
}

void Contributor::Seal() {
  HW_CHECK(!task_ && adopted_);
  sealed_at_ = adopted_->number;
  const VersionNumber parent = agenda_.next_version() - 1;
  // What the codec leaves of an outage's work would be as large as many versions.
  const bool in_full =
      open_base_ ? long_work_.OpenIsAnOutage(parent) : agenda_.closing() == proto::Agenda::NOW;
  // So that a stop takes no further version, its last delta leaves no rest.
  const bool is_last =
      !open_base_ || (intake_ == Intake::kNone && region_.at_rest() && !agenda_.left_behind());
  const double usual_bits = is_last ? BitsOfLast(agenda_.bits()) : agenda_.bits();
  const double bits = in_full ? std::max(usual_bits, kClosingBits) : usual_bits;
  rest_is_large_ = !is_last && bits < kResidualBits;
  const ClosedDelta work = region_.Close(Codec{.bits = bits, .least_error = agenda_.least_error()});
  const LongWork::Work sealed = long_work_.OnSeal(work);
  const double of_rest =
      std::min(DiscountOfRest(work.base), long_work_.Of(sealed, parent).discount);
  const double discount = Discount(AgeOf(work.base, parent), context_.config.max_staleness);
  proto::Task task;
  proto::Task::Seal& seal = *task.mutable_seal();
  shares_.Describe(/*closing=*/!open_base_, seal);
  task_ = {.closed = work,
           .holds_rounds = of_rest < 1 || seal.has_closing(),
           .aimed_version = agenda_.next_version(),
           .bits = bits,
           .length = sealed.length,
           .closing_share = open_base_ ? std::nullopt : shares_.ClosingShare(discount)};
  *seal.mutable_delta() = ToProto(DeltaId{context_.self, incarnation_, work.sequence});
  seal.set_base(work.base);
  seal.set_aimed_version(agenda_.next_version());
  seal.set_bits(bits);
  if (of_rest < 1) seal.set_discount_of_rest(static_cast<float>(of_rest));
  seal.set_least_error(agenda_.least_error());
  orders_.SetTask(std::move(task));
}

void Contributor::Finish(const Task& task, const proto::TaskResult& result) {
  const std::shared_ptr<const Layout> layout = context_.ledger.layout();
  if (holding_since_) holding_since_ = context_.now();
  if (const std::optional<Version>& version = task.adopting) {
    region_.Adopted(layout, *version, task.progress);
    shown_ = version->number;
    if (!task.closed) return;
    context_.log.warn("dropped its work from version {}, and goes on from {}", task.closed->base,
                      version->number);
    return Withdraw(*task.closed, task.cause);
  }
  if (result.diverged()) {
    divergence_ = {divergence_.deltas + 1, task.closed.value().base};
    context_.log.error(
        "training has diverged: its work from version {} could take a weight past {:g}, so it is "
        "refused",
        divergence_.last_base, kLargestWeight);
    start_anew_ = proto::Judgement::DIVERGED;
    return Withdraw(*task.closed, *start_anew_);
  }
  sealing_s_ = ToSeconds(context_.now() - task.began);
  const auto values = static_cast<double>(std::max<std::uint64_t>(layout->parameter_values(), 1));
  const double drift = std::sqrt(result.squares() / values);
  proto::DeltaHeader& header = Announce(task.closed.value());
  header.set_aimed_version(task.aimed_version);
  last_aimed_version_ = task.aimed_version;
  header.set_drift(std::isfinite(drift) ? static_cast<float>(drift) : 0);
  header.set_alignment(static_cast<float>(result.alignment()));
  header.set_bytes(result.bytes());
  header.set_bits(task.bits);
  header.set_length(static_cast<float>(task.length));
  if (task.closing_share) header.set_closing_share(*task.closing_share);
  context_.log.debug(
      "sealed {} for version {}: base {}, {:.1f} steps, {} bytes, drift {:.3g}, alignment {:.2f}",
      header.id().sequence(), task.aimed_version, header.base(), header.steps(), header.bytes(),
      header.drift(), header.alignment());
}

void Contributor::Withdraw(const ClosedDelta& work, proto::Judgement::Cause cause) {
  proto::DeltaHeader& header = Announce(work);
  header.set_withdrawn(true);
  header.set_cause(cause);
}

void Contributor::OnStranger() {
  if (!adopted_) start_anew_ = proto::Judgement::STALE;
}

proto::DeltaHeader& Contributor::Announce(const ClosedDelta& work) {
  // The ledger judges a region's deltas in order, so a gap would hold up all after it.
  HW_CHECK(incarnation_ != 0 &&
           (unjudged_.empty() || unjudged_.back().id().sequence() + 1 == work.sequence));
  proto::DeltaHeader& header = unjudged_.emplace_back();
  *header.mutable_id() = ToProto(DeltaId{context_.self, incarnation_, work.sequence});
  header.set_base(work.base);
  header.set_tokens(work.tokens);
  header.set_seconds(static_cast<float>(work.seconds));
  header.set_steps(static_cast<float>(work.steps));
  header.set_made_up_steps(static_cast<float>(work.made_up_steps));
  header.set_step_seconds(static_cast<float>(work.stride.step_s));
  header.set_batch(static_cast<float>(work.stride.batch));
  header.set_noise(static_cast<float>(work.stride.noise));
  header.set_weights(static_cast<float>(work.weights));
  *header.mutable_tally() = work.tally;
  for (const auto& [trained_from, age] : work.rebased) {
    proto::DeltaHeader::Rebased& rebased = *header.add_rebased();
    rebased.set_trained_from(trained_from);
    rebased.set_age(age);
  }
  open_base_.reset();
  if (work.steps == 0) return header;
  // Its next round is due well within this time, unless its sites are gone.
  const double round_s = work.seconds / std::max(1.0, work.steps) * context_.config.round_steps;
  working_until_ = context_.now() + FromSeconds(1 + 2 * round_s);
  return header;
}

void Contributor::SetIntake(Intake intake) {
  intake_ = intake;
  region_.SetIntake(intake);
}

bool Contributor::more_to_seal() const {
  return intake_ == Intake::kAll || !region_.at_rest() || region_.OpenBase() ||
         (task_ && task_->closed) || owes_rest();
}

void Contributor::Describe(proto::Report& report) const {
  if (incarnation_ == 0) {
    report.set_wants_incarnation(context_.ledger.standing(context_.self).incarnation + 1);
  }
  const bool fresh = open_base_ && !TooOld(*open_base_, std::max(agenda_.next_version(), 1UL) - 1,
                                           context_.config.max_staleness);
  if (fresh) report.set_open_base(*open_base_);
  report.set_uptime_s(static_cast<float>(ToSeconds(context_.now() - started_at_)));
  report.set_resting(intake_ != Intake::kAll);
  report.set_working(report.resting() ? more_to_seal() : fresh || context_.now() < working_until_);
  // The region may have folded an update since its open base was read.
  report.set_idle(region_.at_rest() && (open_base_ || !region_.OpenBase()));
  report.set_has_sites(region_.has_sites());
  report.set_unclosed(owes_closing());
  for (const proto::DeltaHeader& delta : unjudged_) {
    if (report.deltas_size() < kMostReported) *report.add_deltas() = delta;
  }
}

bool Contributor::superseded() const {
  return incarnation_ != 0 && context_.ledger.standing(context_.self).incarnation != incarnation_;
}

}  // namespace headwater
