// How much a site trains, by its own counts.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/median.h"
#include "headwater/unit.h"

namespace headwater {

struct Throughput {
  double step_tokens = 0;
  double steps_s = 0;
  Unit unit = Unit::kUnknown;

  [[nodiscard]] double tokens_s() const { return step_tokens * steps_s; }
};

// Of each figure apart. Zeros if there is none.
inline Throughput MedianOf(std::span<const Throughput> sites) {
  std::vector<double> step_tokens;
  std::vector<double> steps_s;
  for (const Throughput& site : sites) {
    step_tokens.push_back(site.step_tokens);
    steps_s.push_back(site.steps_s);
  }
  return {LowerMedian(std::move(step_tokens)), LowerMedian(std::move(steps_s))};
}

// What a site's later counts are compared with.
struct Precedent {
  Throughput throughput;
  double size = 0;          // The root mean square of an update, divided by the root of its steps.
  std::uint32_t ranks = 0;  // Zero if that isn't known.
};

// Of three, the middle one is right even if one was miscounted.
inline constexpr std::size_t kLeastPrecedents = 3;

}  // namespace headwater
