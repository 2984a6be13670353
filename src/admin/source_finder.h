// Chooses the hub that a command takes a version from.
#pragma once

#include <thread>

#include "admin/reader_arguments.h"
#include "client/reader/hub_channel.h"
#include "folder/cluster_folder.h"

namespace headwater {

inline constexpr Duration kAskAgainAfter = std::chrono::milliseconds(100);

// Repeats `attempt` while it gives kUnavailable, for about `timeout`.
template <typename Attempt>
auto Persist(Duration timeout, const Attempt& attempt) {
  for (const Instant deadline = Clock::now() + timeout;;
       std::this_thread::sleep_for(kAskAgainAfter)) {
    auto result = attempt();
    if (result.ok() || result.error().code != ErrorCode::kUnavailable || Clock::now() >= deadline) {
      return result;
    }
  }
}

struct Source {
  RegionId region = 0;
  std::uint64_t at_least = 0;  // The version that was acknowledged, if the newest is wanted.
  Manner manner;         // It is on the budget if this machine is known to be in another region.
  bool is_near = false;  // This machine is known to be in the hub's region.

  // Another of the hub's machines may answer the next question.
  [[nodiscard]] Status Admits(const Version& version) const;
  [[nodiscard]] Result<std::unique_ptr<HubChannel>> Dial(const ClusterFolder& cluster,
                                                         Duration timeout) const;
};

// Unless a region is named, it asks only the one that the folder's credentials are of.
Result<Source> FindSource(const ClusterFolder& cluster, SourceArguments arguments);

}  // namespace headwater
