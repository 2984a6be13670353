#include "base/parallel.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

namespace headwater {
namespace {

struct Pass {
  // Returns false once every piece has been taken.
  bool DoPiece() noexcept {
    const std::size_t index = next++;
    if (index < count) work(index);
    return index < count;
  }
  void Drain() noexcept {
    while (DoPiece()) {
    }
  }

  const std::function<void(std::size_t)>& work;
  const std::size_t count;
  const bool urgent;
  std::atomic<std::size_t> next = 0;
  // The pool's mutex guards these.
  std::size_t helpers = 0;
  std::condition_variable helper_left;
};

// Gains threads as passes need them, until they and one caller fill the process's cores. Idle
// threads sleep rather than spin, since a site shares its cores with the training loop.
class Pool {
 public:
  void Run(Pass& pass, std::size_t helpers) {
    std::unique_lock lock(mutex_);
    for (std::size_t helper = 0; helper < std::min(helpers, most_threads_); ++helper) {
      (pass.urgent ? urgent_ : normal_).push_back(&pass);
      if (urgent_.size() + normal_.size() > idle_threads_ && threads_ < most_threads_) AddThread();
      invited_.notify_one();
    }
    NoteUrgent();
    lock.unlock();
    pass.Drain();
    lock.lock();
    // A helper that leaves for urgent work renews its invitation, so they are withdrawn each time.
    pass.helper_left.wait(lock, [&] {
      std::erase(pass.urgent ? urgent_ : normal_, &pass);
      NoteUrgent();
      return pass.helpers == 0;
    });
  }

 private:
  void NoteUrgent() { urgent_waits_ = urgent_.size() > idle_threads_; }

  void AddThread() {
    ++threads_;
    ++idle_threads_;
    std::thread([this] { Help(); }).detach();
  }

  [[noreturn]] void Help() {
    // Signals belong to the program's own threads.
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex_);
    for (;;) {
      invited_.wait(lock, [this] { return !urgent_.empty() || !normal_.empty(); });
      std::deque<Pass*>& invitations = urgent_.empty() ? normal_ : urgent_;
      Pass& pass = *invitations.front();
      invitations.pop_front();
      --idle_threads_;
      ++pass.helpers;
      NoteUrgent();
      lock.unlock();
      bool more = pass.DoPiece();
      while (more && (pass.urgent || !urgent_waits_)) more = pass.DoPiece();
      lock.lock();
      if (more) normal_.push_front(&pass);
      ++idle_threads_;
      if (--pass.helpers == 0) pass.helper_left.notify_one();
    }
  }

  const std::size_t most_threads_ = Cores() - 1;
  std::mutex mutex_;
  std::condition_variable invited_;
  // A pass is listed once for each helper that it could still use.
  std::deque<Pass*> urgent_;
  std::deque<Pass*> normal_;
  std::atomic<bool> urgent_waits_ = false;  // For more threads than are idle.
  std::size_t threads_ = 0;
  std::size_t idle_threads_ = 0;
};

}  // namespace

std::size_t Cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof(allowed), &allowed) != 0) return 1;
  return static_cast<std::size_t>(CPU_COUNT(&allowed));
}

void ParallelFor(std::size_t threads, std::size_t count,
                 const std::function<void(std::size_t)>& work, Urgency urgency) {
  Pass pass{.work = work, .count = count, .urgent = urgency == Urgency::kUrgent};
  threads = std::min(threads, count);
  if (threads <= 1) {
    pass.Drain();
    return;
  }
  // Never destroyed, so that exit needn't wait for threads, which a forked child doesn't have.
  static Pool& pool = *new Pool;
  pool.Run(pass, threads - 1);
}

}  // namespace headwater
