#include "admin/ledger_walk.h"

#include <fmt/format.h>

#include <thread>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kEntriesAtOnce = 1024;
constexpr auto kPollPeriod = std::chrono::milliseconds(250);
// After this, a hub must show that the run is quiet, and not that it is cut off.
constexpr auto kLongestQuiet = std::chrono::seconds(3);

}  // namespace

Status ReadOrFollow(bool follow, const std::function<Status()>& read) {
  for (std::string said;; std::this_thread::sleep_for(4 * kPollPeriod)) {
    Status status = read();
    if (status.ok() || !follow || status.error().code != ErrorCode::kUnavailable) return status;
    if (std::exchange(said, status.error().message) != status.error().message) {
      fmt::print(stderr, "trying again: {}\n", said);
    }
  }
}

Status WalkLedger(AnyHub& hubs, std::uint64_t& next, std::uint64_t last_index,
                  const std::function<Status(proto::Answer::Entries)>& take) {
  for (Instant heard_at = Clock::now(); next <= last_index;) {
    const bool is_quiet = Clock::now() >= heard_at + kLongestQuiet;
    if (is_quiet) hubs.Doubt();
    proto::Question question;
    question.mutable_entries()->set_first_index(next);
    question.mutable_entries()->set_most(std::min(last_index - next + 1, kEntriesAtOnce));
    auto answer = hubs.Ask(is_quiet ? AnyHub::Proof::kMajority : AnyHub::Proof::kNone, question,
                           proto::Answer::kEntries);
    HW_TRY(answer);
    const int count = answer->entries().manifests_size();
    next += count;
    HW_TRY(take(std::move(*answer->mutable_entries())));
    if (count == 0) std::this_thread::sleep_for(kPollPeriod);
    if (count > 0 || is_quiet) heard_at = Clock::now();
  }
  return {};
}

}  // namespace headwater
