#include "monitor/ledger_search.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "base/try.h"

namespace headwater {
namespace {

using Finding = proto::LedgerFindings::Finding;

Status FindDelta(const Ledger& ledger, const DeltaId& delta, Finding& finding) {
  *finding.mutable_delta() = ToProto(delta);
  const Verdict verdict = ledger.Lookup(delta);
  finding.set_verdict(static_cast<std::uint32_t>(verdict));
  const auto index = ledger.IndexOf(delta);
  HW_TRY(index);
  finding.set_index(*index);
  if (verdict != Verdict::kApplied) return {};
  const auto manifest = ledger.Read(*index);
  HW_TRY(manifest);
  finding.set_version(manifest->version());
  return {};
}

Status FindReceipts(const Ledger& ledger, const ReceiptsOf& site, proto::LedgerFindings& found) {
  if (site.receipts.empty()) {
    return Error{
        ErrorCode::kNotFound,
        "this hub has no update of that site since it started. `headwater status --region` "
        "lists its sites, and a site's own receipt names its delta, for --delta"};
  }
  for (const SiteReceipt& receipt : site.receipts) {
    Finding& finding = *found.add_findings();
    finding.set_first_update(receipt.first_update);
    finding.set_last_update(receipt.last_update);
    finding.set_tokens(receipt.tokens);
    finding.set_refusal(receipt.refusal);
    finding.set_verdict(static_cast<std::uint32_t>(Verdict::kPending));
    if (!receipt.refusal.empty() || site.incarnation == 0) continue;
    HW_TRY(FindDelta(ledger, {site.region, site.incarnation, receipt.sequence}, finding));
  }
  return {};
}

bool HasModelSettings(const proto::Recipe& recipe) {
  return std::ranges::any_of(recipe.settings(),
                             [](const auto& each) { return each.name().starts_with("model."); });
}

// Each recipe's manifest names that of the one before. Between two phases, one has no such
// settings.
Result<proto::Recipe> RecipeOfModelAt(const Ledger& ledger, LedgerIndex index) {
  proto::Recipe recipe = ledger.recipe();
  for (LedgerIndex at = recipe.changed_at(); at > 0;) {
    if (at <= index && HasModelSettings(recipe)) return recipe;
    const auto own = ledger.Read(at);
    HW_TRY(own);
    const LedgerIndex before = own->recipe().changed_at();
    if (before == 0 || before >= at || own->has_legacy()) break;
    const auto earlier = ledger.Read(before);
    HW_TRY(earlier);
    recipe = earlier->recipe();
    at = before;
  }
  return proto::Recipe();
}

}  // namespace

Result<proto::LedgerFindings> Search(const Ledger& ledger, const proto::LedgerQuery& query,
                                     const ReceiptsOf& site) {
  proto::LedgerFindings found;
  found.set_ledger_size(ledger.size());
  if (query.has_delta()) HW_TRY(FindDelta(ledger, FromProto(query.delta()), *found.add_findings()));
  if (query.has_site()) HW_TRY(FindReceipts(ledger, site, found));
  if (query.late_constants() && ledger.TakesConstants()) {
    *found.mutable_late_constants() = ToProto(ledger.constants());
  }
  if (query.recipe() && ledger.recipe().changed_at() > 0) *found.mutable_recipe() = ledger.recipe();
  if (!query.has_version()) return found;
  if (ledger.version() < query.version()) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("there is no version {} yet; the ledger has {} versions, from 0",
                             query.version(), ledger.tip().versions)};
  }
  found.add_findings()->set_index(ledger.IndexOf(query.version()));
  const Result<Progress> progress = ledger.ProgressAt(query.version());
  if (!progress.ok()) return Error{ErrorCode::kUnavailable, progress.error().message};
  *found.mutable_progress() = ToProto(*progress);
  VersionNumber trained = query.version();
  // Versions without work keep a restored one's settings.
  if (std::ranges::count(ledger.restores(), progress->restore.version) > 0) {
    const Result<Progress> restored = ledger.ProgressAt(progress->restore.version);
    if (!restored.ok()) return found;
    if (restored->tokens == progress->tokens) trained = progress->restore.from;
  }
  const auto recipe = RecipeOfModelAt(ledger, ledger.IndexOf(trained));
  if (recipe.ok()) *found.mutable_recipe() = *recipe;
  return found;
}

}  // namespace headwater
