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
constexpr std::size_t kPortsPerCourier = 4;
constexpr std::size_t kCouriersMax = 8;
constexpr std::size_t kSlotHeaderBytes = 128;

}  // namespace

Switch::Switch(const Wiring& wiring)
    : ports_(wiring),
      courier_count_(
          std::clamp<std::size_t>(wiring.ports.size() / kPortsPerCourier, 2, kCouriersMax)),
      slot_bytes_(std::bit_ceil(wiring.mtu + kSlotHeaderBytes)) {}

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
  while (couriers_.size() < courier_count_) couriers_.emplace_back(socket_);
  return {};
}

void Switch::Collect(Network& network, Instant now) {
  ports_.BeginBatch(now);
  for (std::size_t left = ring_.size() / slot_bytes_; left > 0; --left) {
    std::byte* slot = &ring_[next_slot_at_];
    auto& header = *reinterpret_cast<tpacket2_hdr*>(slot);
    const std::atomic_ref status(header.tp_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) break;
    const auto* source = reinterpret_cast<const sockaddr_ll*>(slot + TPACKET_ALIGN(sizeof header));
    const ByteView frame(slot + header.tp_mac, header.tp_snaplen);
    if (auto packet = ports_.Address(frame.subspan(ETH_HLEN), source->sll_ifindex)) {
      packet->frame = CopyBytes(frame);
      network.Send(*std::move(packet), ports_.TimeOf(std::chrono::seconds(header.tp_sec) +
                                                     std::chrono::nanoseconds(header.tp_nsec)));
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    next_slot_at_ = (next_slot_at_ + slot_bytes_) % ring_.size();
  }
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
