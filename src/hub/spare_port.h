// Takes revocations on a spare's site_address, so that it has them all when it takes a stripe.
#pragma once

#include <memory>
#include <thread>

#include "hub/hub_options.h"
#include "net/channel.h"

namespace headwater {

// Everybody else is told to try another machine. The port is free once this is destroyed.
class SparePort {
 public:
  static Result<std::unique_ptr<SparePort>> Open(const HubOptions& options) {
    auto port = std::make_unique<SparePort>();
    auto listener = Listener::OpenForRevocations(port->io_, options.tls, options.site_listen(),
                                                 "it is a spare");
    if (!listener.ok()) return listener.error();
    port->listener_ = *std::move(listener);
    port->thread_ = std::jthread([&io = port->io_] { io.run(); });
    return port;
  }

  ~SparePort() { io_.stop(); }

 private:
  asio::io_context io_{1};
  std::unique_ptr<Listener> listener_;
  std::jthread thread_;
};

}  // namespace headwater
