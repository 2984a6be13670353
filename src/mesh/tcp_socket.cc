#include "mesh/tcp_socket.h"

// glibc's <netinet/tcp.h>, which Asio includes, lacks the newer counters and clashes with this.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <string_view>
#include <type_traits>
#include <utility>

namespace headwater {
namespace {

constexpr std::uint64_t kIpv6HeaderBytes = 72;
// Ends one stuck connection of a session whose others still work.
constexpr unsigned kStuckTimeoutMs = 10'000;

template <typename T>
void Set(int socket, int level, int option, const T& value) {
  ::setsockopt(socket, level, option, &value, sizeof value);
}

tcp_info Info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

template <typename T>
T Growth(T& last, std::type_identity_t<T> now) {
  return now - std::exchange(last, now);
}

// Takes `segments` at the connection's mean size, and adds them to `all_segments`.
std::uint64_t BytesOf(std::uint32_t segments, std::uint64_t& all_segments,
                      std::uint64_t all_bytes) {
  all_segments += segments;
  return segments == 0 ? 0 : segments * (all_bytes / all_segments);
}

}  // namespace

bool TuneForWan(int socket, std::uint64_t unsent_bytes) {
  Set(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(unsent_bytes));
  Set(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  Set(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kStuckTimeoutMs);
  Set(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  constexpr std::string_view kBbr = "bbr";
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) == 0;
}

WireUse& WireUse::operator+=(const WireUse& other) {
  header_bytes_out += other.header_bytes_out;
  header_bytes_in += other.header_bytes_in;
  retransmitted_bytes += other.retransmitted_bytes;
  stream_bytes_out += other.stream_bytes_out;
  stream_bytes_in += other.stream_bytes_in;
  acknowledged_bytes += other.acknowledged_bytes;
  received_bytes += other.received_bytes;
  unsent_bytes += other.unsent_bytes;
  stuck = stuck || other.stuck;
  return *this;
}

WireMeter::WireMeter(bool ipv6) : header_bytes_(ipv6 ? kIpv6HeaderBytes : kIpv4HeaderBytes) {}

WireUse WireMeter::Take(int socket) {
  const tcp_info info = Info(socket);
  if (info.tcpi_state == 0) return {};  // The socket is closed.
  return {.header_bytes_out = header_bytes_ * Growth(segments_out_, info.tcpi_segs_out),
          .header_bytes_in = header_bytes_ * Growth(segments_in_, info.tcpi_segs_in),
          .retransmitted_bytes = Growth(retransmitted_bytes_, info.tcpi_bytes_retrans),
          .stream_bytes_out = Growth(stream_bytes_out_, info.tcpi_bytes_sent),
          .stream_bytes_in = Growth(stream_bytes_in_, info.tcpi_bytes_received),
          .acknowledged_bytes = BytesOf(Growth(data_segments_acknowledged_, info.tcpi_delivered),
                                        all_data_segments_acknowledged_, info.tcpi_bytes_acked),
          .received_bytes = BytesOf(Growth(data_segments_in_, info.tcpi_data_segs_in),
                                    all_data_segments_in_, info.tcpi_bytes_received),
          .unsent_bytes = info.tcpi_notsent_bytes,
          .stuck = info.tcpi_retransmits > 1};
}

}  // namespace headwater
