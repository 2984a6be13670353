// Finds two processes that serve as one machine of a hub. The one that answers at the machine's
// listed address stays, so every peer picks the same. A pure state machine.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "config/config.h"

namespace headwater {

class Twins {
 public:
  using Seat = std::pair<RegionId, MachineId>;

  // That process answered a dial to the seat's address, which began at `began`.
  void OnAnswer(const Seat& seat, std::uint64_t boot, Instant began);
  // That process has dialled this one. Returns whether another has answered for its seat since it
  // first did so. A restart looks different: the new process is the one that answers.
  bool OnCall(const Seat& seat, std::uint64_t boot, Instant now);

  // The region's last process that was found to be a twin, or zero.
  [[nodiscard]] std::uint64_t twin_of(RegionId region) const;

 private:
  struct Sighting {
    std::uint64_t boot = 0;
    Instant at;
  };

  std::map<Seat, Sighting> answered_;
  std::map<Seat, std::deque<Sighting>> callers_;  // The last few, as each was first seen.
  std::map<RegionId, std::uint64_t> twins_;
};

}  // namespace headwater
