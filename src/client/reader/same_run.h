// Keeps a reader to the run that it met first.
#pragma once

#include <optional>

#include "client/reader/hub_channel.h"

namespace headwater {

// A run from a backup may have the old run's addresses and credentials, and it numbers its entries
// and versions from the start again.
class SameRun {
 public:
  // Fails with kRefused if the hub has another run than in an earlier call.
  Status Check(HubChannel& hub);

 private:
  std::optional<Digest> first_entry_;
};

}  // namespace headwater
