// Forwards a LAN's packets without copying them. The kernel routes between the ports, and holds
// each packet in a netfilter queue. This process sees only the header, and says when the packet may
// go on. Packets stay unsegmented and without checksums.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "headwater/result.h"
#include "wan/ports.h"

namespace headwater::wan {

class Router {
 public:
  explicit Router(const Wiring& wiring) : wiring_(wiring), ports_(wiring) {}
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  ~Router();

  // Leaves the calling thread in the LAN's namespace.
  Status Open();

  // Gives `network` what the hosts have sent, at the times that the kernel saw it.
  void Collect(Network& network, Instant now);
  void Deliver(std::span<const Packet> packets) const;
  void Drop(std::span<const Packet> packets) const;

  // Packets lost so far because this process fell behind. They are no part of the model.
  [[nodiscard]] std::uint64_t Overflowed() const;
  [[nodiscard]] int descriptor() const { return socket_; }

 private:
  void Admit(std::string_view notice, Network& network) const;
  void Judge(std::span<const Packet> packets, std::uint32_t verdict) const;

  Wiring wiring_;
  Ports ports_;
  int socket_ = -1;
};

}  // namespace headwater::wan
