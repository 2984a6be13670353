#include "net/descriptors.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/time.h"

namespace headwater {
namespace {

constexpr std::size_t kMostReserved = 4096;
constexpr Duration kShortageLasts = std::chrono::seconds(10);

std::atomic<Instant>& ShortUntil() {
  static std::atomic<Instant> until = Instant::min();
  return until;
}

// Read each time, since `prlimit` can raise it while the process runs.
std::size_t Limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace

std::size_t ReservedDescriptors() { return std::min(Limit() / 4, kMostReserved); }

bool IsReserved(int descriptor) {
  return std::cmp_greater_equal(descriptor, Limit() - ReservedDescriptors());
}

std::string NoteDescriptorShortage() {
  ShortUntil() = Clock::now() + kShortageLasts;
  return DescriptorShortage();
}

std::string DescriptorShortage() {
  if (Clock::now() >= ShortUntil().load()) return "";
  return fmt::format(
      "the hub has no descriptor left for more sites, as it may open only {} files; raise its "
      "limit (LimitNOFILE, or `ulimit -Hn`)",
      Limit());
}

}  // namespace headwater
