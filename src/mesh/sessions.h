// Keeps a hub's sessions open, and drives its Traffic with them.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "mesh/finder.h"
#include "mesh/greeter.h"
#include "mesh/peer_connections.h"
#include "mesh/rivals.h"
#include "mesh/traffic.h"

namespace headwater {

// Use it only on the one thread that runs `io`, and destroy it after that thread has stopped.
class Sessions final : private Carrier {
 public:
  struct Share {
    double of_budget = 0;
  };
  struct Charge {
    double bytes = 0;
  };
  struct Rank {
    std::uint64_t value = 0;  // As in Mesh::SetRank.
  };
  struct Order {
    std::uint64_t group = 0;
    std::uint64_t value = 0;
  };
  // An item to send, a group to cancel or reorder, a charge, or a new share, rank or cluster file.
  using Request = std::variant<Item, std::uint64_t, Order, Charge, Share, Rank,
                               std::shared_ptr<const ClusterConfig>>;

  struct Outputs {
    std::function<void(Item)> on_item;
    std::function<void(const LinkState&)> on_link;
    std::function<void(MeshReport)> on_report;
  };

  Sessions(asio::io_context& io, const ClusterConfig& config, RegionId self, MeshPlace place,
           TlsContext tls, Outputs outputs);

  // Whether the handshake of a connection that has come in may begin.
  Turn AdmitHandshake();
  void Accept(std::shared_ptr<Channel> channel);
  void Submit(std::vector<Request> requests);

 private:
  struct Peer {
    std::string name;
    std::vector<std::string> addresses;
    // Dials under way keep the one that they began with, when the addresses change.
    std::shared_ptr<Finder> finder;
    std::optional<Instant> leaves_at;  // Set once it is removed.
    Instant reached_at;
    bool has_spares = false;
    bool votes = false;  // With a disk that works, by its last answer to a dial.

    PeerConnections connections;
    std::uint32_t out_session = 0;
    std::uint64_t out_boot = 0;
    std::uint32_t in_session = 0;
    std::uint64_t in_boot = 0;
    // A path that loses a session's packets, and yet answers the next dial, may drop large ones.
    bool stuck = false;
    Packets packets = Packets::kLargest;
  };

  [[nodiscard]] bool HasRoom(RegionId peer, Path path) const override;
  void Carry(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) override;
  void Deliver(Item item) override { outputs_.on_item(std::move(item)); }

  void Add(Item item);
  void ListPeers(const ClusterConfig& config);
  void Reconfigure(const ClusterConfig& config);
  void Report();
  // Runs `event` at the present time, and then sends what may go.
  void Handle(const std::function<void()>& event);
  void WakeBy(Instant at);
  void Poll();
  [[nodiscard]] bool HasLeft(RegionId peer);
  void KeepAlive();

  [[nodiscard]] std::size_t WantedConnections(RegionId peer) const {
    return aside_ ? 1 : 1 + traffic_.bulk_connections(peer);
  }
  void DialMissing(RegionId peer);
  asio::awaitable<void> Dial(RegionId peer, MachineId machine, std::shared_ptr<Finder> finder);
  asio::awaitable<void> Greet(std::shared_ptr<Channel> channel);
  void Brief(RegionId peer, wire::Hello& hello);
  void MindRivals();
  void OnDialled(RegionId peer, MachineId machine, const Result<Greeted>& greeted);
  void OnAccepted(const Greeted& greeted);
  void CloseOutbound(RegionId peer, const std::string& cause);
  void CloseInbound(RegionId peer);
  void Close(RegionId peer, const std::string& cause);

  asio::io_context& io_;
  RegionId self_;
  MeshPlace place_;
  Outputs outputs_;
  Greeter greeter_;
  Traffic traffic_;
  std::deque<Peer> peers_;
  Rivals rivals_;
  bool aside_ = false;
  asio::steady_timer timer_;
  Instant now_;
  Instant wake_at_ = Instant::max();
  Instant poll_at_;
  Instant warn_at_;
};

}  // namespace headwater
