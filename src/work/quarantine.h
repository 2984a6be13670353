// The sites and regions whose work doesn't count, as the ledger has them.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "proto/manifest.pb.h"

namespace headwater {

// Hubs may fill half of these by themselves, so an operator always has room.
inline constexpr std::size_t kMostQuarantines = 2048;

proto::Quarantine MakeQuarantine(RegionId region, const std::string& site,
                                 proto::Quarantine::State state);
// In JSON and in tables.
const char* NameOf(proto::Quarantine::State state);

// An empty `site` stands for the whole region.
class Quarantines {
 public:
  using State = proto::Quarantine::State;

  // In the ledger's order.
  void Take(const proto::Manifest& manifest);

  // Of that entry alone.
  [[nodiscard]] State At(RegionId region, const std::string& site = {}) const;
  // Of the site's entry and its region's together.
  [[nodiscard]] State InForce(RegionId region, const std::string& site) const;
  [[nodiscard]] bool Has(const proto::Quarantine& entry) const {
    return At(entry.region(), entry.site()) == entry.state();
  }
  // Whether there is room for it, after `added` others.
  [[nodiscard]] bool Fits(const proto::Quarantine& entry, std::size_t added = 0) const;
  [[nodiscard]] proto::QuarantineList List() const;
  // Those that are in quarantine as a whole.
  [[nodiscard]] std::vector<RegionId> Regions() const;
  [[nodiscard]] std::uint64_t changed_at() const { return changed_at_; }

 private:
  std::map<std::pair<RegionId, std::string>, State> states_;
  std::uint64_t changed_at_ = 0;

  friend HW_FIELDS(Quarantines, a, b);
};

}  // namespace headwater
