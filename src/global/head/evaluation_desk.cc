#include "global/head/evaluation_desk.h"

#include <fmt/format.h>

#include "base/try.h"
#include "work/figures.h"

namespace headwater {
namespace {

constexpr Duration kAskLasts = std::chrono::seconds(2);
constexpr std::size_t kMostPending = 128;
// Of one report, which crosses the WAN again and again until the ledger has answered it.
constexpr std::size_t kMostBytes = 1024;
constexpr int kMostInReport = 8;

}  // namespace

Result<bool> EvaluationDesk::Ask(const proto::Evaluation& evaluation) {
  HW_TRY(CheckFigures(evaluation));
  if (evaluation.version() >= context_.ledger.tip().versions) {
    return Error{ErrorCode::kRefused,
                 fmt::format("this hub has no version {} yet", evaluation.version())};
  }
  if (context_.ledger.evaluations().Has(evaluation)) return true;
  ForgetSettled();
  const auto known = std::ranges::find(pending_, evaluation.id(),
                                       [](const Pending& each) { return each.evaluation.id(); });
  if (known != pending_.end()) {
    known->asked_at = context_.now();
  } else if (pending_.size() < kMostPending) {
    pending_.push_back({evaluation, context_.now()});
  }
  return false;
}

void EvaluationDesk::Describe(proto::Report& report) {
  ForgetSettled();
  std::size_t bytes = 0;
  for (const Pending& each : pending_) {
    if (bytes >= kMostBytes || report.evaluations_size() == kMostInReport) break;
    *report.add_evaluations() = each.evaluation;
    bytes += each.evaluation.ByteSizeLong();
  }
}

void EvaluationDesk::ForgetSettled() {
  std::erase_if(pending_, [this](const Pending& each) {
    return context_.now() - each.asked_at >= kAskLasts ||
           context_.ledger.evaluations().Has(each.evaluation);
  });
}

}  // namespace headwater
