#include "wan/lan.h"

#include <poll.h>

#include "base/try.h"

namespace headwater::wan {
namespace {

constexpr std::chrono::milliseconds kCountPeriod{100};

}  // namespace

Lan::Lan(const Wiring& wiring, Link link, Duration round_trip)
    : network_(wiring.ports.size(), wiring.mtu, 0), router_(wiring) {
  network_.OnLoss([this](const Packet& packet) { router_.Drop({&packet, 1}); });
  for (RegionId host = 0; host < network_.regions(); ++host) {
    network_.SetLink(host, link);
    for (RegionId other = 0; other < host; ++other) network_.SetRoundTrip(host, other, round_trip);
  }
}

Status Lan::Start() {
  HW_TRY(router_.Open());
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
  return {};
}

void Lan::Run(const std::stop_token& stop) {
  Instant count_at;
  while (!stop.stop_requested()) {
    const Instant now = Clock::now();
    router_.Collect(network_, now);
    router_.Deliver(network_.Advance(now));
    if (now >= count_at) {
      overflowed_ = router_.Overflowed();
      count_at = now + kCountPeriod;
    }
    if (network_.idle()) {
      pollfd readable{router_.descriptor(), POLLIN};
      ::poll(&readable, 1, kCountPeriod.count());
    } else {
      std::this_thread::sleep_until(now + kTick);
    }
  }
}

}  // namespace headwater::wan
