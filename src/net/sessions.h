// Keeps a hub's sessions open, and drives its Traffic with them.
#pragma once

#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "net/connection.h"
#include "net/greeter.h"
#include "net/traffic.h"

namespace headwater {

// Use it only on the one thread that runs `io`, and destroy it after that thread has stopped.
class Sessions final : private Carrier {
 public:
  // An item to send, or a group to cancel.
  using Request = std::variant<Item, std::uint64_t>;

  struct Outputs {
    std::function<void(Item)> on_item;
    std::function<void(const LinkState&)> on_link;
  };

  Sessions(asio::io_context& io, const ClusterConfig& config, RegionId self, TlsContext tls,
           Outputs outputs);

  void Accept(std::shared_ptr<Channel> channel);
  void Submit(std::vector<Request> requests);

 private:
  using Connections = std::vector<std::shared_ptr<Connection>>;

  struct Peer {
    std::string name;
    Connections out;  // The first is for control. Empty while the session is down.
    std::uint32_t out_session = 0;
    std::uint64_t out_boot = 0;
    std::size_t bulk_turn = 0;
    std::size_t handshakes = 0;  // Dials that TCP has connected.
    Instant dial_at;

    Connections in;
    std::uint32_t in_session = 0;
    std::uint64_t in_boot = 0;
    Connection* last_heard = nullptr;  // One of `in`.
  };

  [[nodiscard]] bool HasRoom(RegionId peer, Path path) const override;
  void Carry(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) override;
  void Deliver(Item item) override { outputs_.on_item(std::move(item)); }
  [[nodiscard]] Connection* Choose(RegionId peer, Path path) const;

  void Add(Item item);
  // Runs `event` at the present time, and then sends what may go.
  void Handle(const std::function<void()>& event);
  void WakeBy(Instant at);
  void Poll();

  [[nodiscard]] std::size_t MissingConnections(RegionId peer) const;
  void DialMissing(RegionId peer);
  asio::awaitable<void> Dial(RegionId peer);
  asio::awaitable<void> Greet(std::shared_ptr<Channel> channel);
  void OnDialled(RegionId peer, const Result<Greeted>& greeted);
  void OnAccepted(const Greeted& greeted);
  void CloseOutbound(RegionId peer, const std::string& cause);
  void CloseInbound(RegionId peer);

  asio::io_context& io_;
  RegionId self_;
  Outputs outputs_;
  Greeter greeter_;
  Traffic traffic_;
  std::vector<Peer> peers_;
  asio::steady_timer timer_;
  Instant now_;
  Instant wake_at_ = Instant::max();
  Instant poll_at_;
  Instant warn_at_;
};

}  // namespace headwater
