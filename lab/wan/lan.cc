#include "wan/lan.h"

#include <poll.h>

#include "base/try.h"

namespace headwater::wan {
namespace {

constexpr std::chrono::milliseconds kCountPeriod{100};

}  // namespace

Lan::Lan(const Wiring& wiring, Link link, Duration round_trip)
    : namespace_(wiring.switch_namespace),
      network_(wiring.ports.size(), wiring.mtu, 0),
      ports_(wiring, Switch::Kind::kLan) {
  for (RegionId host = 0; host < network_.regions(); ++host) {
    network_.SetLink(host, link);
    for (RegionId other = 0; other < host; ++other) network_.SetRoundTrip(host, other, round_trip);
  }
}

Status Lan::Start() {
  HW_TRY(EnterNamespace(namespace_));
  HW_TRY(ports_.Open());
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
  return {};
}

void Lan::Run(const std::stop_token& stop) {
  Instant count_at;
  while (!stop.stop_requested()) {
    const Instant now = Clock::now();
    ports_.Collect(network_, now);
    ports_.Deliver(network_.Advance(now));
    if (now >= count_at) {
      overflowed_ = ports_.Overflowed();
      count_at = now + kCountPeriod;
    }
    if (network_.idle()) {
      pollfd readable{ports_.descriptor(), POLLIN};
      ::poll(&readable, 1, kCountPeriod.count());
    } else {
      std::this_thread::sleep_until(now + network_.tick());
    }
  }
}

}  // namespace headwater::wan
