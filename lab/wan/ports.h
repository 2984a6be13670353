// Tells which links a packet uses, and when it set out, from what the kernel says of it.
#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>

#include "wan/namespaces.h"
#include "wan/network.h"

namespace headwater::wan {

// Waking on a tick costs far less than waking for each packet, and delays one by a tick at most.
inline constexpr Duration kTick = std::chrono::microseconds(500);
inline constexpr std::size_t kIpHeaderBytes = 20;

class Ports {
 public:
  explicit Ports(const Wiring& wiring);

  // `ip` is an IPv4 packet that came in at `interface`, or its header. Empty if it is for no host.
  [[nodiscard]] std::optional<Packet> Address(ByteView ip, int interface) const;

  // Comes before each batch of packets.
  void BeginBatch(Instant now);
  // For a time since 1970 that the kernel put on a packet of this batch.
  [[nodiscard]] Instant TimeOf(Duration stamp) const;

 private:
  std::unordered_map<int, Port> by_interface_;
  std::unordered_map<std::uint32_t, Port> by_address_;
  Instant last_batch_;
  Instant batch_;
  Duration batch_stamp_{};
};

}  // namespace headwater::wan
