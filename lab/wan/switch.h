// Takes IPv4 packets from the hosts' ports and hands them back, through one packet socket.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <unordered_map>
#include <vector>

#include "headwater/result.h"
#include "wan/courier.h"
#include "wan/namespaces.h"
#include "wan/network.h"

namespace headwater::wan {

class Switch {
 public:
  // A WAN's packets are as they would be on a wire, and couriers write them. A LAN carries far more
  // bytes, so its packets stay unsegmented and without checksums, and the caller writes them.
  enum class Kind { kWan, kLan };

  Switch(const Wiring& wiring, Kind kind);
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
  void Admit(ByteView frame, int interface, Instant sent_at, Network& network) const;

  Kind kind_;
  std::unordered_map<int, Port> by_interface_;
  std::unordered_map<std::uint32_t, Port> by_address_;
  std::size_t offload_header_bytes_;  // Before each frame, in the ring and when it is written.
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
