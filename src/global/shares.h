// What each delta of a cut is multiplied by. A pure state machine, which a new leader starts
// afresh.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/time.h"
#include "headwater/types.h"
#include "proto/global.pb.h"
#include "work/weigher.h"

namespace headwater {

class Sharer {
 public:
  explicit Sharer(std::uint64_t max_staleness) : max_staleness_(max_staleness) {}

  // Returns the deltas' shares in the step that follows version `parent`, and sets their cutbacks.
  // The shares leave room for each region that is `working` and has no delta in this cut.
  std::vector<float> Deal(std::span<proto::DeltaHeader> deltas, std::uint64_t parent,
                          const std::function<bool(RegionId)>& working, Instant now);

 private:
  std::uint64_t max_staleness_;
  Weigher weigher_;
};

}  // namespace headwater
