// Passes evaluators' figures on to the leader.
#pragma once

#include <vector>

#include "global/head/head_context.h"
#include "proto/global.pb.h"

namespace headwater {

// It stores nothing. An evaluator asks until the ledger has its figures, so a fault loses none that
// were confirmed.
class EvaluationDesk {
 public:
  explicit EvaluationDesk(const HeadContext& context) : context_(context) {}

  // Whether the ledger has it.
  Result<bool> Ask(const proto::Evaluation& evaluation);
  void Describe(proto::Report& report);

 private:
  struct Pending {
    proto::Evaluation evaluation;
    Instant asked_at;
  };

  void ForgetSettled();

  const HeadContext& context_;
  std::vector<Pending> pending_;  // In the order of their coming.
};

}  // namespace headwater
