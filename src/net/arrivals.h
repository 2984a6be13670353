// Tells a slow link from a silent one, however long one frame takes.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/time.h"

namespace headwater {

// Since a TCP socket last received any data. Duration::max() if it is closed.
inline Duration SinceDataArrived(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return Duration::max();
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

}  // namespace headwater
