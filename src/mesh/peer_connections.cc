#include "mesh/peer_connections.h"

#include <algorithm>

namespace headwater {

void PeerConnections::CloseOutbound() {
  for (const auto& connection : std::exchange(out_, {})) connection->Close();
}

void PeerConnections::CloseInbound() {
  for (const auto& connection : std::exchange(in_, {})) connection->Close();
  last_heard_ = nullptr;
}

Connection* PeerConnections::Choose(Path path) const {
  if (path != Path::kBulk) {
    Connection* chosen = path == Path::kReply ? last_heard_ : out_.front().get();
    return chosen == nullptr || chosen->full() ? nullptr : chosen;
  }
  const auto bulk = std::span(out_).subspan(1);
  for (std::size_t tried = 0; tried < bulk.size(); ++tried) {
    Connection* candidate = bulk[(bulk_turn_ + tried) % bulk.size()].get();
    if (candidate->has_room()) return candidate;
  }
  return nullptr;
}

void PeerConnections::Carry(Path path, wire::Frame frame, Blob owner, ByteView body) {
  Choose(path)->Send(std::move(frame), std::move(owner), body);
  if (path == Path::kBulk) ++bulk_turn_;
}

std::size_t PeerConnections::KeepAlive(Instant quiet_since) {
  std::size_t sent = 0;
  for (const auto& connection : out_) sent += connection->KeepAlive(quiet_since) ? 1 : 0;
  return sent;
}

Traffic::PeerUse PeerConnections::TakeUse() {
  Traffic::PeerUse use;
  const auto meter = [&use](const Connections& connections, WireUse& sum) {
    for (const auto& connection : connections) {
      const WireUse own = connection->TakeWireUse();
      sum += own;
      if (connection->control()) use.control += own;
    }
  };
  meter(out_, use.outbound);
  meter(in_, use.inbound);
  return use;
}

}  // namespace headwater
