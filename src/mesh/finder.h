// Decides which machines of one peer to dial, to find the one that holds this mesh's stripe.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "config/config.h"

namespace headwater {

// The favourite is the machine that last worked. Attempts overlap, so neither a healed path nor a
// machine that swallows packets is left to TCP's back-off. A machine that has accepted a connection
// and says nothing, as a paused one does, holds up no other.
class Finder {
 public:
  Finder(std::uint32_t stripe, std::uint32_t stripes, std::size_t machines);

  // `open` connections to the favourite work, and `wanted` should. Returns one entry for each dial,
  // and at most `allowed`.
  std::vector<MachineId> Due(Instant now, std::size_t open, std::size_t wanted,
                             std::size_t allowed = SIZE_MAX);
  // TCP has connected. Returns whether to go on, and EndHandshake must then follow. Surplus
  // handshakes would bury a hub that is slow.
  bool BeginHandshake(MachineId machine, std::size_t open, std::size_t wanted);
  void EndHandshake(MachineId machine) { --machines_[machine].handshakes; }

  // The machine has the stripe, by its own word.
  void Prefer(MachineId machine);
  // The machine has the stripe, and nothing more is wanted of the peer for now.
  void Rest(MachineId machine, Instant until);
  // The machine answered, and is of no use for now.
  void Avoid(MachineId machine, Instant now);

  [[nodiscard]] MachineId favourite() const { return favourite_; }

 private:
  struct Machine {
    std::size_t handshakes = 0;
    Instant avoid_until;
  };

  [[nodiscard]] std::size_t Missing(MachineId machine, std::size_t open, std::size_t wanted) const;
  std::optional<MachineId> NextOther(Instant now);

  std::vector<MachineId> order_;
  std::vector<Machine> machines_;
  MachineId favourite_;
  std::size_t turn_ = 0;  // In `order_`.
  std::size_t vain_rounds_ = 0;
  Instant dial_at_;
};

}  // namespace headwater
