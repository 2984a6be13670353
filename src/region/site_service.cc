// Gives a Region its sockets, its clock and its stripes.
#include "region/site_service.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <utility>

#include "base/check.h"
#include "base/digest.h"
#include "base/thread_name.h"
#include "region/head/region.h"
#include "region/idle_cores.h"
#include "region/stripe_service.h"

namespace headwater::regional {
namespace {

// Region::Advance looks at every connection. Leaving this long for each between two calls keeps it
// to a small share of a core, however many messages come.
constexpr Duration kPauseForAConnection = std::chrono::microseconds(4);
constexpr Duration kMeasureCoresEvery = std::chrono::seconds(1);
// With more connections, the sockets' threads would queue up for the region's lock. So they leave
// what they hear in an inbox, and the head's own thread takes it in this often.
constexpr std::size_t kCrowd = 256;
constexpr Duration kReadInboxEvery = std::chrono::milliseconds(2);

// Sockets, the clock and passes over the vectors have threads of their own, so that heartbeats and
// removals never wait for a fold. mutex_ is held while stripe 0 takes its own, never the reverse.
class SocketSiteService final : public SiteService, RegionDriver, SiteConnection::Owner {
 public:
  SocketSiteService(const ClusterConfig& config, RegionId self, StripeService& own, Options options)
      : region_name_(config.regions[self].name),
        options_(std::move(options)),
        own_(own),
        region_(config, self, hub_nonce_, *this) {
    for (StripeId stripe = 0; stripe < config.stripes; ++stripe) Order(stripe, BeginOrder());
    if (options_.had_sites) Tell([&](Instant now) { region_.AwaitReturns(now); });
    clock_ = std::jthread([this] { KeepTime(); });
  }

  void Serve() override { own_.Serve(this); }

  ~SocketSiteService() override {
    {
      const std::scoped_lock lock(mutex_);
      stopping_ = true;
    }
    clock_changed_.notify_one();
    clock_ = {};
    own_.Stop();
  }

  Status OnReport(StripeId from, const proto::RegionReport& report) override {
    Hear(report, [this, from](const proto::RegionReport& heard, Instant now) {
      if (Status status = region_.OnReport(from, heard, now); !status.ok()) {
        const std::scoped_lock lock(inbox_mutex_);
        faults_[from] = std::move(status);
      }
    });
    const std::scoped_lock lock(inbox_mutex_);
    return faults_[from];
  }

  [[nodiscard]] RegionStatus status() const override {
    const std::scoped_lock lock(mutex_);
    return region_.status();
  }

  [[nodiscard]] std::vector<SiteReceipt> Receipts(const std::string& site) const override {
    const std::scoped_lock lock(mutex_);
    return region_.log().Receipts(site);
  }

  void SetRun(const RunView& run) override {
    Tell([&](Instant now) { region_.SetRun(run, now); });
  }

  [[nodiscard]] RegionView view() const override {
    const std::scoped_lock lock(mutex_);
    return region_.view(Clock::now());
  }

  void WantFirstWeights() override {
    Tell([&](Instant) { region_.WantFirstWeights(); });
  }

  void Grant(std::uint64_t incarnation) override {
    Tell([&](Instant) { region_.OnGranted(incarnation); });
  }

  void Judged(const proto::Judgement& judgement, std::uint64_t parent) override {
    Tell([&](Instant) { region_.OnJudged(judgement, parent); });
  }

  void SetCaps(const SiteCaps& caps) override {
    const std::scoped_lock lock(mutex_);
    region_.meter().SetCaps(caps);
  }

  void SetOtherRegions(std::vector<Throughput> regions) override {
    const std::scoped_lock lock(mutex_);
    region_.meter().SetOtherRegions(std::move(regions));
  }

  void SetAside(bool aside) override {
    Tell([&](Instant now) { region_.SetAside(aside, now); });
  }

  void Hold() override {
    Tell([&](Instant) { region_.Hold(); });
  }

  void Release() override {
    Tell([&](Instant) { region_.Release(); });
  }

  ClosedDelta Close(std::optional<Codec> codec) override {
    ClosedDelta closed;
    Tell([&](Instant) { closed = region_.Close(codec); });
    return closed;
  }

  void Vouch(const Version& version, bool ours) override {
    Tell([&](Instant) { region_.Vouch(version, ours); });
  }

  Move MoveOnto(const Layout& layout, const Version& version, std::uint64_t void_before) override {
    Move move{};
    Tell([&](Instant) { move = region_.MoveOnto(layout, version, void_before); });
    return move;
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
    const Instant wake = now < pause_until_ || crowded_ ? pause_until_ : Advance(now);
    WakeIfChanged();
    if (wake < wake_) {
      wake_ = wake;
      clock_changed_.notify_one();
    }
  }

  // Like Tell, for what comes from a socket. Each caller's changes keep their order.
  template <typename News, typename Change>
  void Hear(const News& news, const Change& change) {
    if (!Defer(news, change)) Tell([&](Instant now) { change(news, now); });
  }

  template <typename News, typename Change>
  bool Defer(const News& news, const Change& change) {
    const std::scoped_lock lock(inbox_mutex_);
    if (crowded_) inbox_.emplace_back(std::bind_front(change, news));
    return crowded_;
  }

  void ReadInbox(Instant now) {
    {
      const std::scoped_lock lock(inbox_mutex_);
      reading_.swap(inbox_);
      crowded_ = region_.connections() > kCrowd;
    }
    for (const auto& change : reading_) change(now);
    if (!reading_.empty()) wake_ = std::min(wake_, pause_until_);
    reading_.clear();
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
    NameThisThread("region-head");
    std::unique_lock lock(mutex_);
    IdleCores cores;
    Instant measure_at;
    while (!stopping_) {
      if (Clock::now() >= measure_at) {
        region_.SetIdleCores(cores.Share());
        measure_at = Clock::now() + kMeasureCoresEvery;
      }
      const Instant now = Clock::now();
      ReadInbox(now);
      if (now >= wake_) wake_ = Advance(now);
      WakeIfChanged();
      const Instant wake = crowded_ ? Clock::now() + kReadInboxEvery : wake_;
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

  void OnReader(std::shared_ptr<Channel> channel) override { own_.OnReader(std::move(channel)); }

  void OnFirst(const std::shared_ptr<SiteConnection>& connection, const proto::FromSite& message,
               const Identity& peer) override {
    // It was meant for a stripe that this machine used to hold.
    if (message.has_attach()) {
      connection->Finish();
      return;
    }
    const proto::Hello& hello = message.hello();
    if (hello.probe()) return AnswerProbe(*connection, peer);
    Result<Applicant> applicant = ReadHello(hello, peer, region_name_);
    const bool may_give = applicant.ok() && (applicant->held || !applicant->newest_seen);
    if (may_give && !has_model_ && options_.fits) {
      const Status fits = options_.fits(*applicant->layout);
      // A running site trains on, and dials again. Only the run's model shows who is at fault.
      if (!fits.ok() && applicant->held) return connection->Finish();
      if (!fits.ok()) applicant = fits.error();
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

  void AnswerProbe(SiteConnection& connection, const Identity& peer) const {
    const std::scoped_lock lock(mutex_);
    proto::ToSite answer;
    answer.set_adrift(!region_.in_touch() || peer.region != region_name_);
    connection.Send(std::move(answer));
    connection.Finish();
  }

  void OnHeard(ConnectionId id) override {
    if (Defer(id, std::bind_front(&Region::OnHeard, &region_))) return;
    const std::scoped_lock lock(mutex_);
    region_.OnHeard(id, Clock::now());
  }

  void OnMessage(ConnectionId id, const proto::FromSite& message) override {
    Hear(message, std::bind_front(&Region::OnMessage, &region_, id));
  }

  void OnRenewed(ConnectionId id, const Identity& credential) override {
    Hear(credential, std::bind_front(&Region::OnRenewed, &region_, id));
  }

  void OnClosed(ConnectionId id, const std::string& reason) override {
    Hear(reason, [this, id](const std::string& heard, Instant) {
      region_.OnClosed(id, heard);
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
    if (stripe != 0) return options_.send(stripe, order);
    // Stripe 0's part of a vector goes by the control connection, which spares each rank another.
    const Status obeyed =
        order.has_open() ? own_.Attach(order.open(), connections_.at(order.open().connection()))
                         : own_.OnOrder(order);
    HW_CHECK(obeyed.ok());
  }

  std::string region_name_;
  std::uint64_t hub_nonce_ = RandomNonce();
  Options options_;
  std::atomic<bool> has_model_ = false;
  StripeService& own_;

  mutable std::mutex mutex_;
  Region region_;
  std::unordered_map<ConnectionId, std::shared_ptr<SiteConnection>> connections_;
  std::pair<std::optional<std::uint64_t>, bool> seen_;  // Open base and hold, at the last wake.
  std::condition_variable clock_changed_;
  Instant wake_;
  Instant pause_until_;
  std::vector<std::function<void(Instant)>> reading_;  // Kept for its room.
  bool stopping_ = false;

  std::mutex inbox_mutex_;  // No other is taken under it.
  std::vector<std::function<void(Instant)>> inbox_;
  std::unordered_map<StripeId, Status> faults_;
  bool crowded_ = false;  // Changed under both locks.

  std::jthread clock_;
};

}  // namespace
}  // namespace headwater::regional

namespace headwater {

std::unique_ptr<SiteService> SiteService::Start(const ClusterConfig& config, RegionId self,
                                                regional::StripeService& own, Options options) {
  HW_CHECK(options.stripe_addresses.size() == config.stripes);
  return std::make_unique<regional::SocketSiteService>(config, self, own, std::move(options));
}

}  // namespace headwater
