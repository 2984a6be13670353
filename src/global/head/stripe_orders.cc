#include "global/head/stripe_orders.h"

#include "base/convert.h"
#include "global/leader/history.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

constexpr int kMostStepsAtOnce = 4096;

template <typename Owners>
void KeepStripe(Owners& owners, StripeId stripe, std::uint32_t stripes) {
  const Range own = ShardsOfStripe(static_cast<std::uint32_t>(owners.size()), stripe, stripes);
  owners.Truncate(static_cast<int>(own.end()));
  owners.erase(owners.begin(), owners.begin() + static_cast<int>(own.first));
}

proto::Agenda AgendaOf(proto::Agenda agenda, StripeId stripe, std::uint32_t stripes) {
  agenda.clear_first();
  KeepStripe(*agenda.mutable_owners(), stripe, stripes);
  for (proto::Cut& cut : *agenda.mutable_cuts()) KeepStripe(*cut.mutable_owners(), stripe, stripes);
  return agenda;
}

proto::Course CourseOf(proto::Course course, StripeId stripe, std::uint32_t stripes) {
  for (proto::NeededPart& needed : *course.mutable_needed()) {
    *needed.mutable_part() = PartOf(needed.part(), stripe);
    needed.set_shards(
        static_cast<std::uint32_t>(ShardsOfStripe(needed.shards(), stripe, stripes).count));
  }
  return course;
}

}  // namespace

StripeOrders::StripeOrders(const HeadContext& context, Send send)
    : context_(context), send_(std::move(send)), budgets_sent_(context.config.stripes) {}

void StripeOrders::Flush(proto::Course course, const BudgetDealer& dealer) {
  const std::uint32_t stripes = context_.config.stripes;
  Batch batch(stripes);
  AddSteps(batch);
  AddVerdicts(batch);
  AddHistory(batch);
  std::string bytes = course.SerializeAsString();
  const bool new_course = serial_ == 0 || bytes != course_;
  if (new_course) course.set_serial(++serial_);
  course_ = std::move(bytes);
  const std::string outlook = outlook_.SerializeAsString();
  const bool new_outlook = std::exchange(outlook_sent_, outlook) != outlook;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    if (agenda_) *batch[stripe].mutable_agenda() = AgendaOf(*agenda_, stripe, stripes);
    if (new_course) *batch[stripe].mutable_course() = CourseOf(course, stripe, stripes);
    if (new_outlook) *batch[stripe].mutable_outlook() = outlook_;
    if (task_) *batch[stripe].mutable_task() = *task_;
    const proto::BudgetShare& budget = dealer.order(stripe);
    if (std::exchange(budgets_sent_[stripe], budget.serial()) != budget.serial()) {
      *batch[stripe].mutable_share() = budget;
    }
  }
  agenda_.reset();
  task_.reset();
  SendAll(batch);
}

void StripeOrders::AddSteps(Batch& batch) {
  const Ledger& ledger = context_.ledger;
  for (; versions_sent_ < ledger.tip().versions; ++versions_sent_) {
    if (batch.front().steps_size() == kMostStepsAtOnce) SendAll(batch);
    const proto::Manifest manifest = ledger.at(ledger.IndexOf(versions_sent_));
    const proto::Digest checkpoint = ToProto(DigestOf(manifest));
    for (StripeId stripe = 0; stripe < batch.size(); ++stripe) {
      if (manifest.has_model()) *batch[stripe].mutable_model() = manifest.model();
      proto::ChosenStep& step = *batch[stripe].add_steps();
      *step.mutable_part() = PartOf(manifest.payload(), stripe);
      *step.mutable_rule() = manifest.rule();
      *step.mutable_checkpoint() = manifest.has_restore() ? step.part().name() : checkpoint;
      step.set_restores(manifest.restore().from());
      // After `headwater restripe`, the ledger's digests are of other parts than the stripes have.
      if (manifest.has_restore() && !HasParts(manifest.payload(), context_.config.stripes))
        step.mutable_part()->clear_digest();
    }
  }
}

void StripeOrders::AddVerdicts(Batch& batch) {
  if (std::exchange(manifests_sent_, context_.ledger.size()) == context_.ledger.size()) return;
  for (const auto& [region, standing] : context_.ledger.tip().standings) {
    for (proto::StripeOrders& orders : batch) {
      *orders.add_judged_through() =
          ToProto(DeltaId{region, standing.incarnation, standing.judged});
    }
  }
}

void StripeOrders::AddHistory(Batch& batch) {
  const std::shared_ptr<const KeptVersions>& all = context_.ledger.tip().kept;
  const VersionNumber undo = context_.ledger.tip().undo;
  if (std::exchange(kept_sent_, {all, undo}) == std::pair(all, undo)) return;
  for (StripeId stripe = 0; stripe < batch.size(); ++stripe) {
    proto::KeptParts& parts = *batch[stripe].mutable_history();
    parts.set_undo(undo);
    for (const auto& [version, kept] : *all) {
      proto::Kept& part = *parts.add_kept() = kept;
      part.clear_payload();
      if (IsStored(kept, context_.config.stripes))
        *part.mutable_payload() = PartOf(kept.payload(), stripe);
    }
  }
}

void StripeOrders::SendAll(Batch& batch) const {
  for (StripeId stripe = 0; stripe < batch.size(); ++stripe) {
    if (batch[stripe].ByteSizeLong() > 0) send_(stripe, batch[stripe]);
    batch[stripe].Clear();
  }
}

}  // namespace headwater
