#include "wan/ports.h"

#include <netinet/ip.h>

#include <algorithm>
#include <cstring>

namespace headwater::wan {

Ports::Ports(const Wiring& wiring) {
  for (const Port& port : wiring.ports)
    by_interface_[port.interface] = by_address_[port.address] = port;
}

std::optional<Packet> Ports::Address(ByteView ip, int interface) const {
  iphdr header{};
  if (ip.size() < kIpHeaderBytes) return std::nullopt;
  std::memcpy(&header, ip.data(), kIpHeaderBytes);
  const auto from = by_interface_.find(interface);
  const auto to = by_address_.find(ntohl(header.daddr));
  if (from == by_interface_.end() || to == by_address_.end()) return std::nullopt;
  return Packet{.from = from->second.link,
                .to = to->second.link,
                .ip_bytes = ntohs(header.tot_len),
                .interface = to->second.interface};
}

void Ports::BeginBatch(Instant now) {
  last_batch_ = std::exchange(batch_, now);
  batch_stamp_ = std::chrono::system_clock::now().time_since_epoch();
}

// The clamp makes a jump of the wall clock harmless.
Instant Ports::TimeOf(Duration stamp) const {
  return std::clamp(batch_ - (batch_stamp_ - stamp), last_batch_, batch_);
}

}  // namespace headwater::wan
