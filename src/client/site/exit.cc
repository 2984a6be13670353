#include "client/site/exit.h"

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <set>

namespace headwater {
namespace {

// A thread may be held up in one of the program's callbacks, or be the one that exits.
constexpr std::chrono::seconds kStopWithin{5};

struct Running {
  std::mutex mutex;
  std::condition_variable ended;
  std::set<const std::function<void()>*> stops;
  bool is_exiting = false;
};

// Never destroyed, since threads outlive the exit's handlers.
Running*& TheRunning() {
  static auto* running = new Running;
  return running;
}

void StopAll() {
  Running& running = *TheRunning();
  std::unique_lock lock(running.mutex);
  running.is_exiting = true;
  for (const auto* stop : running.stops) (*stop)();
  running.ended.wait_for(lock, kStopWithin, [&] { return running.stops.empty(); });
}

// Handlers run in the reverse of their order, so this one comes just before such an OpenSSL's.
[[maybe_unused]] const int kStopsAtExit = std::atexit(StopAll);
// A forked child has none of the threads.
[[maybe_unused]] const int kForgetsInChild =
    ::pthread_atfork(nullptr, nullptr, [] { TheRunning() = new Running; });

}  // namespace

void RunBeforeExit(const std::function<void()>& work, const std::function<void()>& stop) {
  Running& running = *TheRunning();
  std::unique_lock lock(running.mutex);
  if (running.is_exiting) return;
  running.stops.insert(&stop);
  lock.unlock();
  work();
  lock.lock();
  running.stops.erase(&stop);
  running.ended.notify_all();
}

}  // namespace headwater
