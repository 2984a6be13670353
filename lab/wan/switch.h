// Takes the WAN's packets from the hosts' ports through one packet socket, and has couriers hand
// them back.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "headwater/result.h"
#include "wan/courier.h"
#include "wan/ports.h"

namespace headwater::wan {

class Switch {
 public:
  explicit Switch(const Wiring& wiring);
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;
  ~Switch();

  // In the switch's namespace.
  Status Open();

  // Gives `network` what the hosts have sent, at the times that the kernel saw it.
  void Collect(Network& network, Instant now);
  void Deliver(std::vector<Packet> packets);

  // Packets lost so far because this process fell behind. They are no part of the model.
  std::uint64_t Overflowed();
  [[nodiscard]] int descriptor() const { return socket_; }

 private:
  Ports ports_;
  std::size_t courier_count_;
  std::size_t slot_bytes_;
  int socket_ = -1;
  // A ring, as a socket's own buffer can't be made large without root.
  std::span<std::byte> ring_;
  std::size_t next_slot_at_ = 0;
  std::uint64_t overflowed_ = 0;
  std::deque<Courier> couriers_;
};

}  // namespace headwater::wan
