// Spreads independent pieces of work over the process's one pool of threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace headwater {

// The cores that this process may run on.
std::size_t Cores();

enum class Urgency {
  kNormal,
  kUrgent,  // The pool's threads leave normal work for it, between two pieces.
};

// Calls work(0) to work(count - 1), on this thread and up to `threads` - 1 of the pool. It never
// waits for a thread that is busy or that the system hasn't yet run, so `work` must not wait for
// other indexes. Nor may it throw.
void ParallelFor(std::size_t threads, std::size_t count,
                 const std::function<void(std::size_t)>& work, Urgency urgency = Urgency::kNormal);

// For a hub's pass over this many values: all cores, unless a thread's share would be too short to
// pay for waking it.
inline std::size_t ThreadsForPass(std::uint64_t values) {
  constexpr std::uint64_t kValuesPerThread = 1 << 20;
  return 1 + values / kValuesPerThread;
}

}  // namespace headwater
