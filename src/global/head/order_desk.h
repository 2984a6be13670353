// Passes orders on to the leader.
#pragma once

#include <string>
#include <vector>

#include "global/head/head_context.h"
#include "global/head/history_desk.h"
#include "proto/global.pb.h"

namespace headwater {

// It stores nothing, and keeps an order only for a moment. A sender asks until its order is
// settled, so a fault loses none that was confirmed, and one that was given up soon lapses.
class OrderDesk {
 public:
  OrderDesk(const HeadContext& context, HistoryDesk& history)
      : context_(context), history_(history) {}

  // Whether the hub must serve a version before it can check the order.
  [[nodiscard]] static bool NeedsVersion(const proto::Order& order);

  // Fails with kUnavailable if the order may be possible later.
  Result<proto::OrderState> Submit(const proto::Order& order);
  // Puts its own before those that the report has from the region.
  void Describe(proto::Report& report);

 private:
  struct Pending {
    std::string bytes;  // Of the order without `seen`.
    proto::Order order;
    Instant asked_at;
  };

  Status Check(const proto::Order& order);
  void Keep(const proto::Order& order);

  const HeadContext& context_;
  HistoryDesk& history_;
  std::vector<Pending> pending_;  // In the order of their coming.
};

}  // namespace headwater
