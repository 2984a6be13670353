#include "global/leader/closing.h"

#include <algorithm>

namespace headwater {
namespace {

// A hub that has crashed has this long to come back with its sites. A closing version may clear the
// momentum, which a run that goes on still needs.
constexpr Duration kTimeToReturn = std::chrono::seconds(5);
// Well within a stop's limit, so that a hub that never delivers costs the others no work.
constexpr Duration kTimeToGather = std::chrono::seconds(20);

// A run that stops has no later version for what a hub that is behind still holds. It waits for
// that hub's deltas in any case, and each would otherwise call for another closing version.
bool LastChanceFor(const proto::Report& behind, const HubRoster& roster) {
  return behind.unclosed() && std::ranges::all_of(roster.live_regions(), [&](RegionId region) {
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

proto::Agenda::Closing Closer::Review(Instant now) {
  needs_empty_cut_ = false;
  awaited_.clear();
  std::vector<RegionId> owing;
  bool work_is_left = false;
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    if (!report.idle()) {
      idle_since_.reset();
      gathering_since_.reset();
      return proto::Agenda::NOT_DUE;
    }
    // Exports wait for the closing version, so that doesn't wait for a hub that is behind.
    if (!report.current() && !LastChanceFor(report, roster_)) continue;
    if (report.unclosed()) owing.push_back(region);
    work_is_left = work_is_left || report.has_open_base() ||
                   !std::ranges::all_of(report.deltas(), &proto::DeltaHeader::has_closing_share);
  }
  if (!idle_since_) idle_since_ = now;
  if (owing.empty()) return ReviewLedger(*idle_since_, now);
  if (work_is_left) return proto::Agenda::AFTER_LAST_WORK;
  Gather(std::move(owing), now);
  return proto::Agenda::NOW;
}

// No hub of a run that stops may go before the last closing delta, so an earlier cut helps none.
void Closer::Gather(std::vector<RegionId> owing, Instant now) {
  const auto leaves = [this](RegionId region) { return roster_.report(region).leaving(); };
  if (!std::ranges::all_of(roster_.live_regions(), leaves)) return;
  if (!gathering_since_) gathering_since_ = now;
  if (now < *gathering_since_ + kTimeToGather) awaited_ = std::move(owing);
}

proto::Agenda::Closing Closer::ReviewLedger(Instant idle_since, Instant now) {
  if (!AwaitsClosing(ledger_)) return proto::Agenda::NOT_DUE;
  const proto::Manifest newest = Newest(ledger_);
  const bool drained = std::ranges::all_of(roster_.live_regions(), [this](RegionId region) {
    return roster_.report(region).resting() && !roster_.report(region).leaving();
  });
  // To open a run of an earlier release changes nothing in it.
  if (!drained && newest.rule().arithmetic() == proto::OuterRule::FORMAT_2) {
    return proto::Agenda::NOT_DUE;
  }
  const auto is_still_here = [this](const proto::Judgement& judgement) {
    const RegionId region = judgement.delta().region();
    return region < roster_.size() && roster_.live(region) &&
           ledger_.standing(region).incarnation == judgement.delta().incarnation() &&
           ledger_.standing(region).nonce == roster_.report(region).nonce();
  };
  needs_empty_cut_ = drained || now - idle_since >= kTimeToReturn ||
                     std::ranges::all_of(newest.judgements(), is_still_here);
  return needs_empty_cut_ ? proto::Agenda::NOW : proto::Agenda::AFTER_LAST_WORK;
}

}  // namespace headwater
