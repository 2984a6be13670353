// Which machine of a region with spares may show versions, and how far the others can have got.
//
// A machine shows a version only while the region's newest grant in its ledger is its own. So the
// ledger bounds what the others have shown. A grant names its machine in the low bits of its nonce.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "config/config.h"
#include "proto/manifest.pb.h"

namespace headwater {

class Tenancy {
 public:
  // `machine` is empty if the region has no spares.
  Tenancy(RegionId region, std::optional<MachineId> machine) : region_(region), machine_(machine) {}

  // A random number as a nonce of this machine's.
  [[nodiscard]] std::uint64_t Sign(std::uint64_t random) const {
    return (random << kMachineBits) | (machine_ ? *machine_ + 1 : 1);
  }

  // For every entry of the ledger, in order.
  void Follow(const proto::Manifest& manifest) {
    if (manifest.has_payload()) version_ = manifest.version();
    for (const proto::Grant& grant : manifest.grants()) {
      if (grant.region() != region_) continue;
      if (!granted_) taken_at_ = version_;
      granted_ = grant.nonce() == Sign(grant.nonce() >> kMachineBits);
    }
  }

  [[nodiscard]] bool may_show() const { return !machine_ || granted_; }
  // By the ledger so far, no other machine has shown a later version.
  [[nodiscard]] VersionNumber shown_by_others() const {
    if (!machine_) return 0;
    return granted_ ? taken_at_ : version_;
  }

 private:
  static constexpr unsigned kMachineBits = 16;

  RegionId region_;
  std::optional<MachineId> machine_;
  VersionNumber version_ = 0;
  bool granted_ = false;
  VersionNumber taken_at_ = 0;  // The version at which this machine last followed another.
};

}  // namespace headwater
