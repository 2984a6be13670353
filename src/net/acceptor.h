// Opens a listening socket.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ip/v6_only.hpp>

namespace headwater {

// The host [::] takes IPv4 too, and only IPv4 on a kernel without IPv6. It throws as asio does.
inline asio::ip::tcp::acceptor OpenAcceptor(const asio::any_io_executor& executor,
                                            asio::ip::tcp::endpoint at) {
  asio::ip::tcp::acceptor acceptor(executor);
  if (at.address() == asio::ip::address_v6::any()) {
    asio::error_code error;
    acceptor.open(at.protocol(), error);
    if (error == asio::error::address_family_not_supported) at.address(asio::ip::address_v4::any());
    if (!error) acceptor.set_option(asio::ip::v6_only(false));
  }
  if (!acceptor.is_open()) acceptor.open(at.protocol());
  acceptor.set_option(asio::socket_base::reuse_address(true));
  acceptor.bind(at);
  acceptor.listen();
  return acceptor;
}

}  // namespace headwater
