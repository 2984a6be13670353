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
  // Whether formatted disks have waited enough. Two silent regions may be a majority of the present
  // voters, but they may as well be late for a new run.
  bool IsOver(std::uint32_t regions, Instant now) {
    if (!ends_at_) ends_at_ = now + kRollCall;
    return ledger_sizes_.size() + 1 >= regions || now >= *ends_at_;
  }

 private:
  std::map<RegionId, std::uint64_t> ledger_sizes_;
  std::optional<Instant> ends_at_;
};

}  // namespace headwater::paxos
