#include "global/head/data_desk.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/try.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

constexpr Duration kBarLasts = std::chrono::seconds(2);

Status CheckRanges(const data::Coded& coded, std::uint64_t end, std::string_view what) {
  const data::Spans spans = data::Decode(coded);
  if (std::cmp_equal(2 * spans.size(), coded.size()) &&
      std::ranges::all_of(spans, [end](const data::Span& span) { return span.end <= end; })) {
    return {};
  }
  return Error{
      ErrorCode::kInvalid,
      fmt::format("a range is empty or past the data set, whose {} are 0 to {}", what, end - 1)};
}

}  // namespace

const std::shared_ptr<const data::Positions>& DataDesk::Positions() {
  const Ledger& ledger = context_.ledger;
  if (positions_->index() == ledger.size()) return positions_;
  return positions_ = std::make_shared<data::Positions>(ledger.positions());
}

Result<proto::DataAnswer> DataDesk::Ask(const proto::DataQuery& query) {
  if (query.has_bar()) {
    HW_TRY(CheckBar(query.bar()));
    bars_[query.bar().SerializeAsString()] = context_.now();
  }
  return AnswerOf(context_.ledger, query);
}

Status DataDesk::CheckBar(const proto::DataBar& bar) {
  const std::vector<data::SetPositions>& sets = Positions()->sets();
  if (bar.set() >= sets.size()) {
    return Error{ErrorCode::kRefused, fmt::format("the run has no data set {}", bar.set())};
  }
  HW_TRY(CheckRanges(bar.samples(), sets[bar.set()].spec.size(), "samples"));
  return CheckRanges(bar.places(), sets[bar.set()].end(), "places");
}

void DataDesk::Describe(proto::Report& report) {
  std::erase_if(bars_, [this](const auto& bar) { return context_.now() > bar.second + kBarLasts; });
  for (const auto& [bar, asked_at] : bars_) {
    HW_CHECK(report.mutable_demand()->add_bars()->ParseFromString(bar));
  }
}

}  // namespace headwater
