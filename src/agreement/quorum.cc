#include "agreement/quorum.h"

#include <algorithm>

#include "base/check.h"

namespace headwater::paxos {

Quorum::Quorum(std::vector<RegionId> replicas) : replicas_(std::move(replicas)) {
  HW_CHECK(!replicas_.empty());
}

std::optional<VoterId> Quorum::VoterIdOf(RegionId region) const {
  const auto found = std::ranges::find(replicas_, region);
  if (found == replicas_.end()) return std::nullopt;
  return static_cast<VoterId>(found - replicas_.begin());
}

std::uint32_t Quorum::rollbacks() const {
  if (size() >= 5) return 2;
  return size() >= 2 ? 1 : 0;
}

// An empty disk says nothing about the others, so it leaves as many of them in doubt.
std::uint32_t Quorum::Trusted(const DiskCount& replies) const {
  return replies.intact + replies.restarted - std::min(replies.restarted, rollbacks());
}

std::uint32_t Quorum::Shortfall(const DiskCount& replies) const {
  const std::uint32_t needed = size() - majority() + 1;
  return needed - std::min(needed, Trusted(replies));
}

std::uint32_t Quorum::TenureShortfall(const DiskCount& replies) const {
  const std::uint32_t needed = std::min(majority(), size() - 1);
  return needed - std::min(needed, Trusted(replies));
}

// The claimant's own disk counts as empty. Once every replica has recorded the claim, nobody is
// left to tell, so the empty disks are set against r.
std::uint32_t Quorum::ClaimShortfall(const DiskCount& replies) const {
  const std::uint32_t valid = replies.intact + replies.restarted;
  if (valid + replies.blank < size() || replies.blank > rollbacks())
    return TenureShortfall(replies);
  return TenureShortfall(
      {.intact = valid - std::min(replies.restarted, rollbacks() - replies.blank)});
}

VoterId Quorum::OwnerOf(Ballot ballot) const {
  return static_cast<VoterId>((ballot + size() - 1) % size());
}

Ballot Quorum::BallotAbove(Ballot ballot, VoterId owner) const {
  return ballot + 1 + (owner + size() - OwnerOf(ballot + 1)) % size();
}

}  // namespace headwater::paxos
