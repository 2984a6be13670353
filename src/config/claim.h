// A machine's right to a stripe of its region's hub.
#pragma once

#include <cstdint>
#include <tuple>

#include "base/layout.h"
#include "config/config.h"

namespace headwater {

struct Claim {
  StripeId stripe = 0;
  // The hub's last incarnation in the ledger under which the machine held it. 0 if there was none.
  std::uint64_t incarnation = 0;

  friend bool operator==(const Claim&, const Claim&) = default;
};

// Of two claims to one stripe, the higher incarnation wins, then the home machine, then the lower
// index.
inline bool Outranks(MachineId machine, const Claim& claim, MachineId rival, const Claim& rivals) {
  return std::tuple(claim.incarnation, machine == HomeOf(claim.stripe), rival) >
         std::tuple(rivals.incarnation, rival == HomeOf(rivals.stripe), machine);
}

}  // namespace headwater
