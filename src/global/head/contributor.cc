#include "global/head/contributor.h"

#include <algorithm>

#include "base/convert.h"
#include "global/leader/closing.h"
#include "headwater/reader.h"
#include "ledger/drains.h"
#include "ledger/orders.h"
#include "net/revocations.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr int kMostReported = 8;
constexpr std::uint64_t kMostVersionsToCompare = 2;
// How long the others wait for a region's first round.
constexpr Duration kTimeToStart = 5s;

}  // namespace

Contributor::Contributor(const HeadContext& context, std::uint64_t nonce, RegionalTier& region,
                         StripeOrders& orders, StripeReports& reports)
    : context_(context),
      nonce_(nonce),
      region_(region),
      orders_(orders),
      reports_(reports),
      started_at_(context.now()) {
  run_.books = std::make_shared<Books>(context.ledger.books(context.self));
  run_.quarantines = std::make_shared<Quarantines>(context.ledger.quarantines());
  region_.SetRun(told_ = run_);
}

void Contributor::OnAgenda(const proto::Agenda& agenda) {
  situation_.agenda = agenda;
  run_.recalls = agenda.recalls().empty() ? nullptr
                                          : std::make_shared<std::vector<proto::DataRecall>>(
                                                agenda.recalls().begin(), agenda.recalls().end());
  situation_.seal_at = context_.now() + std::chrono::milliseconds(agenda.seal_in_ms());
}

void Contributor::OnChosen(const proto::Manifest& manifest) {
  // A site forgets its samples when it hears their verdict, so the region must know that they are
  // done.
  if (incarnation() != 0) TellRegion();
  const VersionNumber version = context_.ledger.version().value_or(0);
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const std::optional<proto::DeltaHeader> delta = outbox_.Judge(judgement, version);
    if (!delta) continue;
    if (!judgement.applied()) {
      context_.log.warn("delta {} was {}", FromProto(delta->id()).Text(),
                        VerdictName(VerdictOf(judgement)));
    }
    // No version may come for long, and until then sites would train on from that work.
    if (judgement.cause() == proto::Judgement::FROZEN && !delta->withdrawn())
      adopter_.StartAnew(proto::Judgement::FROZEN);
    region_.Judged(judgement, version - (judgement.applied() ? 1 : 0));
  }
  if (incarnation() == 0) AwaitGrant();
}

// The region's sites learn from the books what became of their work under earlier processes, so it
// gets its grant only with them.
void Contributor::AwaitGrant() {
  const RegionStanding standing = context_.ledger.standing(context_.self);
  if (standing.nonce != nonce_) return;
  situation_.incarnation = standing.incarnation;
  run_.books = std::make_shared<Books>(context_.ledger.books(context_.self));
  TellRegion();
  region_.Grant(incarnation());
  const std::uint64_t promised = region_.view().promised;
  if (promised != 0 && promised < incarnation()) adopter_.StartAnew(proto::Judgement::STALE);
  if (!region_.view().misjudged) return;
  context_.log.warn("before it had the ledger, it took work of a quarantined site");
  adopter_.StartAnew(proto::Judgement::STALE);
}

bool Contributor::Advance(bool has_leader, const std::optional<Version>& exact,
                          std::optional<VersionNumber> oldest) {
  run_.has_leader = has_leader;
  const std::optional<Candidate> candidate = adopter_.Choose(exact, oldest);
  const auto adoption_is_due = [&] { return adopter_.IsDue(candidate); };
  const auto seal_is_due = [&] { return has_leader && sealer_.IsDue(); };
  TellOutlook();
  if (adoption_ || sealing_) {
    const std::optional<proto::TaskResult> result = reports_.TakeResult();
    if (!result) return adoption_ || adoption_is_due();
    if (holding_since_) holding_since_ = context_.now();
    if (adoption_) FinishAdoption(*std::exchange(adoption_, std::nullopt), *result);
    if (sealing_) FinishSeal(*std::exchange(sealing_, std::nullopt), *result);
  }
  DropRevokedWork();
  situation_.open_base = region_.view().open_base;
  if (!holding_since_ && (adoption_is_due() || seal_is_due())) {
    holding_since_ = context_.now();
    region_.Hold();
  }
  if (!holding_since_) return false;
  const RegionView region = region_.view();
  if (!region.held) return adoption_is_due() && !region.resuming;

  situation_.open_base = region.open_base;
  if (adoption_is_due()) BeginAdoption(candidate.value());
  if (!adoption_ && seal_is_due()) BeginSeal();
  if (!(adoption_ && adoption_->holds_rounds) && !(sealing_ && sealing_->order.has_gain())) {
    holding_since_.reset();
    region_.Release();
  }
  return adoption_.has_value();
}

void Contributor::TellRegion() {
  const Ledger& ledger = context_.ledger;
  if (ledger.version() &&
      (!run_.constants || run_.constants->size() != ledger.constants().size())) {
    run_.constants = std::make_shared<std::vector<TensorSpec>>(ledger.constants());
  }
  if (run_.quarantines->changed_at() != ledger.quarantines().changed_at()) {
    run_.quarantines = std::make_shared<Quarantines>(ledger.quarantines());
  }
  if (ledger.recipe().changed_at() != (run_.recipe ? run_.recipe->changed_at() : 0))
    run_.recipe = std::make_shared<proto::Recipe>(ledger.recipe());
  run_.incarnation = ledger.standing(context_.self).incarnation;
  run_.newest =
      std::max<VersionNumber>(ledger.version().value_or(0), situation_.agenda.chosen_version());
  run_.period_s = situation_.agenda.period_s();
  run_.missed_outage = long_work_.missed_outage();
  run_.intake = situation_.intake;
  run_.frozen = IsFrozen(ledger.drains(), context_.self);
  if (!run_.positions || run_.positions->index() != ledger.size())
    run_.positions = std::make_shared<data::Positions>(ledger.positions());
  run_.progress = {ledger.version().value_or(0), ledger.progress()};
  if (run_ != told_) region_.SetRun(told_ = run_);
}

void Contributor::TellOutlook() {
  TellRegion();
  orders_.SetOutlook(long_work_.Review(run_.newest));
}

void Contributor::BeginAdoption(const Candidate& candidate) {
  const VersionNumber version = candidate.version.number;
  const bool is_first = !adopter_.adopted();
  adoption_ = adopter_.Begin(candidate);
  if (!adoption_) return;
  if (is_first && version == 0) working_until_ = context_.now() + kTimeToStart;
  const auto [settled_sequence, kept] = outbox_.Settle(version, adoption_->anew);
  long_work_.OnAdopt(version, settled_sequence);
  TellOutlook();
  proto::Task task;
  proto::Task::Adopt& order = *task.mutable_adopt();
  order.set_settled_sequence(settled_sequence);
  order.set_kept(kept);
  if (candidate.is_sketch) order.set_sketched(version);
  order.set_discard(adoption_->dropped.has_value());
  order.set_anew(adoption_->anew);
  order.set_passing(adoption_->passing);
  orders_.SetTask(std::move(task));
}

void Contributor::FinishAdoption(const Adoption& adoption, const proto::TaskResult& result) {
  adopter_.Finish(adoption);
  // A hub that catches up passes versions which say nothing of what its sites do now.
  if (const VersionNumber version = adoption.target.version.number;
      version + kMostVersionsToCompare >= run_.newest) {
    run_.foreign_work = std::make_shared<ForeignWork>(other_regions_.In(version, result.patches()));
    TellRegion();
  }
  if (!adoption.dropped) return;
  if (adoption.dropped->steps > 0) {
    context_.log.warn("dropped its work from version {}, and goes on from {}",
                      adoption.dropped->base, adoption.target.version.number);
  }
  Withdraw(*adoption.dropped, adoption.cause);
}

void Contributor::SetRevocations(const std::shared_ptr<const Revocations>& revocations,
                                 std::uint64_t recorded) {
  recorded_revocations_ = recorded;
  if (std::exchange(run_.revocations, revocations) != revocations) TellRegion();
}

// Nothing can take one site's work out of a delta, or out of the model that the others have trained
// from since.
void Contributor::DropRevokedWork() {
  if (incarnation() == 0 || !run_.revocations || run_.revocations->size() == 0) return;
  const RegionView region = region_.view();
  const std::set<std::uint64_t>& revoked = region.revoked.certain;
  if (revoked.empty()) return;
  const bool is_open = region.open_base && *revoked.rbegin() > outbox_.newest_sequence();
  if (outbox_.WithdrawFrom(revoked, proto::Judgement::REVOKED) || is_open)
    adopter_.StartAnew(proto::Judgement::REVOKED);
}

void Contributor::BeginSeal() {
  sealing_ = sealer_.Begin(holding_since_.value());
  proto::Task task;
  *task.mutable_seal() = sealing_->order;
  orders_.SetTask(std::move(task));
}

void Contributor::FinishSeal(const Sealing& sealing, const proto::TaskResult& result) {
  other_regions_.OnSealed({context_.self, incarnation(), sealing.work.sequence}, result.patches());
  if (!result.diverged()) return sealer_.Finish(sealing, result, Announce(sealing.work));
  divergence_ = {divergence_.deltas + 1, sealing.work.base};
  context_.log.error(
      "training has diverged: its work from version {} could take a weight past {:g}, so it is "
      "refused",
      divergence_.last_base, kLargestWeight);
  adopter_.StartAnew(proto::Judgement::DIVERGED);
  Withdraw(sealing.work, proto::Judgement::DIVERGED);
}

void Contributor::Withdraw(const ClosedDelta& work, proto::Judgement::Cause cause) {
  proto::DeltaHeader& header = Announce(work);
  header.set_withdrawn(true);
  header.set_cause(cause);
}

void Contributor::OnStranger() {
  if (!adopter_.adopted()) adopter_.StartAnew(proto::Judgement::STALE);
}

proto::DeltaHeader& Contributor::Announce(const ClosedDelta& work) {
  situation_.open_base.reset();
  if (work.steps != 0) {
    // Its next round is due well within this time, unless its sites are gone.
    const double round_s = work.seconds / std::max(1.0, work.steps) * context_.config.round_steps;
    working_until_ = context_.now() + FromSeconds(1 + 2 * round_s);
  }
  return outbox_.Add({context_.self, incarnation(), work.sequence}, work);
}

bool Contributor::unclosed() const {
  return situation_.open_base || !outbox_.empty() || AwaitsClosing(context_.ledger) ||
         (wants_closed_ && wants_closed_ == context_.ledger.version());
}

void Contributor::AskToClose() {
  if (intake() == Intake::kLeavingSites && InheritsMomentum(context_.ledger))
    wants_closed_ = context_.ledger.version();
}

void Contributor::SetIntake(Intake intake) {
  wants_closed_.reset();
  situation_.intake = intake;
  TellRegion();
}

bool Contributor::more_to_seal() const {
  if (situation_.intake == Intake::kAll) return true;
  const RegionView region = region_.view();
  return !region.at_rest || region.open_base || region.owes_refusals || sealing_ ||
         (adoption_ && adoption_->dropped);
}

void Contributor::Describe(proto::Report& report) const {
  if (incarnation() == 0) {
    report.set_wants_incarnation(context_.ledger.standing(context_.self).incarnation + 1);
  }
  const std::optional<VersionNumber>& open_base = situation_.open_base;
  const bool fresh = open_base && !adopter_.TooOldNow(*open_base);
  if (fresh) report.set_open_base(*open_base);
  report.set_uptime_s(static_cast<float>(ToSeconds(context_.now() - started_at_)));
  report.set_resting(situation_.intake != Intake::kAll);
  if (wants_closed_) report.set_wants_closed(*wants_closed_);
  report.set_working(report.resting() ? more_to_seal() : fresh || context_.now() < working_until_);
  // The region may have folded an update since its open base was read.
  const RegionView region = region_.view();
  report.set_idle(region.at_rest && (open_base || !region.open_base));
  report.set_awaited(region.awaited);
  report.set_has_sites(region.has_sites && !region.all_quarantined);
  if (region.quarantines) {
    for (const proto::Quarantine& entry : region.quarantines->entries())
      (*report.add_orders() = QuarantineOrder(entry)).set_seen(region.quarantines->changed_at());
  }
  if (region.recipe) *report.mutable_recipe() = *region.recipe;
  if (region.demand) *report.mutable_demand() = *region.demand;
  for (const proto::DeltaHeader& delta : outbox_.unjudged()) {
    if (report.deltas_size() == kMostReported) break;
    proto::DeltaHeader& header = *report.add_deltas() = delta;
    if (!region.revoked.suspected.contains(delta.id().sequence()))
      header.set_cleared_of(recorded_revocations_);
  }
}

// A grant to no process only closes a region that was removed.
bool Contributor::superseded() const {
  const RegionStanding standing = context_.ledger.standing(context_.self);
  return incarnation() != 0 && standing.incarnation != incarnation() && standing.nonce != 0;
}

}  // namespace headwater
