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

namespace headwater::wan {
namespace {

constexpr unsigned kRingBytes = 64 << 20;
constexpr unsigned kRingBlockBytes = 128 << 10;
constexpr std::size_t kRegionsPerCourier = 4;
constexpr std::size_t kSlotHeaderBytes = 128;
// The last byte of the IPv4 destination, which is the region's number plus one.
constexpr std::size_t kDestinationHostAt = ETH_HLEN + 19;

}  // namespace

Switch::Switch(const std::vector<RegionNamespace>& regions, std::size_t mtu)
    : slot_bytes_(std::bit_ceil(mtu + kSlotHeaderBytes)) {
  for (const RegionNamespace& region : regions) ports_.push_back(region.port);
}

Switch::~Switch() {
  couriers_.clear();
  if (!ring_.empty()) ::munmap(ring_.data(), ring_.size());
  if (socket_ >= 0) ::close(socket_);
}

Status Switch::Open() {
  socket_ = ::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_IP));
  if (socket_ < 0) return SystemError("opening a packet socket");
  const int version = TPACKET_V2;
  const tpacket_req shape{.tp_block_size = kRingBlockBytes,
                          .tp_block_nr = kRingBytes / kRingBlockBytes,
                          .tp_frame_size = static_cast<unsigned>(slot_bytes_),
                          .tp_frame_nr = static_cast<unsigned>(kRingBytes / slot_bytes_)};
  if (::setsockopt(socket_, SOL_PACKET, PACKET_VERSION, &version, sizeof version) != 0 ||
      ::setsockopt(socket_, SOL_PACKET, PACKET_RX_RING, &shape, sizeof shape) != 0) {
    return SystemError("making the packet ring");
  }
  void* ring = ::mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, socket_, 0);
  if (ring == MAP_FAILED) return SystemError("mapping the packet ring");
  ring_ = {static_cast<std::byte*>(ring), kRingBytes};
  const std::size_t couriers = std::max<std::size_t>(2, ports_.size() / kRegionsPerCourier);
  while (couriers_.size() < couriers) couriers_.emplace_back(socket_, ports_);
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
    Admit({slot + header.tp_mac, header.tp_snaplen}, source->sll_ifindex,
          std::clamp(now - age, collected_at_, now), network);
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    next_slot_at_ = (next_slot_at_ + slot_bytes_) % ring_.size();
  }
  collected_at_ = now;
}

void Switch::Admit(ByteView frame, int port, Instant sent_at, Network& network) const {
  const auto from = std::ranges::find(ports_, port);
  if (from == ports_.end() || frame.size() <= kDestinationHostAt) return;
  const RegionId to = std::to_integer<RegionId>(frame[kDestinationHostAt]) - 1;
  if (to >= ports_.size()) return;
  network.Send({.from = static_cast<RegionId>(from - ports_.begin()),
                .to = to,
                .ip_bytes = frame.size() - ETH_HLEN,
                .frame = CopyBytes(frame)},
               sent_at);
}

void Switch::Deliver(std::vector<Packet> packets) {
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
