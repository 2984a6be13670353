#include "hub/machines/copy_deal.h"

#include <tuple>
#include <vector>

namespace headwater {

CopyOrders DealCopies(MachineId self, std::span<const Stance> stances, std::uint32_t stripes) {
  std::vector<std::size_t> loads;
  for (const Stance& stance : stances) loads.push_back(stance.copies.kept.count());
  // A copy moves only to a spare, so that one change in the region doesn't move them all.
  const auto rank = [&](MachineId machine) {
    return std::pair(!stances[machine].willing, machine);
  };
  const auto fitness = [&](MachineId machine) {
    return std::tuple(!stances[machine].willing, loads[machine], machine);
  };
  CopyOrders orders;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    std::optional<MachineId> keeper;
    std::optional<MachineId> warm;
    std::optional<MachineId> taker;
    for (MachineId machine = 0; machine < stances.size(); ++machine) {
      const Stance& stance = stances[machine];
      if (stance.claim && stance.claim->stripe == stripe) continue;
      // A spare makes room for stripe 0, since a ledger can't be borrowed.
      const bool has_room = loads[machine] < kMostCopies || (stripe == 0 && stance.willing);
      if (stance.copies.kept[stripe]) {
        if (!keeper || rank(machine) < rank(*keeper)) keeper = machine;
        if (stance.copies.warm[stripe] && (!warm || rank(machine) < rank(*warm))) warm = machine;
        if (machine == self) orders.keep.set(stripe);
      } else if (stance.copies.takes_more && has_room &&
                 (!taker || fitness(machine) < fitness(*taker))) {
        taker = machine;
      }
    }
    if (taker && (!keeper || (stances[*taker].willing && !stances[*keeper].willing))) {
      ++loads[*taker];
      if (*taker == self) orders.keep.set(stripe);
    }
    orders.drop[stripe] = warm && (!orders.keep[stripe] || rank(*warm) < rank(self));
  }
  orders.keep &= ~orders.drop;
  for (std::uint32_t stripe = stripes - 1; orders.keep.count() > kMostCopies; --stripe)
    orders.keep.reset(stripe);
  return orders;
}

}  // namespace headwater
