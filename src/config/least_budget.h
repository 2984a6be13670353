// The thinnest budget that a hub can keep. Heartbeats, reports and their replies have fixed rates,
// and never wait for the budget.
#pragma once

#include <cstdint>

namespace headwater {

// Each is for one other region. Only the head takes part in agreement. With less, a worker would
// need over half a minute to connect.
inline constexpr int kLeastKbitSOfHead = 30;
inline constexpr int kLeastKbitSOfWorker = 16;

constexpr double LeastBudgetMbitS(std::uint32_t other_regions, std::uint32_t stripes) {
  return other_regions * (kLeastKbitSOfHead + (stripes - 1) * kLeastKbitSOfWorker) / 1000.0;
}

}  // namespace headwater
