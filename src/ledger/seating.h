// The changes of voters that a ledger holds.
#pragma once

#include <map>
#include <vector>

#include "base/fields.h"
#include "config/voters.h"
#include "proto/manifest.pb.h"

namespace headwater {

// Empty while the voters are the cluster file's replicas.
struct Seating {
  std::vector<std::uint64_t> changed_at;  // The index of each change.
  std::map<RegionId, MachineId> seats;    // As the last change has them.

  void Take(const proto::Manifest& manifest) {
    if (manifest.voters().empty()) return;
    changed_at.push_back(manifest.index());
    seats.clear();
    for (const proto::Seat& seat : manifest.voters()) seats[seat.region()] = seat.machine();
  }

  [[nodiscard]] std::uint64_t changes() const { return changed_at.size(); }
  [[nodiscard]] Voters voters() const {
    Voters voters{.changes = changes()};
    for (const auto& [region, machine] : seats) voters.regions |= std::uint64_t{1} << region;
    return voters;
  }

  friend HW_FIELDS(Seating, a, b);
};

}  // namespace headwater
