// The connections of the two sessions between this hub and one peer.
#pragma once

#include <memory>
#include <vector>

#include "mesh/connection.h"
#include "mesh/traffic.h"

namespace headwater {

class PeerConnections {
 public:
  // The first is for control.
  void AddOutbound(std::shared_ptr<Connection> connection) {
    out_.push_back(std::move(connection));
  }
  void AddInbound(std::shared_ptr<Connection> connection) { in_.push_back(std::move(connection)); }
  // `connection` is an inbound one. Replies go on it from now on.
  void OnHeard(Connection& connection) { last_heard_ = &connection; }
  void CloseOutbound();
  void CloseInbound();

  [[nodiscard]] bool HasRoom(Path path) const { return Choose(path) != nullptr; }
  void Carry(Path path, wire::Frame frame, Blob owner, ByteView body);
  // As Connection::KeepAlive, for the outbound ones. Returns how many frames it sent.
  std::size_t KeepAlive(Instant quiet_since);
  Traffic::PeerUse TakeUse();

  // Zero while that session is down.
  [[nodiscard]] std::size_t outbound() const { return out_.size(); }
  [[nodiscard]] std::size_t inbound() const { return in_.size(); }

 private:
  using Connections = std::vector<std::shared_ptr<Connection>>;

  [[nodiscard]] Connection* Choose(Path path) const;

  Connections out_;
  std::size_t bulk_turn_ = 0;
  Connections in_;
  Connection* last_heard_ = nullptr;
};

}  // namespace headwater
