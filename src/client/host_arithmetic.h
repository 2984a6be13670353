// The passes over weights that are in this process's memory.
#pragma once

#include <memory>

#include "client/arithmetic.h"
#include "client/local_tensors.h"

namespace headwater {

// It stores P as fp32.
std::unique_ptr<Arithmetic> MakeHostArithmetic(LocalTensors tensors);

}  // namespace headwater
