// Gives a Region its sockets, its clock and its stripes.
#include "region/site_service.h"

#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <utility>

#include "base/check.h"
#include "base/digest.h"
#include "base/try.h"
#include "region/head/region.h"
#include "region/stripe/order_runner.h"
#include "region/stripe/site_port.h"

namespace headwater::regional {
namespace {

// Region::Advance looks at every connection. Leaving this long for each between two calls keeps it
// to a small share of a core, however many messages come.
constexpr Duration kPauseForAConnection = std::chrono::microseconds(4);

// Sockets, the clock and passes over the vectors have threads of their own, so that heartbeats and
// removals never wait for a fold. mutex_ is held while stripe 0 takes its own, never the reverse.
class SocketSiteService final : public SiteService, RegionDriver, SiteConnection::Owner {
 public:
  SocketSiteService(const ClusterConfig& config, RegionId self, Options options)
      : region_name_(config.regions[self].name),
        options_(std::move(options)),
        port_(config.silence, *this),
        stripe_(
            config, 0, port_.pool(),
            [this](const proto::RegionReport& report) { HW_CHECK(OnReport(0, report).ok()); },
            options_.wake),
        region_(config, self, hub_nonce_, *this) {}

  ~SocketSiteService() override {
    {
      const std::scoped_lock lock(mutex_);
      stopping_ = true;
    }
    clock_changed_.notify_one();
    clock_ = {};
    port_.Stop();
    stripe_.Stop();
  }

  Status Listen(const TlsContext& tls) {
    HW_TRY(port_.Open(tls, options_.listen_address));
    std::vector<std::string>& stripes = options_.stripe_addresses;
    if (!stripes.empty() && stripes[0].empty()) {
      const std::string& address = options_.listen_address;
      stripes[0] = fmt::format("{}:{}", address.substr(0, address.rfind(':')), port());
    }
    for (StripeId stripe = 1; stripe < stripes.size(); ++stripe) Order(stripe, BeginOrder());
    clock_ = std::jthread([this] { KeepTime(); });
    port_.Start();
    return {};
  }

  Status OnStripeMessage(StripeId from, std::string_view message) override {
    proto::RegionReport report;
    if (from == 0 || !report.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
      return Error{ErrorCode::kInvalid, fmt::format("stripe {} sent a malformed report", from)};
    }
    return OnReport(from, report);
  }

  [[nodiscard]] RegionalStripe& stripe() override { return stripe_; }
  [[nodiscard]] std::uint16_t port() const override { return port_.number(); }

  [[nodiscard]] RegionStatus status() const override {
    const std::scoped_lock lock(mutex_);
    return region_.status();
  }

  [[nodiscard]] std::vector<SiteReceipt> Receipts(const std::string& site) const override {
    const std::scoped_lock lock(mutex_);
    return region_.log().Receipts(site);
  }

  void WantFirstWeights() override {
    Tell([&](Instant) { region_.WantFirstWeights(); });
  }

  void Grant(std::uint64_t incarnation) override {
    Tell([&](Instant) { region_.OnGranted(incarnation); });
  }

  void SetBooks(const Books& books) override {
    Tell([&](Instant) { region_.SetBooks(books); });
  }

  void Judged(const proto::Judgement& judgement, std::uint64_t parent) override {
    Tell([&](Instant) { region_.OnJudged(judgement, parent); });
  }

  [[nodiscard]] std::optional<std::uint64_t> OpenBase() const override {
    const std::scoped_lock lock(mutex_);
    return region_.model().open_base();
  }

  void SetIntake(Intake intake) override {
    Tell([&](Instant now) { region_.SetIntake(intake, now); });
  }

  [[nodiscard]] bool at_rest() const override {
    const std::scoped_lock lock(mutex_);
    return region_.at_rest(Clock::now());
  }

  void Hold() override {
    Tell([&](Instant) { region_.Hold(); });
  }

  [[nodiscard]] bool held() const override {
    const std::scoped_lock lock(mutex_);
    return region_.held();
  }

  void Release() override {
    Tell([&](Instant) { region_.Release(); });
  }

  ClosedDelta Close(std::optional<Codec> codec) override {
    ClosedDelta closed;
    Tell([&](Instant) { closed = region_.Close(codec); });
    return closed;
  }

  [[nodiscard]] std::vector<Version> Unvouched() const override {
    const std::scoped_lock lock(mutex_);
    return region_.unvouched();
  }

  void Vouch(const Version& version, bool ours) override {
    Tell([&](Instant) { region_.Vouch(version, ours); });
  }

  void Void(std::uint64_t before) override {
    Tell([&](Instant) { region_.Void(before); });
  }

  [[nodiscard]] Move MoveOnto(const Layout& layout, const Version& version) const override {
    const std::scoped_lock lock(mutex_);
    return region_.model().MoveOnto(layout, version);
  }

  void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
               const Progress& progress) override {
    has_model_ = true;
    Tell([&](Instant) { region_.OnAdopted(layout, version, progress); });
  }

 private:
  // Makes a change to the region, and carries out what follows from it, at once or very soon.
  template <typename Change>
  void Tell(const Change& change) {
    const std::scoped_lock lock(mutex_);
    const Instant now = Clock::now();
    change(now);
    const Instant wake = now < pause_until_ ? pause_until_ : Advance(now);
    WakeIfChanged();
    if (wake < wake_) {
      wake_ = wake;
      clock_changed_.notify_one();
    }
  }

  Instant Advance(Instant now) {
    pause_until_ = now + kPauseForAConnection * static_cast<int>(region_.connections());
    return region_.Advance(now);
  }

  void WakeIfChanged() {
    const std::pair seen(region_.model().open_base(), region_.held());
    if (std::exchange(seen_, seen) != seen && options_.wake) options_.wake();
  }

  void KeepTime() {
    std::unique_lock lock(mutex_);
    while (!stopping_) {
      if (const Instant now = Clock::now(); now >= wake_) {
        wake_ = Advance(now);
        WakeIfChanged();
      }
      const Instant wake = wake_;
      clock_changed_.wait_until(lock, wake);
    }
  }

  [[nodiscard]] proto::RegionOrder BeginOrder() const {
    proto::RegionOrder order;
    order.mutable_begin()->set_hub_nonce(hub_nonce_);
    proto::Redirect& redirect = *order.mutable_begin()->mutable_redirect();
    redirect.set_head_address(options_.stripe_addresses[0]);
    for (const std::string& address : options_.site_addresses) redirect.add_site_addresses(address);
    return order;
  }

  Status OnReport(StripeId stripe, const proto::RegionReport& report) {
    Status status;
    Tell([&](Instant now) { status = region_.OnReport(stripe, report, now); });
    return status;
  }

  void OnReader(std::shared_ptr<Channel> channel) override {
    options_.on_reader(std::move(channel));
  }

  void OnFirst(const std::shared_ptr<SiteConnection>& connection, const proto::FromSite& message,
               const Identity& peer) override {
    // It was meant for a stripe that this machine used to hold.
    if (message.has_attach()) {
      connection->Finish();
      return;
    }
    const proto::Hello& hello = message.hello();
    Result<Applicant> applicant = ReadHello(hello, peer, region_name_);
    if (applicant.ok() && !applicant->newest_seen && !has_model_ && options_.fits) {
      if (Status fits = options_.fits(*applicant->layout); !fits.ok()) applicant = fits.error();
    }
    Tell([&](Instant now) {
      connections_[connection->id()] = connection;
      if (applicant.ok()) {
        region_.OnHello(connection->id(), *std::move(applicant), now);
      } else {
        const std::string name = IsSiteName(hello.name()) ? hello.name() : "(no valid name)";
        region_.OnBadHello(connection->id(), name, applicant.error().message);
      }
    });
  }

  void OnHeard(ConnectionId id) override {
    const std::scoped_lock lock(mutex_);
    region_.OnHeard(id, Clock::now());
  }

  void OnMessage(ConnectionId id, const proto::FromSite& message) override {
    Tell([&](Instant now) { region_.OnMessage(id, message, now); });
  }

  void OnClosed(ConnectionId id, const std::string& reason) override {
    Tell([&](Instant) {
      region_.OnClosed(id, reason);
      connections_.erase(id);
    });
  }

  // The Region names only connections that haven't closed, and calls these under mutex_.
  void Send(ConnectionId id, proto::ToSite message) override {
    if (message.has_welcome()) {
      proto::Welcome& welcome = *message.mutable_welcome();
      for (const std::string& address : options_.stripe_addresses) {
        welcome.add_stripe_addresses(address);
      }
      for (const std::string& address : options_.site_addresses)
        welcome.add_site_addresses(address);
    }
    connections_.at(id)->Send(std::move(message));
  }

  void Disconnect(ConnectionId id) override { connections_.at(id)->Finish(); }

  [[nodiscard]] bool HasUnread(ConnectionId id) const override {
    return connections_.at(id)->has_unread();
  }

  void Order(StripeId stripe, const proto::RegionOrder& order) override {
    if (stripe != 0) {
      options_.send(stripe, order.SerializeAsString());
    } else if (order.has_open()) {
      port_.Fit(order.open().parameter_values() /
                std::max<std::size_t>(1, options_.stripe_addresses.size()));
      HW_CHECK(stripe_.Attach(order.open(), connections_.at(order.open().connection())).ok());
    } else {
      HW_CHECK(stripe_.Obey(order).ok());
    }
  }

  std::string region_name_;
  std::uint64_t hub_nonce_ = RandomNonce();
  Options options_;
  std::atomic<bool> has_model_ = false;
  SitePort port_;
  OrderRunner stripe_;

  mutable std::mutex mutex_;
  Region region_;
  std::unordered_map<ConnectionId, std::shared_ptr<SiteConnection>> connections_;
  std::pair<std::optional<std::uint64_t>, bool> seen_;  // OpenBase and held, at the last wake.
  std::condition_variable clock_changed_;
  Instant wake_;
  Instant pause_until_;
  bool stopping_ = false;
  std::jthread clock_;
};

}  // namespace
}  // namespace headwater::regional

namespace headwater {

Result<std::unique_ptr<SiteService>> SiteService::Start(const ClusterConfig& config, RegionId self,
                                                        const TlsContext& tls, Options options) {
  HW_CHECK(std::max<std::size_t>(1, options.stripe_addresses.size()) == config.stripes);
  auto head = std::make_unique<regional::SocketSiteService>(config, self, std::move(options));
  HW_TRY(head->Listen(tls));
  return std::unique_ptr<SiteService>(std::move(head));
}

}  // namespace headwater
