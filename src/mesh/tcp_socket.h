// Linux's TCP options and counters.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace headwater {

// With the timestamp option.
inline constexpr std::uint64_t kIpv4HeaderBytes = 52;

// What crossed the wire in some span of time.
struct WireUse {
  // Of TCP and IP, pure acknowledgements included.
  std::uint64_t header_bytes_out = 0;
  std::uint64_t header_bytes_in = 0;
  std::uint64_t retransmitted_bytes = 0;
  // The stream itself. What was sent twice counts twice.
  std::uint64_t stream_bytes_out = 0;
  std::uint64_t stream_bytes_in = 0;
  // Estimated from packets, since byte counters stand still while a loss is repaired.
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t unsent_bytes = 0;  // Left in the kernel at the end.
  bool stuck = false;              // At the end, a packet had been sent again and again in vain.

  [[nodiscard]] std::uint64_t bytes_out() const { return stream_bytes_out + header_bytes_out; }
  [[nodiscard]] std::uint64_t bytes_in() const { return stream_bytes_in + header_bytes_in; }
  WireUse& operator+=(const WireUse& other);
};

// Asks for BBR, lets `unsent_bytes` wait in the socket, which polls as writable only below half of
// that, and makes closing it discard them. Returns whether the kernel agreed to BBR.
bool TuneForWan(int socket, std::uint64_t unsent_bytes);

class WireMeter {
 public:
  explicit WireMeter(bool ipv6);

  // Since the last call, or since the socket connected.
  WireUse Take(int socket);

 private:
  std::uint64_t header_bytes_;
  std::uint32_t segments_out_ = 0;  // The kernel's packet counters wrap around.
  std::uint32_t segments_in_ = 0;
  std::uint32_t data_segments_acknowledged_ = 0;
  std::uint32_t data_segments_in_ = 0;
  std::uint64_t all_data_segments_acknowledged_ = 0;
  std::uint64_t all_data_segments_in_ = 0;
  std::uint64_t retransmitted_bytes_ = 0;
  std::uint64_t stream_bytes_out_ = 0;
  std::uint64_t stream_bytes_in_ = 0;
};

}  // namespace headwater
