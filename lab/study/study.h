// Trains the stand-in on many sites in one process, in virtual time.
#pragma once

#include <vector>

#include "headwater/result.h"
#include "study/settings.h"

namespace headwater::lab {

struct LossPoint {
  double step = 0;
  double loss = 0;
  double bits = 0;  // A value, in all the steps so far.
  friend bool operator==(const LossPoint&, const LossPoint&) = default;
};

// The validation loss of acknowledged versions, and last that of the closing version. It ends early
// if the model diverges. The number of threads doesn't change the result.
Result<std::vector<LossPoint>> RunStudy(const StudySettings& settings);

}  // namespace headwater::lab
