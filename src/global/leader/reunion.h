// Gathers what regions did in an outage into one cut, which holds nothing else. A pure state
// machine.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "ledger/ledger.h"
#include "proto/global.pb.h"

namespace headwater {

// Whether this work is to count as if no other region had any. The rest of one region's work, from
// sites that came back later, gets no more than its share.
bool IsWholeOutage(std::span<const proto::DeltaHeader> work, const Outage& last);

// The regions with work in the versions from `first` on.
std::set<RegionId> WorkedSince(const Ledger& ledger, VersionNumber first);

class Reunion {
 public:
  // The regions whose deltas are due.
  struct Due {
    std::vector<RegionId> of_outage;
    std::vector<RegionId> others;
    bool some_are_missing = false;  // Other regions work, or did, and have no delta yet.
  };

  // Those to cut now. `version_s` is what a version usually takes.
  std::vector<RegionId> Pick(const Due& due, double version_s, Instant now);

 private:
  std::optional<Instant> since_;
  int cuts_ = 0;  // Of other deltas, since then.
};

}  // namespace headwater
