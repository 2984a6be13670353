// What the leader's CutPolicy decides by.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "config/config.h"
#include "proto/manifest.pb.h"

namespace headwater {

struct HubFacts {
  // A delta that the next cut could hold.
  struct Delta {
    VersionNumber aimed_version = 0;
    bool held = false;  // Every owner has its pieces.
  };

  bool live = false;  // If not, the rest is what it last said.
  std::uint64_t process = 0;
  double uptime_s = 0;
  bool votes = false;
  bool leaving = false;
  bool current = false;
  VersionNumber applied_version = 0;
  double bytes_per_s = 1;             // Its link's, by its own estimate.
  std::bitset<kMaxRegions> no_route;  // Those that it reaches neither directly nor by a relay.

  // These three are zero until it has sealed a delta.
  double bytes_per_bit = 0;  // Of a delta.
  double step_s = 0;
  double tokens_per_s = 0;

  bool working = false;   // Its sites train.
  bool has_work = false;  // It could seal now.
  std::optional<Delta> delta;
};

struct RunFacts {
  std::uint32_t shards = 0;
  std::uint64_t values = 0;
  std::uint64_t buffer_values = 0;  // Of those. They cross the links exactly.
  VersionNumber next_version = 0;
  bool cut_is_open = false;
  double step_bytes_per_bit = 0;  // Of the last one. Zero until this leader has made one.
  proto::Drift drift;
  std::vector<HubFacts> hubs;  // By region.
};

}  // namespace headwater
