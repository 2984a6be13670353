// The passes over parameters that a Device holds. The host keeps P too, and so can take models and
// give them back while the loop makes no steps. journal/device.md has the reasons.
#pragma once

#include <memory>

#include "client/site/arithmetic.h"
#include "client/site/device.h"
#include "client/site/local_tensors.h"

namespace headwater {

// `tensors` were made with LocalTensors::Parameters::kElsewhere.
std::unique_ptr<Arithmetic> MakeDeviceArithmetic(const Layout& layout, const Packing& packing,
                                                 LocalTensors tensors, Device& device);

}  // namespace headwater
