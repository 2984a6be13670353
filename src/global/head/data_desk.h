// Follows where the data sets stand in this hub's ledger, answers questions about them, and passes
// an operator's bars on to the leader.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "data/positions.h"
#include "global/head/head_context.h"
#include "proto/global.pb.h"

namespace headwater {

class DataDesk {
 public:
  explicit DataDesk(const HeadContext& context) : context_(context) {}

  // As of the ledger's last entry. The pointer changes only with that.
  const std::shared_ptr<const data::Positions>& Positions();

  // Requires a version.
  Result<proto::DataAnswer> Ask(const proto::DataQuery& query);
  void Describe(proto::Report& report);

 private:
  bool IsInLedger(const proto::DataBar& bar);
  Status CheckBar(const proto::DataBar& bar);

  const HeadContext& context_;
  std::shared_ptr<const data::Positions> positions_ = std::make_shared<data::Positions>();
  // By their bytes, with when each was last asked for.
  std::map<std::string, std::pair<proto::DataBar, Instant>> bars_;
};

}  // namespace headwater
