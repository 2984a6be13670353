// Asks every region whether a run is new. The cluster file's voters can't tell by themselves, since
// their empty disks don't know who has been promoted.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "agreement/timing.h"
#include "base/ids.h"

namespace headwater::paxos {

class RollCall {
 public:
  // Only a hub that knows of no change of voters answers.
  void OnAnswer(RegionId from, std::uint64_t ledger_size) { ledger_sizes_[from] = ledger_size; }

  [[nodiscard]] bool found_ledger() const {
    return std::ranges::any_of(ledger_sizes_, [](const auto& each) { return each.second > 0; });
  }
  [[nodiscard]] std::uint32_t CountSilent(std::uint32_t regions,
                                          const std::set<RegionId>& removed) const {
    std::uint32_t silent = 0;
    for (RegionId region = 0; region < regions; ++region) {
      if (!ledger_sizes_.contains(region) && !removed.contains(region)) ++silent;
    }
    return silent;
  }
  // Whether formatted disks have waited enough. A silent region may hold the run, but it may as
  // well be late for a new one.
  bool IsOver(std::uint32_t regions, Instant now) {
    if (!began_at_) began_at_ = now;
    const std::uint32_t silent = CountSilent(regions, {});
    return silent == 0 || now >= *began_at_ + (silent == 1 ? kRollCallForOne : kRollCall);
  }

 private:
  std::map<RegionId, std::uint64_t> ledger_sizes_;
  std::optional<Instant> began_at_;
};

}  // namespace headwater::paxos
