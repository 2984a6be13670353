// Tells stripes of versions: unasked of the newest few, and of older ones if they ask.
#pragma once

#include <map>
#include <set>
#include <span>

#include "global/head/head_context.h"
#include "proto/stripe.pb.h"

namespace headwater {

class StepFeed {
 public:
  explicit StepFeed(const HeadContext& context);

  void OnReport(StripeId from, const proto::StripeReport& report);
  // The stripe has started again, and knows nothing.
  void Reset(StripeId stripe) { told_.at(stripe) = 0; }
  // `batch` has each stripe's orders. A version whose entry can't be read waits for a later call.
  void AddTo(std::span<proto::StripeOrders> batch);
  [[nodiscard]] bool lacks_entry() const { return lacks_entry_; }

 private:
  const HeadContext& context_;
  std::vector<std::uint64_t> told_;  // How many versions each stripe knows the run to have.
  std::map<std::uint64_t, std::set<StripeId>> owed_;  // By version.
  bool lacks_entry_ = false;
};

}  // namespace headwater
