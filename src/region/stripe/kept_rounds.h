// What a machine keeps of its stripe's rounds from one shift to the next, and from head to head.
#pragma once

#include "base/floats.h"
#include "region/stripe/gift.h"
#include "region/stripe/model_trail.h"

namespace headwater::regional {

// One OrderRunner uses it at a time.
struct KeptRounds {
  Range values;  // The rest is of these.
  ModelTrail trail;
  Floats published;  // The trail's newest model, unless a shift's vectors have it.
  Gift gift;
  bool had_sites = false;  // In or since the last shift that had a model.
};

}  // namespace headwater::regional
