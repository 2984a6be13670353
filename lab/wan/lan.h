// One region's own network, on a thread of its own: all links have the same rate, and each
// pair of them the same round trip.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "headwater/result.h"
#include "wan/network.h"
#include "wan/switch.h"

namespace headwater::wan {

class Lan {
 public:
  Lan(const Wiring& wiring, Link link, Duration round_trip);

  // Leaves the calling thread in the LAN's namespace.
  Status Start();

  [[nodiscard]] std::uint64_t overflowed() const { return overflowed_; }

 private:
  void Run(const std::stop_token& stop);

  int namespace_;
  Network network_;
  Switch ports_;
  std::atomic<std::uint64_t> overflowed_ = 0;
  std::jthread thread_;
};

}  // namespace headwater::wan
