#include "cli/ledger_walk.h"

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

Status ReadAtAnyHub(const ClusterFolder& cluster, const ReaderArguments& arguments, bool follow,
                    const std::function<Status(const HubFinder::Hub&, HubChannel&)>& read) {
  std::uint64_t origin = 0;
  const auto attempt = [&]() -> Status {
    const auto found = FindServingHub(cluster, arguments.region, FromSeconds(arguments.timeout_s));
    HW_TRY(found);
    const auto address = AddressBook::Parse(found->address);
    HW_TRY(address);
    HubChannel hub(found->tls, *address, FromSeconds(arguments.timeout_s), origin);
    Status status = read(*found, hub);
    origin = hub.origin();
    return status;
  };
  for (std::string said;; std::this_thread::sleep_for(4 * kPollPeriod)) {
    Status status = attempt();
    if (status.ok() || !follow || status.error().code != ErrorCode::kUnavailable) return status;
    if (std::exchange(said, status.error().message) != status.error().message) {
      fmt::print(stderr, "trying again: {}\n", said);
    }
  }
}

Status WalkLedger(HubChannel& hub, std::uint64_t& next, std::uint64_t last_index,
                  const std::function<Status()>& confirm,
                  const std::function<Status(proto::Answer::Entries)>& take) {
  for (Instant heard_at = Clock::now(); next <= last_index;) {
    proto::Question question;
    question.mutable_entries()->set_first_index(next);
    question.mutable_entries()->set_most(std::min(last_index - next + 1, kEntriesAtOnce));
    auto answer = hub.Ask(question, proto::Answer::kEntries);
    HW_TRY(answer);
    const int count = answer->entries().manifests_size();
    next += count;
    HW_TRY(take(std::move(*answer->mutable_entries())));
    if (count == 0) std::this_thread::sleep_for(kPollPeriod);
    if (count == 0 && Clock::now() < heard_at + kLongestQuiet) continue;
    if (count == 0) HW_TRY(confirm());
    heard_at = Clock::now();
  }
  return {};
}

}  // namespace headwater
