// Follows where the data sets stand in this hub's ledger, answers questions about them, and passes
// an operator's bars on to the leader.
#pragma once

#include <map>
#include <memory>
#include <string>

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
  Status CheckBar(const proto::DataBar& bar);

  const HeadContext& context_;
  std::shared_ptr<const data::Positions> positions_ = std::make_shared<data::Positions>();
  std::map<std::string, Instant> bars_;  // Serialized, with when each was last asked for.
};

}  // namespace headwater
