#include "hub/contributor.h"

#include <algorithm>

#include "base/convert.h"
#include "global/open_cut.h"
#include "global/update_rule.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// The next delta is sealed about when the last pieces of this one leave, which is this long before
// the last slices arrive.
constexpr double kSealAheadS = 0.6;
constexpr double kMostBacklogS = 0.3;
// With less, a delta that overlaps the version before it would have no slack.
constexpr std::uint64_t kLeastStalenessToOverlap = 3;
constexpr std::size_t kMostUnjudged = 2;
constexpr int kMostReported = 8;
constexpr Duration kWatchEvery = 20ms;
constexpr Duration kPreviewEvery = 100ms;
constexpr Duration kAdoptAgain = 200ms;
// How long the others wait for a region's first round.
constexpr Duration kTimeToStart = 5s;

}  // namespace

Contributor::Contributor(const Context& context, std::uint64_t nonce, RegionalTier& region,
                         const Applier& applier, Combiner& combiner)
    : context_(context),
      nonce_(nonce),
      region_(region),
      applier_(applier),
      combiner_(combiner),
      maker_(context.config, applier.model(), region),
      scatter_(context, combiner) {}

void Contributor::OnAgenda(const proto::Agenda& agenda) {
  agenda_ = agenda;
  preview_due_ = may_preview_;
  seal_at_ = context_.now() + std::chrono::milliseconds(agenda.seal_in_ms());
  scatter_.Follow(agenda_);
}

void Contributor::OnChosen(const proto::Manifest& manifest) {
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId id = FromProto(judgement.delta());
    if (unjudged_.empty() || FromProto(unjudged_.front().id()) != id) continue;
    unjudged_.pop_front();
    scatter_.Remove(id);
    settled_by_[context_.ledger.version().value_or(0)] = id.sequence;
    const Verdict verdict = judgement.applied() ? Verdict::kApplied : Verdict::kRefusedStale;
    if (!judgement.applied()) context_.log.warn("delta {} was refused as stale", id.Text());
    context_.workers.Run(Queue::kModel,
                         [this, id, verdict] { region_.Judged(id.sequence, verdict); });
  }
  for (const proto::Grant& grant : manifest.grants()) {
    if (grant.region() != context_.self || grant.nonce() != nonce_ || incarnation_ != 0) continue;
    incarnation_ = grant.incarnation();
    context_.workers.Run(Queue::kModel, [this, granted = incarnation_] { region_.Grant(granted); });
  }
  scatter_.Follow(agenda_);
}

void Contributor::Adopt() {
  const Ledger& ledger = context_.ledger;
  const std::optional<Version>& version = applier_.applied();
  if (!version || version == adopted_ || context_.now() < adopt_at_) return;
  const std::uint64_t newest = ledger.version().value_or(0);
  if (TooStale(version->number, newest, context_.config.max_staleness)) return;
  while (!settled_by_.empty() && settled_by_.begin()->first <= version->number) {
    settled_sequence_ = settled_by_.begin()->second;
    settled_by_.erase(settled_by_.begin());
  }
  if (!adopted_ && version->number == 0) working_until_ = context_.now() + kTimeToStart;
  const proto::Manifest manifest = ledger.at(ledger.IndexOf(version->number));
  const DeltaMaker::Adoption adoption{
      .version = *version,
      .progress = ledger.ProgressAt(version->number),
      .step = FromProto(manifest.payload().name()),
      .rule = manifest.rule(),
      .settled_sequence = settled_sequence_,
      .next_parent = std::max(newest + 1, agenda_.next_version()) - 1,
      .granted = incarnation_ != 0};
  adopted_ = version;
  context_.workers.Run(
      Queue::kModel, [this, adoption] { return maker_.Adopt(adoption); },
      [this, number = version->number](const DeltaMaker::Adopted& adopted) {
        if (!adopted.done && adopted_ && adopted_->number == number) {
          adopted_.reset();
          adopt_at_ = context_.now() + kAdoptAgain;
        }
        may_preview_ = may_preview_ || adopted.done;
        if (!adopted.withdrawn) return;
        context_.log.warn("rebased from version {} onto {}", adopted.withdrawn->base, number);
        Announce(*adopted.withdrawn).set_withdrawn(true);
      });
}

void Contributor::Advance(bool has_leader) {
  WatchRegion();
  Preview();
  if (has_leader && SealIsDue()) Seal();
}

void Contributor::WatchRegion() {
  if (watching_ || !adopted_ || context_.now() < watch_at_) return;
  watching_ = true;
  watch_at_ = context_.now() + kWatchEvery;
  context_.workers.Run(
      Queue::kModel, [this] { return region_.OpenBase(); },
      [this](const std::optional<std::uint64_t>& base) {
        watching_ = false;
        if (std::exchange(open_base_, base) != base) context_.wake();
      });
}

void Contributor::OnSlice(ArrivedSlice slice) {
  if (!may_preview_) return;
  arrived_.push_back(std::move(slice));
  preview_due_ = true;
}

void Contributor::Preview() {
  if (!preview_due_ || context_.now() < preview_at_) return;
  preview_due_ = false;
  preview_at_ = context_.now() + kPreviewEvery;
  std::vector<ComingStep> coming;
  for (const proto::Cut& cut : agenda_.cuts()) {
    ComingStep& step = coming.emplace_back(
        ComingStep{StepName(agenda_.ballot(), cut.serial()), cut.version(), cut.rule()});
    for (const proto::DeltaId& delta : cut.deltas()) {
      if (delta.region() == context_.self && delta.incarnation() == incarnation_) {
        step.own_sequence = delta.sequence();
      }
    }
  }
  context_.workers.Run(
      Queue::kModel,
      [this, coming = std::move(coming), chosen = agenda_.chosen_version(),
       slices = std::exchange(arrived_, {})] { maker_.Preview(coming, chosen, slices); });
}

bool Contributor::SealIsDue() const {
  const std::uint64_t version = agenda_.next_version();
  const std::uint64_t max_staleness = context_.config.max_staleness;
  if (sealing_ || incarnation_ == 0 || version == 0 || !adopted_ || !open_base_ ||
      context_.now() < seal_at_ || TooStale(*open_base_, version - 1, max_staleness)) {
    return false;
  }
  // A delta that waits for a cut makes the next one longer. It never builds a queue.
  std::size_t in_flight = 0;
  for (const proto::DeltaHeader& delta : unjudged_) {
    if (delta.withdrawn()) continue;
    if (++in_flight == kMostUnjudged || CutHolding(agenda_, FromProto(delta.id())) == nullptr) {
      return false;
    }
  }
  // The agenda is out of date, and a newer one is on its way.
  if (version <= context_.ledger.version()) return false;
  if (adopted_->number + 1 >= version || agenda_.off_beat()) return true;
  if (adopted_->number + 2 < version || max_staleness < kLeastStalenessToOverlap) return false;

  // The version before is still on the links. Seal just in time to keep them busy.
  const LinkState link = context_.wan.link();
  const double backlog_s = static_cast<double>(link.live_backlog_bytes) / link.bytes_per_s;
  if (backlog_s > kMostBacklogS + sealing_s_) return false;
  const std::optional<double> remaining_s = combiner_.RemainingS(version - 1);
  return remaining_s ? *remaining_s <= kSealAheadS + sealing_s_
                     : version - 1 <= agenda_.chosen_version();
}

void Contributor::Seal() {
  sealing_ = true;
  const std::uint64_t version = agenda_.next_version();
  context_.workers.Run(
      Queue::kModel, [this, version, bits = agenda_.bits()] { return maker_.Seal(version, bits); },
      [this, version, began = context_.now()](std::optional<DeltaMaker::Sealed> sealed) {
        sealing_ = false;
        sealing_s_ = ToSeconds(context_.now() - began);
        if (!sealed) return;
        proto::DeltaHeader& header = Announce(sealed->work);
        header.set_aimed_version(version);
        header.set_drift(static_cast<float>(sealed->drift));
        for (const Blob& piece : sealed->pieces) header.set_bytes(header.bytes() + piece->size());
        context_.log.debug(
            "sealed {} for version {}: base {}, {:.1f} steps, {} bytes, drift {:.3g}",
            sealed->work.sequence, version, header.base(), header.steps(), header.bytes(),
            header.drift());
        scatter_.Add(header, std::move(sealed->pieces));
        scatter_.Follow(agenda_);
      });
}

proto::DeltaHeader& Contributor::Announce(const ClosedDelta& work) {
  proto::DeltaHeader& header = unjudged_.emplace_back();
  *header.mutable_id() = ToProto(DeltaId{context_.self, incarnation_, work.sequence});
  header.set_base(work.base);
  header.set_tokens(work.tokens);
  header.set_seconds(static_cast<float>(work.seconds));
  header.set_steps(static_cast<float>(work.steps));
  open_base_.reset();
  // Its next round is due well within this time, unless its sites are gone.
  const double round_s = work.seconds / std::max(1.0, work.steps) * context_.config.round_steps;
  working_until_ = context_.now() + FromSeconds(1 + 2 * round_s);
  context_.wake();
  return header;
}

void Contributor::Describe(proto::Report& report) const {
  if (incarnation_ == 0) {
    report.set_wants_incarnation(context_.ledger.standing(context_.self).incarnation + 1);
  }
  const bool fresh = open_base_ && !TooStale(*open_base_, std::max(agenda_.next_version(), 1UL) - 1,
                                             context_.config.max_staleness);
  if (fresh) report.set_open_base(*open_base_);
  report.set_working(fresh || context_.now() < working_until_);
  for (const proto::DeltaHeader& delta : unjudged_) {
    if (report.deltas_size() < kMostReported) *report.add_deltas() = delta;
  }
}

bool Contributor::superseded() const {
  return incarnation_ != 0 && context_.ledger.standing(context_.self).incarnation != incarnation_;
}

}  // namespace headwater
