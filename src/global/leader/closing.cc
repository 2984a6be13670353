#include "global/leader/closing.h"

#include <algorithm>

namespace headwater {
namespace {

// A hub that lacks no more versions than this soon has them, once no new ones come.
constexpr std::uint64_t kLittleBehind = 8;

// A run that stops has no later version for what a hub that is behind still holds.
bool LastChanceFor(const proto::Report& behind, const HubRoster& roster) {
  return behind.unclosed() && std::ranges::all_of(roster.live_regions(), [&](RegionId region) {
           const proto::Report& report = roster.report(region);
           return report.leaving() &&
                  report.applied().number() <= behind.applied().number() + kLittleBehind;
         });
}

}  // namespace

proto::Agenda::Closing ClosingStage(const HubRoster& roster) {
  bool owed = false;
  bool work_is_left = false;
  for (const RegionId region : roster.live_regions()) {
    const proto::Report& report = roster.report(region);
    if (!report.idle()) return proto::Agenda::NOT_DUE;
    // Exports wait for the closing version, so that doesn't wait for a hub that is behind.
    if (!report.current()) {
      if (LastChanceFor(report, roster)) owed = work_is_left = true;
      continue;
    }
    owed = owed || report.unclosed();
    work_is_left = work_is_left || report.has_open_base() ||
                   !std::ranges::all_of(report.deltas(), &proto::DeltaHeader::has_closing_share);
  }
  if (!owed) return proto::Agenda::NOT_DUE;
  return work_is_left ? proto::Agenda::AFTER_LAST_WORK : proto::Agenda::NOW;
}

}  // namespace headwater
