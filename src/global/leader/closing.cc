#include "global/leader/closing.h"

#include <algorithm>

namespace headwater {
namespace {

// A hub that has crashed has this long to come back with its sites. A closing version may clear the
// momentum, which a run that goes on still needs.
constexpr Duration kTimeToReturn = std::chrono::seconds(5);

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

bool AwaitsClosing(const Ledger& ledger) {
  if (ledger.version().value_or(0) == 0) return false;
  const proto::Manifest newest = Newest(ledger);
  return !newest.rule().closing() && !newest.has_restore();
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
  if (!AwaitsClosing(ledger_)) return Closing::kNotDue;
  const proto::Manifest newest = Newest(ledger_);
  const bool drained = std::ranges::all_of(roster_.live_regions(), [this](RegionId region) {
    return roster_.report(region).resting() && !roster_.report(region).leaving();
  });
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
