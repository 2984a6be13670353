// Keeps a version on a hub's disks while it is read.
#pragma once

#include <memory>
#include <thread>

#include "client/reader/stripe_finder.h"

namespace headwater {

// Each stripe keeps the version for as long as one connection lives. So it is let go at once if
// this process dies, and when the hub closes idle connections if the process is paused or cut off.
class VersionHold {
 public:
  // Fails with kNotFound if a stripe no longer has the version.
  static Result<std::unique_ptr<VersionHold>> Take(const std::shared_ptr<StripeFinder>& finder,
                                                   std::uint64_t version, Duration timeout);

  ~VersionHold();

 private:
  std::vector<std::jthread> renewers_;  // One each, so that a silent stripe holds up no other.
};

}  // namespace headwater
