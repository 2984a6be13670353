// Tells each stripe what has changed at the head, reduced to that stripe's part.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "global/head/budget_dealer.h"
#include "global/head/head_context.h"
#include "global/head/step_feed.h"
#include "proto/stripe.pb.h"

namespace headwater {

class StripeOrders {
 public:
  using Send = std::function<void(StripeId to, const proto::StripeOrders&)>;

  StripeOrders(const HeadContext& context, Send send);

  // The stripes are new, and know nothing. Serials go on.
  void Reset();
  void OnReport(StripeId from, const proto::StripeReport& report) { steps_.OnReport(from, report); }
  // These go with the next Flush. The agenda must be valid for the ledger's layout.
  void SetAgenda(const proto::Agenda& agenda) { agenda_ = agenda; }
  void SetTask(proto::Task task) { task_ = std::move(task); }
  // It goes only if it has changed.
  void SetOutlook(proto::Outlook outlook) { outlook_ = std::move(outlook); }
  // `course` is the whole hub's: its parts are whole payloads, and it has no serial.
  void Flush(proto::Course course, const BudgetDealer& dealer);

  // Whether a stripe waits for an entry of the ledger that only another hub can give.
  [[nodiscard]] bool lacks_entry() const { return steps_.lacks_entry(); }
  // What a course that differs from the last one will have.
  [[nodiscard]] std::uint64_t next_serial() const { return serial_ + 1; }

 private:
  using Batch = std::vector<proto::StripeOrders>;

  void AddVerdicts(Batch& batch);
  void AddHistory(Batch& batch);
  void SendAll(Batch& batch) const;

  const HeadContext& context_;
  Send send_;
  std::optional<proto::Agenda> agenda_;
  std::optional<proto::Task> task_;
  proto::Outlook outlook_;
  std::string outlook_sent_;
  StepFeed steps_{context_};
  std::uint64_t manifests_sent_ = 0;
  std::vector<std::uint64_t> budgets_sent_;                                // Their serials.
  std::pair<std::shared_ptr<const KeptVersions>, std::size_t> kept_sent_;  // With the restores.
  std::optional<std::string> course_;
  std::uint64_t serial_ = 0;
};

}  // namespace headwater
