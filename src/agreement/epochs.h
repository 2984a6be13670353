// An epoch names one life of a replica, and with spares also its machine.
#pragma once

#include <algorithm>
#include <optional>

#include "config/config.h"

namespace headwater::paxos {

// A formatted replica takes it without announcing it, so no recovery may pick it.
inline constexpr std::uint64_t kFirstEpoch = 1;
inline constexpr std::uint64_t kMachines = kMaxStripes + kMaxSpares;

// Two machines of a region may recover at once. With one epoch, both would vote.
inline std::uint64_t EpochAfter(std::uint64_t newest, std::optional<MachineId> machine) {
  if (!machine) return std::max(newest, kFirstEpoch) + 1;
  return (newest / kMachines + 1) * kMachines + *machine;
}

// The machine that announced this epoch, in a region with spares.
inline MachineId MachineOfEpoch(std::uint64_t epoch) {
  return static_cast<std::uint32_t>(epoch < kMachines ? 0 : epoch % kMachines);
}

}  // namespace headwater::paxos
