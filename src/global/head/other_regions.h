// Works out what the other regions put into each version, by taking the region's own delta out of
// the step. So no swatch has to cross the WAN.
#pragma once

#include <cstdint>
#include <map>

#include "global/head/head_context.h"
#include "work/swatch.h"

namespace headwater {

// `step` is the swatch of that manifest's step.
ForeignWork ForeignWorkIn(const proto::Manifest& manifest, RegionId self, Swatch step,
                          const std::map<DeltaId, Swatch>& own_deltas);

class OtherRegions {
 public:
  explicit OtherRegions(const HeadContext& context) : context_(context) {}

  void OnSealed(const DeltaId& delta, const proto::Patches& patches);
  // `step` may lack some stripe's patches, and the result then has no swatch.
  ForeignWork In(VersionNumber version, const proto::Patches& step) const;

 private:
  const HeadContext& context_;
  std::map<DeltaId, Swatch> deltas_;  // The newest few.
};

}  // namespace headwater
