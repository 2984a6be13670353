// Answers operators' questions about the kept versions, and passes their wishes on to the leader.
#pragma once

#include <optional>

#include "global/head/head_context.h"
#include "global/head/stripe_reports.h"

namespace headwater {

class HistoryDesk {
 public:
  HistoryDesk(const HeadContext& context, const StripeReports& reports)
      : context_(context), reports_(reports) {}

  // These two require a version. A wish lasts only a moment, so ask until the list shows it.
  [[nodiscard]] Result<proto::History> List() const;
  Status Ask(const proto::Wish& wish);

  void Describe(proto::Report& report) const;

 private:
  [[nodiscard]] Status Check(const proto::Wish& wish) const;
  [[nodiscard]] Status CheckPin(VersionNumber version) const;

  const HeadContext& context_;
  const StripeReports& reports_;
  proto::Wish wish_;
  Instant wished_until_;
};

}  // namespace headwater
