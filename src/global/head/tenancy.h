// Which machine of a region with spares may show versions, and how far the others can have got.
//
// A machine shows a version only while the region's newest grant in its ledger is its own. So the
// ledger bounds what the others have shown. A grant names its machine in the low bits of its nonce.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "config/config.h"
#include "ledger/ledger.h"

namespace headwater {

class Tenancy {
 public:
  // `machine` is empty if the region has no spares.
  Tenancy(RegionId region, std::optional<MachineId> machine) : region_(region), machine_(machine) {}

  // A random number as a nonce of this machine's.
  [[nodiscard]] std::uint64_t Sign(std::uint64_t random) const {
    return (random << kMachineBits) | (machine_ ? *machine_ + 1 : 1);
  }

  void Follow(const Ledger& ledger) {
    const RegionStanding standing = ledger.standing(region_);
    version_ = ledger.version().value_or(0);
    granted_ = standing.nonce == Sign(standing.nonce >> kMachineBits);
    taken_at_ = standing.moved_at;
  }

  [[nodiscard]] bool has_spares() const { return machine_.has_value(); }
  [[nodiscard]] bool may_show() const { return !machine_ || granted_; }
  // By the ledger so far, no other machine has shown a later version.
  [[nodiscard]] VersionNumber shown_by_others() const {
    if (!machine_) return 0;
    return granted_ ? taken_at_ : version_;
  }

 private:
  RegionId region_;
  std::optional<MachineId> machine_;
  VersionNumber version_ = 0;
  bool granted_ = false;
  VersionNumber taken_at_ = 0;  // The version at which this machine last followed another.
};

}  // namespace headwater
