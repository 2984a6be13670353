#include "global/head/data_desk.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/try.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

constexpr Duration kBarLasts = std::chrono::seconds(2);
constexpr std::size_t kMostPendingBars = 64;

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
  if (!query.has_bar()) return AnswerOf(context_.ledger, query);
  HW_TRY(CheckBar(query.bar()));
  proto::DataAnswer answer;
  answer.set_is_barred(IsInLedger(query.bar()));
  const std::string bytes = query.bar().SerializeAsString();
  if (answer.is_barred()) {
    bars_.erase(bytes);
    return answer;
  }
  std::size_t ranges = 0;
  for (const data::SetPositions& set : Positions()->sets())
    ranges += set.barred_places.size() + set.barred_samples.size();
  if (ranges >= data::kMostBarredRanges) {
    return Error{ErrorCode::kRefused,
                 fmt::format("the run has barred {} separate ranges, and the limit is {}; leave "
                             "further samples out of the data set instead",
                             ranges, data::kMostBarredRanges)};
  }
  if (bars_.size() < kMostPendingBars || bars_.contains(bytes))
    bars_[bytes] = {query.bar(), context_.now()};
  return answer;
}

bool DataDesk::IsInLedger(const proto::DataBar& bar) {
  const data::SetPositions& set = Positions()->sets().at(bar.set());
  return data::Ranges(bar.samples()).Without(set.barred_samples).empty() &&
         data::Ranges(bar.places()).Without(set.barred_places).empty();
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
  std::erase_if(
      bars_, [this](const auto& each) { return context_.now() > each.second.second + kBarLasts; });
  for (const auto& [bytes, asked] : bars_) *report.mutable_demand()->add_bars() = asked.first;
}

}  // namespace headwater
