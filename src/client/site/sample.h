// A few values of each parameter: enough to tell what happened to it, and cheap at every step.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/layout.h"

namespace headwater {

using Sample = std::vector<double>;

// The distance between the places in a tensor of `count` values. It has nothing in common with the
// usual widths, or with the period of a regular mask.
std::uint64_t SampleStride(std::uint64_t count);

// Infinite if a place that differs isn't finite.
double Distance(std::span<const double> left, std::span<const double> right);

}  // namespace headwater
