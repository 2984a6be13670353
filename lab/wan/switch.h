// Takes IPv4 packets from the regions' ports and hands them back, through one packet socket.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "headwater/result.h"
#include "wan/courier.h"
#include "wan/namespaces.h"
#include "wan/network.h"

namespace headwater::wan {

class Switch {
 public:
  Switch(const std::vector<RegionNamespace>& regions, std::size_t mtu);
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;
  ~Switch();

  Status Open();

  // Gives `network` what the regions have sent, at the times that the kernel saw it.
  void Collect(Network& network, Instant now);
  void Deliver(std::vector<Packet> packets);

  // Packets lost so far because this process fell behind. They are no part of the model.
  std::uint64_t Overflowed();
  [[nodiscard]] int descriptor() const { return socket_; }

 private:
  void Admit(ByteView frame, int port, Instant sent_at, Network& network) const;

  std::vector<int> ports_;
  std::size_t slot_bytes_;
  int socket_ = -1;
  // A ring, as a socket's own buffer can't be made large without root.
  std::span<std::byte> ring_;
  std::size_t next_slot_at_ = 0;
  Instant collected_at_;
  std::uint64_t overflowed_ = 0;
  std::deque<Courier> couriers_;
};

}  // namespace headwater::wan
