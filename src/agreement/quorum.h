// Who the replicas are, and how many of them are enough.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headwater/types.h"

namespace headwater::paxos {

// A replica's place in the list of replicas.
using VoterId = Numbered<struct VoterKind, std::uint32_t>;

// Replies to a round of recovery, by the state of the disk behind each.
struct DiskCount {
  std::uint32_t intact = 0;
  std::uint32_t restarted = 0;
  std::uint32_t blank = 0;
};

// Whether a spare may take a replica's stripe 0. With two replicas, each head and the other's spare
// would be a majority, and neither pair would hear of the other.
constexpr bool HeadsMayMove(std::size_t replicas) { return replicas != 2; }

class Quorum {
 public:
  explicit Quorum(std::vector<RegionId> replicas);

  [[nodiscard]] const std::vector<RegionId>& replicas() const { return replicas_; }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(replicas_.size()); }
  [[nodiscard]] std::optional<VoterId> VoterIdOf(RegionId region) const;

  [[nodiscard]] std::uint32_t majority() const { return size() / 2 + 1; }
  // How many disks may be lost or rolled back at once.
  [[nodiscard]] std::uint32_t rollbacks() const;
  // How many more intact replies recovery needs, so that every majority has a member among those
  // that remember it.
  [[nodiscard]] std::uint32_t Shortfall(const DiskCount& replies) const;
  // The same with spares. Every later recovery must hear of a takeover, even one that counts the
  // replaced head among its replies.
  [[nodiscard]] std::uint32_t TenureShortfall(const DiskCount& replies) const;
  // The same for the round that only has a tenure recorded, and adopts nothing.
  [[nodiscard]] std::uint32_t ClaimShortfall(const DiskCount& replies) const;

  // Each ballot belongs to one replica. Zero is no ballot.
  [[nodiscard]] VoterId OwnerOf(Ballot ballot) const;
  [[nodiscard]] Ballot BallotAbove(Ballot ballot, VoterId owner) const;

 private:
  [[nodiscard]] std::uint32_t Trusted(const DiskCount& replies) const;

  std::vector<RegionId> replicas_;
};

}  // namespace headwater::paxos
