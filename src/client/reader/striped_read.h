// Takes one version of a model straight from a hub's stripes, all at once.
#pragma once

#include <vector>

#include "base/ids.h"
#include "client/reader/stripe_finder.h"

namespace headwater {

class StripedRead {
 public:
  // A stripe that is away or busy is asked again for `patience`, and for as long again if it moves.
  StripedRead(const std::shared_ptr<StripeFinder>& finder, Duration timeout, Duration patience);

  // Fails with kNotFound if a stripe no longer holds the version. It may then be called again.
  Status Pull(std::uint64_t version, ModelBuilder& builder);
  // The same for one stripe. Each may have a thread of its own.
  Status PullStripe(const proto::Question::Pull& pull, ValueTaker& part);
  [[nodiscard]] std::uint32_t stripes() const {
    return static_cast<std::uint32_t>(channels_.size());
  }

 private:
  Status PullPart(StripeId stripe, std::uint64_t version, ModelBuilder& builder);

  std::vector<StripeChannel> channels_;
  Duration patience_;
};

// New connections to the stripes that hold it. `version` must come from a Reader.
StripedRead StripesOf(const HeldVersion& version);

}  // namespace headwater
