#include "client/crew.h"

#include <sched.h>

#include <algorithm>
#include <asio/post.hpp>
#include <atomic>
#include <latch>
#include <memory>

namespace headwater {
namespace {

constexpr std::size_t kValuesPerThread = std::size_t{4} << 20;
constexpr std::size_t kMaxThreads = 8;

std::size_t ExtraThreads(std::size_t values) {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof(allowed), &allowed) != 0) return 0;
  const auto cores = static_cast<std::size_t>(CPU_COUNT(&allowed));
  return std::min({values / kValuesPerThread, cores - 1, kMaxThreads - 1});
}

struct Pass {
  explicit Pass(std::size_t count) : unfinished(static_cast<std::ptrdiff_t>(count)) {}
  std::atomic<std::size_t> next = 0;
  std::latch unfinished;
};

}  // namespace

Crew::Crew(std::size_t values) : extra_threads_(ExtraThreads(values)), pool_(extra_threads_) {}

void Crew::ForEach(std::size_t count, const std::function<void(std::size_t)>& work) {
  const auto pass = std::make_shared<Pass>(count);
  // A thread that starts after the pass has ended finds no index left, so it never touches `work`.
  const auto drain = [pass, count, &work] {
    for (std::size_t index = pass->next++; index < count; index = pass->next++) {
      work(index);
      pass->unfinished.count_down();
    }
  };
  for (std::size_t thread = 0; thread < extra_threads_; ++thread) asio::post(pool_, drain);
  drain();
  pass->unfinished.wait();
}

}  // namespace headwater
