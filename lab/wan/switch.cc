#include "wan/switch.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

namespace headwater::wan {
namespace {

constexpr unsigned kRingBytes = 64 << 20;
constexpr unsigned kRingBlockBytes = 128 << 10;
constexpr std::size_t kPortsPerCourier = 4;
constexpr std::size_t kCouriersMax = 8;
constexpr std::size_t kSlotHeaderBytes = 128;
constexpr std::size_t kOffloadHeaderBytes = 10;  // struct virtio_net_hdr, whose header isn't C++.
constexpr std::size_t kDestinationAt = ETH_HLEN + 16;

}  // namespace

Switch::Switch(const Wiring& wiring, Kind kind)
    : kind_(kind),
      offload_header_bytes_(kind == Kind::kLan ? kOffloadHeaderBytes : 0),
      slot_bytes_(std::bit_ceil((kind == Kind::kLan ? kLanPacketBytesMax : wiring.mtu) +
                                kSlotHeaderBytes)) {
  for (const Port& port : wiring.ports)
    by_interface_[port.interface] = by_address_[port.address] = port;
}

Switch::~Switch() {
  couriers_.clear();
  if (!ring_.empty()) ::munmap(ring_.data(), ring_.size());
  if (socket_ >= 0) ::close(socket_);
}

Status Switch::Open() {
  socket_ = ::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_IP));
  if (socket_ < 0) return SystemError("opening a packet socket");
  const int offloads = kind_ == Kind::kLan ? 1 : 0;
  const int version = TPACKET_V2;
  const tpacket_req shape{.tp_block_size = kRingBlockBytes,
                          .tp_block_nr = kRingBytes / kRingBlockBytes,
                          .tp_frame_size = static_cast<unsigned>(slot_bytes_),
                          .tp_frame_nr = static_cast<unsigned>(kRingBytes / slot_bytes_)};
  if (::setsockopt(socket_, SOL_PACKET, PACKET_VERSION, &version, sizeof version) != 0 ||
      ::setsockopt(socket_, SOL_PACKET, PACKET_VNET_HDR, &offloads, sizeof offloads) != 0 ||
      ::setsockopt(socket_, SOL_PACKET, PACKET_RX_RING, &shape, sizeof shape) != 0) {
    return SystemError("making the packet ring");
  }
  void* ring = ::mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket_, 0);
  if (ring == MAP_FAILED) return SystemError("mapping the packet ring");
  ring_ = {static_cast<std::byte*>(ring), kRingBytes};
  if (kind_ == Kind::kLan) return {};
  const auto couriers =
      std::clamp<std::size_t>(by_address_.size() / kPortsPerCourier, 2, kCouriersMax);
  while (couriers_.size() < couriers) couriers_.emplace_back(socket_);
  return {};
}

void Switch::Collect(Network& network, Instant now) {
  const Duration wall_now = std::chrono::system_clock::now().time_since_epoch();
  for (std::size_t left = ring_.size() / slot_bytes_; left > 0; --left) {
    std::byte* slot = &ring_[next_slot_at_];
    auto& header = *reinterpret_cast<tpacket2_hdr*>(slot);
    const std::atomic_ref status(header.tp_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) break;
    // The kernel stamps with the wall clock. The clamp makes a jump of that clock harmless.
    const Duration age =
        wall_now - std::chrono::seconds(header.tp_sec) - std::chrono::nanoseconds(header.tp_nsec);
    const auto* source = reinterpret_cast<const sockaddr_ll*>(slot + TPACKET_ALIGN(sizeof header));
    Admit({slot + header.tp_mac - offload_header_bytes_, header.tp_snaplen + offload_header_bytes_},
          source->sll_ifindex, std::clamp(now - age, collected_at_, now), network);
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    next_slot_at_ = (next_slot_at_ + slot_bytes_) % ring_.size();
  }
  collected_at_ = now;
}

void Switch::Admit(ByteView frame, int interface, Instant sent_at, Network& network) const {
  const ByteView ethernet = frame.subspan(offload_header_bytes_);
  std::uint32_t destination = 0;
  if (ethernet.size() < kDestinationAt + sizeof destination) return;
  std::memcpy(&destination, &ethernet[kDestinationAt], sizeof destination);
  const auto from = by_interface_.find(interface);
  const auto to = by_address_.find(ntohl(destination));
  if (from == by_interface_.end() || to == by_address_.end()) return;
  network.Send({.from = from->second.link,
                .to = to->second.link,
                .ip_bytes = ethernet.size() - ETH_HLEN,
                .frame = CopyBytes(frame),
                .interface = to->second.interface},
               sent_at);
}

void Switch::Deliver(std::vector<Packet> packets) {
  if (kind_ == Kind::kLan) {
    for (const Packet& packet : packets) overflowed_ += WritePacket(socket_, packet) ? 0 : 1;
    return;
  }
  std::vector<std::vector<Packet>> batches(couriers_.size());
  for (Packet& packet : packets) batches[packet.to % batches.size()].push_back(std::move(packet));
  for (std::size_t index = 0; index < batches.size(); ++index) {
    couriers_[index].Deliver(std::move(batches[index]));
  }
}

std::uint64_t Switch::Overflowed() {
  tpacket_stats since_last_call{};
  socklen_t size = sizeof since_last_call;
  ::getsockopt(socket_, SOL_PACKET, PACKET_STATISTICS, &since_last_call, &size);
  overflowed_ += since_last_call.tp_drops;
  std::uint64_t total = overflowed_;
  for (const Courier& courier : couriers_) total += courier.lost();
  return total;
}

}  // namespace headwater::wan
