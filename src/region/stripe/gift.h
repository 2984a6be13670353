// What has arrived of a site's P at a stripe that lacks its own. It outlasts connections and
// shifts, so that any rank with the same values can go on where the last one stopped.
#pragma once

#include <map>
#include <vector>

#include "region/stripe/model_trail.h"

namespace headwater::regional {

class Gift {
 public:
  // These ranks give it from now on. It drops what none of them holds, and what is unsound.
  void Begin(const std::vector<HeldModel>& givers);
  void Add(const HeldModel& giver, StagedPart more);

  [[nodiscard]] std::size_t RunsOf(const HeldModel& giver) const;
  [[nodiscard]] Squares squares() const;
  [[nodiscard]] std::vector<HeldModel> givers() const;
  WeightedUpdate Take();

 private:
  std::map<HeldModel, StagedPart> parts_;
};

}  // namespace headwater::regional
