// Preloaded into a hub's process, this gives it a disk that writes HEADWATER_LAB_DISK_MB_S. A write
// goes to the page cache at once, and the file's fsync waits for those bytes. Reads are free.
#include <dlfcn.h>
#include <sys/types.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;

class Disk {
 public:
  void OnWrite(int descriptor, std::size_t bytes) {
    const std::scoped_lock lock(mutex_);
    unsynced_[descriptor] += bytes;
  }

  // Syncs that overlap take turns, and so share the rate.
  void AwaitSync(int descriptor) {
    std::unique_lock lock(mutex_);
    const auto bytes = static_cast<double>(std::exchange(unsynced_[descriptor], 0));
    Clock::time_point mine_ended = Clock::now();
    auto left = duration_cast<Clock::duration>(std::chrono::duration<double>(bytes / bytes_per_s_));
    for (; left > Clock::duration(); left -= kTurn) {
      mine_ended = free_at_ = std::max(free_at_, mine_ended) + std::min(left, kTurn);
      lock.unlock();
      std::this_thread::sleep_until(mine_ended);
      lock.lock();
    }
  }

 private:
  static constexpr Clock::duration kTurn = std::chrono::milliseconds(10);

  // NOLINTNEXTLINE(concurrency-mt-unsafe): no hub changes its environment.
  const double bytes_per_s_ = 1e6 * std::strtod(std::getenv("HEADWATER_LAB_DISK_MB_S"), nullptr);
  std::mutex mutex_;
  std::map<int, std::size_t> unsynced_;
  Clock::time_point free_at_;
};

// It outlives the process's other objects, which may still write as they end.
Disk& TheDisk() {
  static Disk& disk = *new Disk;
  return disk;
}

template <typename Function>
Function* Real(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* data, std::size_t bytes, off_t offset) {
  static const auto real = Real<decltype(pwrite)>("pwrite");
  TheDisk().OnWrite(descriptor, bytes);
  return real(descriptor, data, bytes, offset);
}

extern "C" int fsync(int descriptor) {
  static const auto real = Real<decltype(fsync)>("fsync");
  TheDisk().AwaitSync(descriptor);
  return real(descriptor);
}
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
