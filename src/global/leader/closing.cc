#include "global/leader/closing.h"

#include <algorithm>
#include <vector>

#include "global/leader/update_rule.h"

namespace headwater {
namespace {

// A hub that has crashed has this long to come back with its sites. A closing version may clear the
// momentum, which a run that goes on still needs.
constexpr Duration kTimeToReturn = std::chrono::seconds(5);
// These are in memory, and little of an older step is left in M.
constexpr std::size_t kMostRulesRead = Ledger::kRecentEntries / 2;

// A run that stops has no later version for what a hub that is behind still holds. It waits for
// that hub's deltas in any case, and each would otherwise call for another closing version.
bool LastChanceFor(const proto::Report& behind, const HubRoster& roster) {
  return std::ranges::all_of(roster.live_regions(), [&](RegionId region) {
    const proto::Report& report = roster.report(region);
    return report.leaving() &&
           (!behind.deltas().empty() ||
            report.applied().number() <= behind.applied().number() + kLittleBehind);
  });
}

proto::Manifest Newest(const Ledger& ledger) {
  return ledger.at(ledger.IndexOf(ledger.version().value()));
}

}  // namespace

bool IsDrained(const HubRoster& roster) {
  return std::ranges::all_of(roster.live_regions(), [&](RegionId region) {
    return roster.report(region).resting() && !roster.report(region).leaving();
  });
}

bool AwaitsClosing(const Ledger& ledger) {
  if (ledger.version().value_or(0) == 0) return false;
  const proto::Manifest newest = Newest(ledger);
  return !newest.rule().closing() && !newest.has_restore();
}

// A closing that keeps the momentum is one more ordinary step, which the version may have had.
bool InheritsMomentum(const Ledger& ledger) {
  if (ledger.version() != ledger.tip().restored_at) return false;
  const proto::Manifest newest = Newest(ledger);
  return newest.rule().momentum() > 0 &&
         ClosingRule(newest.rule(), {}, newest.drift()).momentum() == 0;
}

proto::OuterRule ClosingRuleAfter(const Ledger& ledger) {
  std::vector<proto::OuterRule> rules;  // That M has come through.
  for (std::uint64_t version = ledger.version().value(); rules.size() < kMostRulesRead;) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    if (!manifest.ok()) break;
    if (manifest->has_restore()) {
      version = manifest->restore().from();
      continue;
    }
    rules.push_back(manifest->rule());
    if (rules.back().momentum() == 0 || version-- == 0) break;
  }
  const proto::Manifest newest = Newest(ledger);
  return ClosingRule(newest.rule(), std::span(rules).subspan(rules.empty() ? 0 : 1),
                     newest.drift());
}

std::optional<VersionNumber> RunningMean(const Ledger& ledger) {
  // Version 0 and restores have no checkpoint of their own to keep.
  const VersionNumber newest = ledger.version().value_or(0);
  if (newest <= ledger.tip().restored_at + 1) return std::nullopt;
  const proto::OuterRule rule = Newest(ledger).rule();
  if (!rule.closing() || rule.carry() == 0) return std::nullopt;
  return newest - 1;
}

Closing Closer::Review(Instant now) {
  bool work_is_left = false;
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    if (!report.idle()) {
      idle_since_.reset();
      return Closing::kNotDue;
    }
    // Exports wait for the closing version, so that doesn't wait for a hub that is behind.
    const bool has_work = report.has_open_base() || !report.deltas().empty();
    work_is_left |=
        has_work && !report.disk_failing() && (report.current() || LastChanceFor(report, roster_));
  }
  if (!idle_since_) idle_since_ = now;
  return work_is_left ? Closing::kAfterLastWork : ReviewLedger(now - *idle_since_);
}

Closing Closer::ReviewLedger(Duration idle_for) const {
  const bool drained = IsDrained(roster_);
  const auto wants_it = [this](RegionId region) {
    const proto::Report& report = roster_.report(region);
    return report.has_wants_closed() && ledger_.version() == report.wants_closed();
  };
  if (drained && std::ranges::any_of(roster_.live_regions(), wants_it)) return Closing::kNow;
  if (!AwaitsClosing(ledger_)) return Closing::kNotDue;
  const proto::Manifest newest = Newest(ledger_);
  // To open a run of an earlier release changes nothing in it.
  if (!drained && newest.rule().arithmetic() == proto::OuterRule::FORMAT_2) {
    return Closing::kNotDue;
  }
  const auto is_still_here = [this](const proto::Judgement& judgement) {
    const RegionId region = judgement.delta().region();
    return region < roster_.size() && roster_.live(region) &&
           ledger_.standing(region).incarnation == judgement.delta().incarnation() &&
           ledger_.standing(region).nonce == roster_.report(region).nonce();
  };
  const bool is_due = drained || idle_for >= kTimeToReturn ||
                      std::ranges::any_of(newest.judgements(), is_still_here);
  return is_due ? Closing::kNow : Closing::kAfterLastWork;
}

}  // namespace headwater
