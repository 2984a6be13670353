#include "global/leader/closing.h"

#include <algorithm>

namespace headwater {

proto::Agenda::Closing ClosingStage(const HubRoster& roster) {
  bool owed = false;
  bool work_is_left = false;
  for (const RegionId region : roster.live_regions()) {
    const proto::Report& report = roster.report(region);
    if (!report.idle()) return proto::Agenda::NOT_DUE;
    // Exports wait for the closing version, so that doesn't wait for a hub that is behind.
    if (!report.current()) continue;
    owed = owed || report.unclosed();
    work_is_left = work_is_left || report.has_open_base() ||
                   !std::ranges::all_of(report.deltas(), &proto::DeltaHeader::has_closing_share);
  }
  if (!owed) return proto::Agenda::NOT_DUE;
  return work_is_left ? proto::Agenda::AFTER_LAST_WORK : proto::Agenda::NOW;
}

}  // namespace headwater
