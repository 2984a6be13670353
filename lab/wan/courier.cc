#include "wan/courier.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <algorithm>
#include <iterator>

namespace headwater::wan {
namespace {

constexpr std::size_t kWaitingPacketsMax = 8192;

}  // namespace

Courier::Courier(int socket)
    : socket_(socket), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Courier::Deliver(std::vector<Packet> packets) {
  if (packets.empty()) return;
  {
    const std::scoped_lock lock(mutex_);
    if (waiting_.size() >= kWaitingPacketsMax) {
      lost_ += packets.size();
    } else {
      std::ranges::move(packets, std::back_inserter(waiting_));
    }
  }
  wake_.notify_one();
}

void Courier::Run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
    const std::vector<Packet> packets = std::exchange(waiting_, {});
    lock.unlock();
    for (const Packet& packet : packets) lost_ += WritePacket(socket_, packet) ? 0 : 1;
    lock.lock();
  }
}

bool WritePacket(int socket, const Packet& packet) {
  const sockaddr_ll port{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP), .sll_ifindex = packet.interface};
  return ::sendto(socket, packet.frame.data(), packet.frame.size(), MSG_DONTWAIT,
                  reinterpret_cast<const sockaddr*>(&port), sizeof port) >= 0;
}

}  // namespace headwater::wan
