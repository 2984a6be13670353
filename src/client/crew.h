// Splits one pass over the weights among a few threads.
#pragma once

// clang-format off
#include <utility>  // Asio 1.22 uses std::exchange without including this.
#include <asio/thread_pool.hpp>
// clang-format on
#include <cstddef>
#include <functional>

namespace headwater {

class Crew {
 public:
  // Takes no more threads than this process may run at once, and one for a small `values`.
  explicit Crew(std::size_t values);

  // Calls `work` with each index below `count`, and returns when all are done. The caller works
  // too, and never waits for a thread that the system hasn't yet run.
  void ForEach(std::size_t count, const std::function<void(std::size_t)>& work);

 private:
  std::size_t extra_threads_;
  asio::thread_pool pool_;
};

}  // namespace headwater
