#include "net/sending.h"

// glibc's <netinet/tcp.h>, which Asio includes, lacks the newer counters and clashes with this.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>

namespace headwater {

Sending SendingOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.done = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0,
          .busy = std::chrono::microseconds(info.tcpi_busy_time),
          .least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .acknowledged_bytes = info.tcpi_bytes_acked};
}

void LimitSending(int socket, std::optional<double> bytes_per_s) {
  const std::uint64_t rate = bytes_per_s ? static_cast<std::uint64_t>(*bytes_per_s) : UINT64_MAX;
  ::setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

}  // namespace headwater
