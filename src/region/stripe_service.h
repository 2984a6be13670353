// One stripe of a running hub's regional tier: the port that sites dial, and the vectors. It pairs
// ranks' data connections with the head's word of them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "config/config.h"
#include "region/stripe/order_runner.h"
#include "region/stripe/site_port.h"

namespace headwater::regional {

// It runs on threads of its own, and its methods may be called from any thread. `send` and `wake`
// are called from any thread too, and must not wait. No callback comes after Stop has returned.
class StripeService final : public SiteConnection::Owner {
 public:
  struct Options {
    StripeId stripe = 0;
    // For SiteService::OnReport. None is sent before an order has come.
    std::function<void(const proto::RegionReport&)> send;
    // The stripe has got first weights. May be empty.
    std::function<void()> wake;
    // Gets a client whose hello says that it only reads, on its channel's executor.
    std::function<void(std::shared_ptr<Channel>)> on_reader;
    // Of this machine's earlier services, which must have stopped, and for its later ones.
    std::shared_ptr<KeptRounds> kept;
  };

  StripeService(const ClusterConfig& config, RegionId self, Options options);
  ~StripeService() override { Stop(); }

  Status Listen(const TlsContext& tls, const std::string& address,
                const std::string& machine = "") {
    return port_.Open(tls, address, machine);
  }
  // Takes connections from now on. A head in this process gets them all.
  void Serve(SiteConnection::Owner* head = nullptr) {
    port_.Start(head != nullptr ? *head : *this);
    if (head != nullptr) port_.Grow(2);  // So that offers and heartbeats needn't wait for a chunk.
  }
  void Stop();

  // Never waits for a pass. Fails if the order is malformed, and the link must then end.
  Status OnOrder(const proto::RegionOrder& order);
  // In place of an Open, for a rank whose connection is here already.
  Status Attach(const proto::RegionOrder::Open& rank, std::shared_ptr<SiteConnection> connection);
  void OnReader(std::shared_ptr<Channel> channel) override {
    options_.on_reader(std::move(channel));
  }

  [[nodiscard]] RegionalStripe& vectors() { return runner_; }
  // As in proto::PeerFrame::Ready.
  [[nodiscard]] bool had_sites() const { return runner_.had_sites(); }
  [[nodiscard]] std::uint16_t port() const { return port_.number(); }

 private:
  // A data connection that waits for the head's Open.
  struct Caller {
    std::shared_ptr<SiteConnection> connection;
    proto::Attach attach;
    Identity credential;
  };

  void OnFirst(const std::shared_ptr<SiteConnection>& connection, const proto::FromSite& message,
               const Identity& peer) override;
  void OnHeard(ConnectionId id) override;
  void OnClosed(ConnectionId id, const std::string& reason) override;
  void Redirect(SiteConnection& connection) const;
  Status Pair(ConnectionId ticket);
  bool Admit(const Caller& caller, const proto::RegionOrder::Open& rank);

  std::string region_name_;
  std::uint32_t stripes_;
  Options options_;
  SitePort port_;
  OrderRunner runner_;

  // Held while the runner takes its own, never the reverse. A ticket is the id of a rank's control
  // connection, at the head.
  std::mutex mutex_;
  std::optional<proto::RegionOrder::Begin> begin_;
  std::map<ConnectionId, proto::RegionOrder::Open> invited_;         // By ticket.
  std::map<std::pair<ConnectionId, ConnectionId>, Caller> callers_;  // By ticket and own id.
  std::map<ConnectionId, ConnectionId> tickets_;  // Of callers and attached ones, by own id.
};

}  // namespace headwater::regional
