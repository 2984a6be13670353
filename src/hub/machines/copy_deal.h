// Decides which machine of a region keeps the copy of each stripe.
#pragma once

#include <span>

#include "hub/machines/stance.h"

namespace headwater {

// A copy writes as much as its stripe does, so this bounds the load on a disk at any model's size.
inline constexpr std::size_t kMostCopies = 4;

// For a machine's keeper. It leaves alone a copy that is in neither.
struct CopyOrders {
  StripeSet keep;
  StripeSet drop;
};

// From a machine's keeper. It has deleted the copies that failed, as for want of room.
struct CopyReport {
  StripeSet warm;
  StripeSet failed;
};

// Machines that hear the same stances come to one keeper for each stripe: a spare if one has room,
// and otherwise another stripe's holder. `stances` are by machine, and empty for one that is
// unheard.
CopyOrders DealCopies(MachineId self, std::span<const Stance> stances, std::uint32_t stripes);

}  // namespace headwater
