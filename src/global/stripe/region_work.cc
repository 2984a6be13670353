#include "global/stripe/region_work.h"

#include "base/convert.h"
#include "base/digest.h"
#include "global/leader/open_cut.h"
#include "global/leader/rests.h"
#include "global/leader/shares.h"
#include "global/leader/update_rule.h"

namespace headwater {
namespace {

constexpr Duration kPreviewEvery = std::chrono::milliseconds(100);

}  // namespace

RegionWork::RegionWork(const StripeContext& context, RegionalStripe& region, const Applier& applier,
                       Combiner& combiner)
    : context_(context),
      applier_(applier),
      maker_(context.config, applier.model(), region),
      scatter_(context, combiner) {}

void RegionWork::OnAgenda(const proto::Agenda& agenda) {
  agenda_ = agenda;
  preview_due_ = may_preview_;
  scatter_.Follow(agenda_);
  SendRestIfListed();
}

void RegionWork::SendRestIfListed() {
  for (const proto::Cut& cut : agenda_.cuts()) {
    const auto own = std::ranges::find(cut.deltas(), context_.self, &proto::DeltaId::region);
    if (own == cut.deltas().end()) continue;
    const DeltaId id = FromProto(*own);
    if (!IsRest(id) || id.incarnation != incarnation_ || id <= rest_) continue;
    rest_ = id;
    const SealOrder order{SequenceBefore(id),
                          {.bits = BitsOfLast(std::max(kDitherBitsMin, agenda_.bits())),
                           .dither = SeedOf({id.region, id.incarnation, id.sequence})}};
    context_.jobs.Run(
        Queue::kModel, [this, order] { return maker_.TakeRest(order); },
        [this, id, version = cut.version()](Shards pieces) {
          scatter_.Add(id, version, std::move(pieces));
          scatter_.Follow(agenda_);
        });
  }
}

void RegionWork::OnVerdicts() {
  scatter_.DropJudged();
  scatter_.Follow(agenda_);
}

void RegionWork::OnOutlook(const proto::Outlook& outlook) {
  context_.jobs.Run(Queue::kModel, [this, outlook] { maker_.SetOutlook(outlook); });
}

void RegionWork::OnTask(const proto::Task& task) {
  if (task.has_seal()) Seal(task.seal());
  if (task.has_adopt()) Adopt(task.adopt());
}

void RegionWork::Seal(const proto::Task::Seal& seal) {
  incarnation_ = seal.delta().incarnation();
  context_.jobs.Run(
      Queue::kModel,
      [this, seal] {
        std::optional<SealedDelta> sealed = maker_.Seal(seal);
        if (sealed) sealed->patches = cutter_.value().OfDelta(sealed->changes);
        return sealed;
      },
      [this, seal](std::optional<SealedDelta> sealed) {
        proto::TaskResult& result = result_.emplace();
        result.set_diverged(!sealed);
        if (!sealed) return context_.wake();
        result.set_squares(sealed->squares);
        result.set_block_squares(sealed->block_squares);
        result.set_alignment(sealed->alignment);
        *result.mutable_patches() = std::move(sealed->patches);
        for (const Blob& piece : sealed->pieces) result.set_bytes(result.bytes() + piece->size());
        scatter_.Add(FromProto(seal.delta()), seal.aimed_version(), std::move(sealed->pieces));
        scatter_.Follow(agenda_);
        context_.wake();
      });
}

void RegionWork::Adopt(const proto::Task::Adopt& adopt) {
  const StepBook& book = context_.book;
  const std::uint64_t version =
      adopt.has_sketched() ? adopt.sketched() : applier_.applied().value();
  std::optional<Sketched> sketch;
  if (adopt.has_sketched()) {
    sketch = {version, sketch_.newest().value().values};
  } else {
    sketch_.OnExact(version);
  }
  may_preview_ = true;
  if (!cutter_) {
    const Layout& whole = *book.whole_layout();
    cutter_.emplace(applier_.model(), whole,
                    whole.StripeValues(book.stripe(), context_.config.stripes).first);
  }
  context_.jobs.Run(
      Queue::kModel,
      [this, adopt, sketch, layout = book.whole_layout(), step = book.at(version).name,
       rule = RuleAtPace(book.Rule(version), agenda_.pace())] {
        maker_.Adopt(adopt, layout, step, rule, sketch);
        return sketch ? proto::Patches() : cutter_.value().OfStep(rule);
      },
      [this](proto::Patches patches) {
        *result_.emplace().mutable_patches() = std::move(patches);
        context_.wake();
      });
}

void RegionWork::OnSlice(ArrivedSlice slice) {
  if (!may_preview_) return;
  arrived_.push_back(std::move(slice));
  preview_due_ = true;
}

void RegionWork::Advance() {
  // The predictor needs some version of the model, however old.
  if (may_preview_ || applier_.applied()) sketch_.Advance(agenda_);
  if (!preview_due_ || context_.now() < preview_at_) return;
  preview_due_ = false;
  preview_at_ = context_.now() + kPreviewEvery;
  std::vector<ComingStep> coming;
  for (const proto::Cut& cut : agenda_.cuts()) {
    ComingStep& step =
        coming.emplace_back(ComingStep{StepName(agenda_.ballot(), cut.serial()), cut.version(),
                                       RuleAtPace(cut.rule(), agenda_.pace())});
    step.bits = cut.bits();
    for (int index = 0; index < cut.deltas_size(); ++index) {
      const DeltaId delta = FromProto(cut.deltas(index));
      if (delta.region == context_.self && delta.incarnation == incarnation_ && !IsRest(delta)) {
        step.own_sequence = delta.sequence;
        step.own_share = cut.shares(index);
      }
    }
  }
  context_.jobs.Run(
      Queue::kModel,
      [this, coming = std::move(coming), chosen = agenda_.chosen_version(),
       slices = std::exchange(arrived_, {})] { maker_.Preview(coming, chosen, slices); });
}

void RegionWork::Describe(proto::StripeReport& report) {
  if (sketch_.newest()) report.set_sketched(sketch_.newest()->version);
  if (result_) *report.mutable_done() = *std::exchange(result_, std::nullopt);
}

}  // namespace headwater
