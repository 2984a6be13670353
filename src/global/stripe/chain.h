// Which payloads rebuild which version, by the ledger, and which of them this stripe holds.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/archive.h"

namespace headwater {

class Chain {
 public:
  Chain(const StripeContext& context, Archive& archive);

  [[nodiscard]] bool HoldsStep(std::uint64_t version) const;
  // The versions of the sealed checkpoints that the ledger knows, oldest first.
  [[nodiscard]] std::vector<std::uint64_t> Checkpoints() const;
  // The first step that a model which needs `next_step` can't get past with this disk.
  [[nodiscard]] std::uint64_t FirstLacking(std::uint64_t next_step) const;
  // Whether the disk alone rebuilds `version`.
  [[nodiscard]] bool Rebuilds(std::uint64_t version) const;
  // Adds the names of the payloads that do so, if it does.
  void ListSources(std::uint64_t version, std::vector<Digest>& names) const;

  // The damaged payloads that lack shards.
  [[nodiscard]] std::vector<WantedPayload> Repairs() const;

  // The kept versions that this stripe lacks, and can't make from its own disk. First those that
  // an operator asked for, and then the newest.
  [[nodiscard]] std::vector<WantedPayload> LostHistory() const;
  // A kept version that it lacks, and can make. Pins and a restore's undo are protected.
  [[nodiscard]] std::optional<std::uint64_t> NextToKeep(bool is_protected) const;
  void DescribeHistory(std::optional<std::uint64_t> applied, proto::StripeReport& report) const;

  // Keeps what the peer is about to fetch, for a while, and says what there is.
  proto::Inventory Lease(RegionId peer, std::uint64_t from_version);
  // Drops what is behind this hub's own checkpoints, but for kept versions, and the steps that
  // lost. One checkpoint from before `unproven_from` stays, with the steps after it.
  void Truncate(std::uint64_t applied, std::vector<Digest> needed,
                std::uint64_t unproven_from = UINT64_MAX);

 private:
  struct Hold {
    std::uint64_t from_version = 0;
    Instant until;
  };

  // The first step that follows the newest checkpoint up to `version`.
  [[nodiscard]] std::uint64_t FirstStepFor(std::uint64_t version) const;
  // The oldest step that peers may lease, if this hub needs nothing before `floor`.
  [[nodiscard]] std::uint64_t OldestToLease(std::uint64_t floor) const;
  [[nodiscard]] const Digest& NameOf(const proto::Kept& kept) const;

  const StripeContext& context_;
  Archive& archive_;
  std::map<RegionId, Hold> leases_;
};

}  // namespace headwater
