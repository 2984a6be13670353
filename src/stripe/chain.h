// Which payloads rebuild which version, by the ledger, and which of them this stripe holds.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "stripe/archive.h"

namespace headwater {

class Chain {
 public:
  Chain(const StripeContext& context, Archive& archive);

  // For a version in the ledger.
  [[nodiscard]] bool HoldsStep(std::uint64_t version) const;
  // The versions of the sealed checkpoints that the ledger knows, oldest first.
  [[nodiscard]] std::vector<std::uint64_t> Checkpoints() const;
  // Whether the disk alone rebuilds `version`.
  [[nodiscard]] bool Rebuilds(std::uint64_t version) const;

  // The damaged payloads that lack shards.
  [[nodiscard]] std::vector<WantedPayload> Repairs() const;

  // Keeps what the peer is about to fetch, for a while, and says what there is.
  proto::Inventory Lease(RegionId peer, std::uint64_t from_version);
  // Drops what is behind this hub's own checkpoints, and the steps that lost.
  void Truncate(std::uint64_t applied, const std::vector<Digest>& needed);

 private:
  struct Hold {
    std::uint64_t from_version = 0;
    Instant until;
  };

  const StripeContext& context_;
  Archive& archive_;
  std::map<RegionId, Hold> leases_;
};

}  // namespace headwater
