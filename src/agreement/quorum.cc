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

std::uint32_t Quorum::Trusted(const DiskCount& replies) const {
  std::uint32_t suspects = rollbacks();
  // With every replica heard there is nobody left to wait for, so the disks known to be lost are
  // set against the allowance. Otherwise a power cut that destroyed one of three would end the run.
  if (replies.intact + replies.restarted + replies.blank == size() && replies.blank <= suspects) {
    suspects -= replies.blank;
  }
  return replies.intact + replies.restarted - std::min(replies.restarted, suspects);
}

std::uint32_t Quorum::Shortfall(const DiskCount& replies) const {
  const std::uint32_t needed = size() - majority() + 1;
  return needed - std::min(needed, Trusted(replies));
}

std::uint32_t Quorum::TenureShortfall(const DiskCount& replies) const {
  const std::uint32_t needed = std::min(majority(), size() - 1);
  return needed - std::min(needed, Trusted(replies));
}

VoterId Quorum::OwnerOf(Ballot ballot) const {
  return static_cast<VoterId>((ballot + size() - 1) % size());
}

Ballot Quorum::BallotAbove(Ballot ballot, VoterId owner) const {
  return ballot + 1 + (owner + size() - OwnerOf(ballot + 1)) % size();
}

}  // namespace headwater::paxos
