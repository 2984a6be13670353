// Writes packets to the switch's ports, on a thread of its own. The receiver's whole TCP stack runs
// inside each write, which is most of the emulator's work, so several couriers share the regions.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

#include "wan/network.h"

namespace headwater::wan {

// False if the packet is lost.
bool WritePacket(int socket, const Packet& packet);

class Courier {
 public:
  explicit Courier(int socket);

  void Deliver(std::vector<Packet> packets);
  [[nodiscard]] std::uint64_t lost() const { return lost_; }

 private:
  void Run(const std::stop_token& stop);

  int socket_;
  std::atomic<std::uint64_t> lost_ = 0;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::vector<Packet> waiting_;
  std::jthread thread_;
};

}  // namespace headwater::wan
