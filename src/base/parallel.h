// Spreads independent pieces of work over threads.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace headwater {

// Calls work(0) to work(count - 1), on this thread and up to `threads` - 1 others.
inline void ParallelFor(std::size_t threads, std::size_t count,
                        const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take = [&] {
    for (std::size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < std::min(threads, count)) helpers.emplace_back(take);
  take();
}

// For a hub's pass over this many values. Memory bandwidth gives little beyond four.
inline std::size_t ThreadsForPass(std::uint64_t values) {
  constexpr std::uint64_t kMostThreads = 4;
  constexpr std::uint64_t kValuesPerThread = 2 << 20;
  return std::clamp<std::uint64_t>(values / kValuesPerThread, 1, kMostThreads);
}

}  // namespace headwater
