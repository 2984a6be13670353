// From "host:port" to a socket.
#pragma once

#include <string>

#include "net/names.h"

namespace headwater {

struct HostPort {
  static Result<HostPort> Parse(const std::string& address);

  std::string host;
  std::uint16_t port = 0;
};

// If the host has several addresses, each gets a short head start on the next, and the first to
// answer wins. So one whose machine is off costs little. Every failure is kUnavailable.
asio::awaitable<Result<asio::ip::tcp::socket>> ConnectTcp(Names& names, HostPort to,
                                                          Instant deadline,
                                                          Packets packets = Packets::kLargest);

// Asio opens sockets without this, and a child process would keep them alive.
void CloseOnExec(int descriptor);

}  // namespace headwater
