#include "global/head/order_checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "work/figures.h"

namespace headwater {
namespace {

using proto::Quarantine;

Error Refusal(std::string text) { return {ErrorCode::kRefused, std::move(text)}; }

// Whether the run began from a backup that has an account of the site.
bool IsInBackup(const HeadContext& context, const Quarantine& entry) {
  if (!context.ledger.version()) return false;
  const Result<proto::Manifest> first = context.ledger.Read(context.ledger.IndexOf(0));
  return first.ok() && std::ranges::any_of(first->legacy().accounts(), [&](const auto& account) {
           return account.region() == context.config.regions[entry.region()].name &&
                  account.site() == entry.site();
         });
}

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

Status CheckQuarantine(const Quarantine& entry, const HeadContext& context) {
  const Quarantines& known = context.ledger.quarantines();
  if (!Quarantine::State_IsValid(entry.state()) || entry.state() == Quarantine::BROKEN)
    return Refusal("an operator can't ask for that state");
  if (entry.region() >= context.regions())
    return Refusal("this hub's cluster file doesn't have that region");
  if (!known.Fits(entry)) {
    return Refusal(
        fmt::format("{} members are quarantined or trusted, which is the limit; release one first",
                    kMostQuarantines));
  }
  if (entry.site().empty() || known.At(entry.region(), entry.site()) != Quarantine::NONE) return {};
  // A mistyped name would otherwise leave the real site at work.
  const Books books = context.ledger.books(entry.region());
  if (std::ranges::count(books.names(), entry.site()) > 0 || IsInBackup(context, entry)) return {};
  return Refusal(fmt::format(
      "the ledger has no work of a site {:?} in {}; `headwater members` lists the sites",
      entry.site(), context.config.regions[entry.region()].name));
}

Status CheckBar(const proto::DataBar& bar, const Ledger& ledger) {
  const std::vector<data::SetPositions>& sets = ledger.positions().sets();
  if (bar.set() >= sets.size())
    return Refusal(fmt::format("the run has no data set {}", bar.set()));
  HW_TRY(CheckRanges(bar.samples(), sets[bar.set()].spec.size(), "samples"));
  HW_TRY(CheckRanges(bar.places(), sets[bar.set()].end(), "places"));
  std::size_t ranges = 0;
  for (const data::SetPositions& set : sets)
    ranges += set.barred_places.size() + set.barred_samples.size();
  if (ranges < data::kMostBarredRanges) return {};
  return Refusal(
      fmt::format("the run has barred {} separate ranges, and the limit is {}; leave further "
                  "samples out of the data set instead",
                  ranges, data::kMostBarredRanges));
}

Status CheckEvaluation(const proto::Evaluation& evaluation, const Ledger& ledger) {
  HW_TRY(CheckFigures(evaluation));
  if (evaluation.version() < ledger.tip().versions) return {};
  return Refusal(fmt::format("this hub has no version {} yet", evaluation.version()));
}

}  // namespace headwater
