#include "base/runs.h"

#include <algorithm>

namespace headwater {

std::vector<HeldRun> HeldRunsOf(const Share& held, std::uint64_t parameter_values) {
  std::vector<HeldRun> runs;
  std::uint64_t limit = 0;  // Where the last run must end at the latest.
  held.ForEach([&](const Range& values) {
    const Range blocks = BlocksOf(values);
    for (std::uint64_t first = blocks.first; first < blocks.end(); first = limit) {
      if (first >= limit) {
        limit = (first / kRunValues + 1) * kRunValues;
        if (first < parameter_values) limit = std::min(limit, parameter_values);
        runs.push_back({{first, 0}});
      }
      HeldRun& run = runs.back();
      for (std::uint64_t gap = run.range.end(); gap < first; gap += kBlockValues) {
        run.gaps.set((gap - run.range.first) / kBlockValues);
      }
      run.range.count = std::min(blocks.end(), limit) - run.range.first;
    }
  });
  return runs;
}

std::vector<Range> RunsOf(const Layout& layout, const Range& values) {
  std::vector<Range> runs;
  for (const HeldRun& run : HeldRunsOf({values}, layout.parameter_values())) {
    runs.push_back(run.range);
  }
  return runs;
}

std::vector<Range> RunsOf(const Layout& layout) { return RunsOf(layout, {0, layout.values()}); }

Range PortionOf(const Range& stripe, std::uint32_t portion, std::uint32_t portions) {
  const auto start = [&](std::uint32_t index) {
    if (index == 0) return stripe.first;
    const std::uint64_t even = stripe.first + stripe.count * index / portions;
    return std::min(stripe.end(), (even + kRunValues - 1) / kRunValues * kRunValues);
  };
  return {start(portion), start(portion + 1) - start(portion)};
}

}  // namespace headwater
