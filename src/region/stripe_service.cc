// A stripe other than the head's: it pairs ranks' data connections with the head's word of them.
#include <spdlog/spdlog.h>

#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/try.h"
#include "region/applicant.h"
#include "region/site_service.h"
#include "region/stripe/order_runner.h"
#include "region/stripe/site_port.h"

namespace headwater::regional {
namespace {

class SocketStripeService final : public StripeService, SiteConnection::Owner {
 public:
  SocketStripeService(const ClusterConfig& config, RegionId self, Options options)
      : region_name_(config.regions[self].name),
        stripes_(config.stripes),
        options_(std::move(options)),
        port_(config.silence, *this),
        stripe_(
            config, options_.stripe, port_.pool(),
            [this](const proto::RegionReport& report) {
              const std::scoped_lock lock(mutex_);
              Report(report);
            },
            options_.wake) {}

  ~SocketStripeService() override {
    port_.Stop();
    stripe_.Stop();
  }

  Status Listen(const TlsContext& tls) {
    HW_TRY(port_.Open(tls, options_.listen_address));
    port_.Start();
    return {};
  }

  Status OnHeadMessage(std::string_view message) override {
    proto::RegionOrder order;
    const bool parsed = order.ParseFromArray(message.data(), static_cast<int>(message.size()));
    const std::scoped_lock lock(mutex_);
    if (!parsed || order.has_begin() == begin_.has_value()) {
      return Error{ErrorCode::kInvalid, "the head sent an order that is malformed or out of turn"};
    }
    if (order.has_begin()) {
      begin_ = order.begin();
      return {};
    }
    if (order.has_open()) {
      port_.Fit(order.open().parameter_values() / stripes_);
      invited_[order.open().connection()] = order.open();
      return Pair(order.open().connection());
    }
    if (order.has_close()) invited_.erase(order.close());
    return stripe_.Obey(order);
  }

  [[nodiscard]] std::uint16_t port() const override { return port_.number(); }

  std::optional<FirstWeights> TakeFirstWeights() override { return stripe_.TakeFirstWeights(); }
  void Reset(const std::shared_ptr<const Layout>& layout) override { stripe_.Reset(layout); }
  SealedDelta Seal(const SealOrder& order) override { return stripe_.Seal(order); }
  void Edit(std::span<const Tile> tiles, const Change& change) override {
    stripe_.Edit(tiles, change);
  }
  void SetGain(float gain) override { stripe_.SetGain(gain); }

 private:
  // A data connection that waits for the head's Open.
  struct Caller {
    std::shared_ptr<SiteConnection> connection;
    proto::Attach attach;
    Identity credential;
  };

  void OnReader(std::shared_ptr<Channel> channel) override {
    options_.on_reader(std::move(channel));
  }

  void OnFirst(const std::shared_ptr<SiteConnection>& connection, const proto::FromSite& message,
               const Identity& peer) override {
    const std::scoped_lock lock(mutex_);
    if (message.has_hello()) {
      Redirect(*connection);
      return;
    }
    const ConnectionId ticket = message.attach().ticket();
    callers_[{ticket, connection->id()}] = {connection, message.attach(), peer};
    tickets_[connection->id()] = ticket;
    if (const Status status = Pair(ticket); !status.ok()) connection->Finish();
  }

  void OnClosed(ConnectionId id, const std::string& reason) override {
    const std::scoped_lock lock(mutex_);
    const auto ticket = tickets_.extract(id);
    if (!ticket || callers_.erase({ticket.mapped(), id}) == 1) return;
    proto::RegionReport report;
    report.mutable_closed()->set_connection(ticket.mapped());
    report.mutable_closed()->set_reason(reason);
    Report(report);
  }

  void Redirect(SiteConnection& connection) const {
    if (begin_) {
      proto::ToSite message;
      *message.mutable_redirect() = begin_->redirect();
      connection.Send(std::move(message));
    }
    connection.Finish();
  }

  // Once the head has named the ticket, attaches the first caller that may use it.
  Status Pair(ConnectionId ticket) {
    const auto invitation = invited_.find(ticket);
    if (invitation == invited_.end()) return {};
    for (auto next = callers_.lower_bound({ticket, 0});
         next != callers_.end() && next->first.first == ticket;) {
      const Caller caller = std::move(callers_.extract(next++).mapped());
      if (!Admit(caller, invitation->second)) continue;
      HW_TRY(stripe_.Attach(invitation->second, caller.connection));
      invited_.erase(invitation);
      proto::RegionReport report;
      report.set_attached(ticket);
      Report(report);
      break;
    }
    return {};
  }

  // Turns the caller away unless it is the rank that the head means.
  bool Admit(const Caller& caller, const proto::RegionOrder::Open& rank) {
    const bool current = caller.attach.hub_nonce() == begin_.value().hub_nonce() &&
                         caller.attach.stripe() == options_.stripe;
    const Status allowed = CheckCredential(caller.credential, region_name_, rank.name());
    if (current && allowed.ok()) return true;
    if (current) {
      spdlog::info("refused a data connection: {}", allowed.error().message);
      proto::ToSite message;
      message.mutable_refusal()->set_reason(allowed.error().message);
      caller.connection->Send(std::move(message));
    }
    caller.connection->Finish();
    tickets_.erase(caller.connection->id());
    return false;
  }

  void Report(const proto::RegionReport& report) const {
    options_.send(report.SerializeAsString());
  }

  std::string region_name_;
  std::uint32_t stripes_;
  Options options_;
  SitePort port_;
  OrderRunner stripe_;

  // Held while the stripe takes its own, never the reverse. A ticket is the id of a rank's control
  // connection, at the head.
  std::mutex mutex_;
  std::optional<proto::RegionOrder::Begin> begin_;
  std::map<ConnectionId, proto::RegionOrder::Open> invited_;         // By ticket.
  std::map<std::pair<ConnectionId, ConnectionId>, Caller> callers_;  // By ticket and own id.
  std::map<ConnectionId, ConnectionId> tickets_;  // Of callers and attached ones, by own id.
};

}  // namespace
}  // namespace headwater::regional

namespace headwater {

Result<std::unique_ptr<StripeService>> StripeService::Start(const ClusterConfig& config,
                                                            RegionId self, const TlsContext& tls,
                                                            Options options) {
  HW_CHECK(options.stripe > 0 && options.stripe < config.stripes);
  auto worker = std::make_unique<regional::SocketStripeService>(config, self, std::move(options));
  HW_TRY(worker->Listen(tls));
  return std::unique_ptr<StripeService>(std::move(worker));
}

}  // namespace headwater
