// Tells the region whether the versions that its sites have seen are of this run's history, and
// which version new sites must get. Tells the leader which fingerprints they offer.
#pragma once

#include <map>

#include "agreement/agreement.h"
#include "config/config.h"
#include "global/head/lockstep.h"
#include "proto/global.pb.h"
#include "region/regional_tier.h"

namespace headwater {

class SiteClaims {
 public:
  SiteClaims(Agreement& agreement, const Lockstep& lockstep, RegionalTier& region)
      : agreement_(agreement), lockstep_(lockstep), region_(region) {}

  // Returns whether it has found one of another history.
  bool Advance();
  void Describe(const ClusterConfig& config, proto::Report& report) const;
  // Whether every version that a site has named is known to be this run's, and is no later.
  [[nodiscard]] bool AllWithin(VersionNumber version) const {
    return newest_ <= version && region_.view().unvouched.empty();
  }
  [[nodiscard]] const JoiningPoint& joining_point() const { return joining_point_; }

 private:
  void FindJoiningPoint(std::uint64_t newcomer);
  // Empty while it can't tell yet.
  std::optional<bool> Judge(const Version& version);

  Agreement& agreement_;
  const Lockstep& lockstep_;
  RegionalTier& region_;
  VersionNumber newest_ = 0;                                           // That it has vouched for.
  std::map<std::pair<std::uint64_t, Digest>, std::uint64_t> tickets_;  // Of Agreement::Confirm.
  JoiningPoint joining_point_{.newcomer = 0};
  std::uint64_t asked_for_ = 0;  // The last newcomer that `joining_ticket_` covers.
  std::optional<std::uint64_t> joining_ticket_;
};

}  // namespace headwater
