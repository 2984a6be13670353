#include "global/head/stripe_orders.h"

#include "base/convert.h"
#include "global/leader/history.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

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

void StripeOrders::Reset() {
  agenda_.reset();
  task_.reset();
  outlook_.Clear();
  outlook_sent_.clear();
  for (StripeId stripe = 0; stripe < context_.config.stripes; ++stripe) steps_.Reset(stripe);
  manifests_sent_ = 0;
  std::ranges::fill(budgets_sent_, 0);
  kept_sent_ = {};
  course_.reset();
}

void StripeOrders::Flush(proto::Course course, const BudgetDealer& dealer) {
  const std::uint32_t stripes = context_.config.stripes;
  Batch batch(stripes);
  steps_.AddTo(batch);
  AddVerdicts(batch);
  AddHistory(batch);
  std::string bytes = course.SerializeAsString();
  const bool new_course = bytes != course_;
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
  const std::vector<std::uint64_t>& restores = context_.ledger.restores();
  const std::pair news(all, restores.size());
  if (std::exchange(kept_sent_, news) == news) return;
  for (StripeId stripe = 0; stripe < batch.size(); ++stripe) {
    proto::KeptParts& parts = *batch[stripe].mutable_history();
    parts.set_undo(context_.ledger.tip().undo);
    parts.mutable_restores()->Add(restores.begin(), restores.end());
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
