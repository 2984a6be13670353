#include "hub/running_head.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <mutex>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "head/head.h"
#include "hub/stripe_host.h"
#include "hub/witnesses.h"
#include "monitor/ledger_search.h"

namespace headwater {
namespace {

using Frame = proto::PeerFrame;

class RunningHead final : public Duty, private HubView, private StripeHost::Core {
 public:
  RunningHead(const Station& station, std::unique_ptr<Store> store,
              std::unique_ptr<WorkerLinks> links)
      : station_(station),
        links_(std::move(links)),
        witnesses_(*links_),
        host_(station, std::move(store), *this, this) {}

  ~RunningHead() override {
    for (const auto& [stripe, worker] : links_->workers()) worker.link->Receive(nullptr);
    witnesses_.Stop();
    host_.Stop();
  }

  Status Open(JournalContents journal) {
    const HubOptions& options = station_.options;
    auto first_weights = host_.ReadFirstWeights();
    HW_TRY(first_weights);
    CallWitnesses(journal.trust);
    HW_TRY(OpenSites());
    HW_TRY(host_.OpenMesh());
    head_.emplace(host_.config(),
                  HeadOptions{.self = options.self,
                              .nonce = RandomNonce(),
                              .journal = std::move(journal),
                              .first_weights = *std::move(first_weights),
                              .machine = options.has_spares() ? std::optional(options.machine)
                                                              : std::nullopt},
                  HeadPorts{host_.ports(sites_->stripe()), host_.store().journal(), *sites_,
                            [this](StripeId to, const proto::StripeOrders& orders) {
                              LinkTo(to).SendGlobal(orders);
                            },
                            [] { return std::time(nullptr); }});
    for (const auto& [stripe, worker] : links_->workers()) {
      worker.link->Receive([this, from = stripe](const Frame& frame, const std::string& body) {
        return OnFrame(from, frame, body);
      });
    }
    if (marked_drained()) host_.Control([this] { head_->Drain(true); });
    host_.Run(head_->stripe());
    return {};
  }

  std::optional<std::string> Poll() override {
    if (superseded_) {
      station_.peers.Supersede(station_.tenure);
      return "another process has taken over this region";
    }
    if (const std::string cause = WhyOutcast(); !cause.empty()) {
      station_.options.on_fatal({ErrorCode::kRefused, cause});
      return cause;
    }
    if (left_) return left_cleanly_ ? "it was asked to" : "it was asked to, and no leader answers";
    if (leaving_ && host_.Stall()) return "it was asked to, and its disk holds it up";
    if (const std::uint64_t term = term_; std::exchange(told_term_, term) != term) {
      station_.peers.RaiseTerm(station_.tenure, term);
      Frame frame;
      frame.set_term(term);
      for (const auto& [stripe, worker] : links_->workers()) worker.link->Send(frame);
    }
    for (const auto& [stripe, worker] : links_->workers()) {
      if (const std::optional<Error> ended = worker.link->ended()) {
        return fmt::format("the link to stripe {} ended: {}", stripe, ended->message);
      }
    }
    return std::nullopt;
  }

  HubStatus status() override {
    std::unique_lock lock(status_mutex_);
    HubStatus status = status_;
    lock.unlock();
    if (const std::optional<Error> stall = host_.Stall()) {
      status.stalled = true;
      status.voting = false;
      status.leader.reset();
      status.version_age_s += ToSeconds(host_.since_tick());
      status.waiting_for = stall->message;
    } else if (std::string missing = MissingStripes(station_); !missing.empty()) {
      status.waiting_for = std::move(missing);
    }
    status.machines = station_.peers.machines();
    status.refused_change = station_.options.live->refused();
    status.region = sites_->status();
    status.mesh = host_.mesh().report();
    return status;
  }

  bool isolated() override { return host_.mesh().report().isolated; }

  void Tell(RegionId to, std::string message) override {
    host_.mesh().Send(to, std::move(message));
  }

  void Leave() override {
    leaving_ = true;
    if (const Status unmarked = MarkDrained(false); !unmarked.ok()) {
      spdlog::warn("{}", unmarked.error().message);
    }
    host_.Control([this] { head_->Leave(); });
  }

 private:
  // Why the other hubs will never work with this process. Empty if they may.
  std::string WhyOutcast() {
    if (host_.mesh().report().twin) return kTwin;
    const std::scoped_lock lock(status_mutex_);
    if (estrangement_.empty()) return "";
    return fmt::format(
        "this hub can't go on, as {}. They are a majority. Move {} away and serve again, and it "
        "will recover from them",
        estrangement_, station_.options.data_dir.string());
  }

  // Call before anything else is posted to the control thread.
  void CallWitnesses(DiskTrust& trust) {
    const HubOptions& options = station_.options;
    if (!options.config.regions[options.self].replica) return;
    DiskJournal& journal = host_.store().journal();
    const std::size_t spares = options.machines().size() - options.config.stripes;
    if (trust == DiskTrust::kMaybeOld && witnesses_.VouchFor(journal, spares)) {
      spdlog::info("the hub's other machines vouch that this disk is current");
      journal.TrustAsCurrent();
      trust = DiskTrust::kCurrent;
    }
    host_.Control([&] { journal.SetWitness(std::bind_front(&Witnesses::Tell, &witnesses_)); });
  }

  Status OpenSites() {
    const HubOptions& options = station_.options;
    SiteService::Options sites{
        .listen_address = options.site_listen(),
        .stripe_addresses = {station_.site_address()},
        .send = [this](StripeId to, std::string text) { LinkTo(to).SendRegional(std::move(text)); },
        .wake = [this] { host_.Wake(); },
        .on_reader = host_.reader_handler(),
        .fits = options.fits};
    for (const auto& [stripe, worker] : links_->workers()) {
      sites.stripe_addresses.push_back(options.machines()[worker.machine].site_address);
    }
    for (const MachineConfig& machine : options.machines()) {
      sites.site_addresses.push_back(machine.site_address);
    }
    host_.SetAddresses(sites.stripe_addresses);
    auto started = SiteService::Start(options.config, options.self, options.tls, std::move(sites));
    HW_TRY(started);
    sites_ = *std::move(started);
    return {};
  }

  PeerLink& LinkTo(StripeId stripe) { return *links_->workers().at(stripe).link; }

  // The region's messages pass the control thread by, so that rounds never wait for the journal.
  Status OnFrame(StripeId from, const Frame& frame, const std::string& body) {
    if (frame.has_regional()) return sites_->OnStripeMessage(from, body);
    if (frame.has_stamp()) {
      witnesses_.OnAnswer();
      return {};
    }
    if (frame.has_leaving()) {
      Leave();
      return {};
    }
    if (!frame.has_global()) return Error{ErrorCode::kInvalid, "it sent what no worker may"};
    return host_.Relay<proto::StripeReport>(
        body, [this, from](const auto& report) { head_->OnStripeReport(from, report); });
  }

  void OnMessage(RegionId from, const std::string& bytes) override {
    head_->OnMessage(from, bytes);
  }

  void OnParcel(RegionId from, const std::string& header, Blob body) override {
    head_->OnParcel(from, header, std::move(body));
  }

  void SetRegions(const std::vector<RegionConfig>& regions) override { head_->SetRegions(regions); }

  void OnTick() override {
    head_->OnTick();
    superseded_ = head_->superseded();
    left_cleanly_ = head_->at_rest();
    left_ = head_->left();
    // Until a hub is whole, the machines that it replaced keep the better claims.
    if (whole()) term_ = head_->incarnation();
    HubStatus status = ControlStatus();
    const std::scoped_lock lock(status_mutex_);
    status_ = std::move(status);
    if (head_->agreement().outvoted()) estrangement_ = head_->Estrangement();
  }

  void Settle() override { head_->Settle(); }

  [[nodiscard]] bool whole() const {
    const Agreement& agreement = head_->agreement();
    return head_->serving() || (agreement.recovered() && !agreement.ledger().version());
  }

  [[nodiscard]] HubStatus ControlStatus() const {
    const Agreement& agreement = head_->agreement();
    const std::optional<std::uint64_t> newest = agreement.ledger().version();
    const std::optional<Version>& applied = head_->applied();
    const proto::Damage damage = head_->damage();
    return {.self = station_.options.self,
            .recovered = whole(),
            .voting = agreement.voting(),
            .leader = agreement.leader(),
            .ledger_size = agreement.ledger().size(),
            .chosen_version = newest,
            .applied = head_->serving() ? applied : std::nullopt,
            .version_age_s = ToSeconds(Clock::now() - head_->applied_at()),
            .link_mbit_s = head_->link_bytes_per_s() * 8 / 1e6,
            .waiting_for = head_->waiting_for(),
            .machine = station_.options.machine,
            .drained = head_->intake() == Intake::kLeavingSites,
            .stopping = head_->intake() == Intake::kNone,
            .rebuilt_version = applied ? std::optional(applied->number) : std::nullopt,
            .fetched_share = head_->stripe().fetcher().share_done(),
            .progress = newest ? agreement.ledger().ProgressAt(*newest) : Progress(),
            .damage = {damage.found(), damage.newest(), damage.unrepaired()},
            .divergence = head_->divergence(),
            .health = agreement.ledger().health()};
  }

  proto::Picture Look(const proto::Look& look) override { return station_.monitor.Look(look); }

  Result<Version> Newest() override {
    return host_.Ask([this]() -> Result<Version> {
      if (!head_->serving()) return NotReady();
      return head_->applied().value();
    });
  }

  Result<std::vector<TensorSpec>> Tensors() override {
    return host_.Ask([this]() -> Result<std::vector<TensorSpec>> {
      return head_->agreement().ledger().TensorsToExport();
    });
  }

  Result<Version> VersionAt(std::uint64_t number) override {
    return host_.Ask([this, number]() -> Result<Version> {
      if (!head_->serving()) return NotReady();
      return head_->VersionAt(number);
    });
  }

  Result<proto::History> History(const std::optional<proto::Wish>& wish) override {
    return host_.Ask([this, wish]() -> Result<proto::History> {
      if (!head_->serving()) return NotReady();
      if (wish) HW_TRY(head_->history().Ask(*wish));
      Result<proto::History> history = head_->history().List();
      if (history.ok()) history->set_applied(head_->applied().value().number);
      return history;
    });
  }

  Result<std::optional<std::uint64_t>> Acknowledged(Duration patience) override {
    const auto ticket = host_.Ask([this]() -> Result<std::uint64_t> {
      if (!head_->agreement().recovered()) return NotReady();
      return head_->ConfirmLedger();
    });
    HW_TRY(ticket);
    for (const Instant deadline = Clock::now() + patience; Clock::now() < deadline;) {
      std::this_thread::sleep_for(StripeHost::kTick);
      const auto tip = host_.Ask(
          [this, ticket = *ticket]() -> Result<std::pair<bool, std::optional<std::uint64_t>>> {
            return std::pair(head_->agreement().Confirmed(ticket) && !head_->closing_is_due(),
                             head_->agreement().ledger().version());
          });
      HW_TRY(tip);
      if (tip->first) return tip->second;
    }
    const auto closing = host_.Ask([this]() -> Result<bool> { return head_->closing_is_due(); });
    if (closing.ok() && *closing) {
      return Error{ErrorCode::kUnavailable, "the run's closing version is still being made"};
    }
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no majority of the replicas confirmed the ledger of {} in time",
                             station_.options.config.regions[station_.options.self].name)};
  }

  Result<std::vector<std::string>> Manifests(std::uint64_t first_index,
                                             std::uint32_t most) override {
    return host_.Ask([this, first_index, most]() -> Result<std::vector<std::string>> {
      if (!head_->agreement().recovered()) return NotReady();
      const Ledger& ledger = head_->agreement().ledger();
      std::vector<std::string> manifests;
      for (std::uint64_t index = std::max<std::uint64_t>(first_index, 1);
           index <= ledger.size() && manifests.size() < most; ++index) {
        auto manifest = ledger.ReadBytes(index);
        HW_TRY(manifest);
        manifests.push_back(*std::move(manifest));
      }
      return manifests;
    });
  }

  Result<proto::LedgerFindings> Find(const proto::LedgerQuery& query) override {
    return host_.Ask([this, query]() -> Result<proto::LedgerFindings> {
      if (!head_->agreement().recovered()) return NotReady();
      if (const std::size_t regions = host_.config().regions.size();
          query.delta().region() >= regions) {
        return Error{ErrorCode::kInvalid,
                     fmt::format("no delta can have the id {}: this run's regions are 0 to {}",
                                 FromProto(query.delta()).Text(), regions - 1)};
      }
      return Search(head_->agreement().ledger(), query,
                    {station_.options.self, head_->incarnation(), sites_->Receipts(query.site())});
    });
  }

  // A crash must not undo a drain, so a mark in the runtime folder outlives the process. A stop
  // that was asked for removes it.
  [[nodiscard]] Path drain_mark() const { return station_.options.runtime_dir / "drained"; }
  [[nodiscard]] bool marked_drained() const {
    std::error_code ignored;
    return std::filesystem::exists(drain_mark(), ignored);
  }
  Status MarkDrained(bool drained) {
    const std::scoped_lock lock(mark_mutex_);
    FileSystem& memory = FileSystem::Real();
    if (!drained || leaving_) return memory.Remove(drain_mark());
    if (marked_drained()) return {};
    HW_TRY(MakeFolders(memory, station_.options.runtime_dir));
    return ReplaceFile(memory, drain_mark(), {});
  }

  Result<Rest> Drain(bool drained) override {
    HW_TRY(MarkDrained(drained));
    return host_.Ask([this, drained]() -> Result<Rest> {
      const bool was_drained = head_->intake() == Intake::kLeavingSites;
      head_->Drain(drained);
      const std::optional<Version>& applied = head_->applied();
      const std::optional<std::uint64_t> chosen = head_->agreement().ledger().version();
      const bool level =
          whole() && (applied ? std::optional(applied->number) : std::nullopt) == chosen;
      return Rest{level && head_->at_rest(), chosen, was_drained, head_->unclosed()};
    });
  }

  Status Vouch() override {
    return host_.Ask([this] { return head_->Vouch(); });
  }

  [[nodiscard]] Error NotReady() const {
    const std::string reason = head_->waiting_for();
    return CannotAnswerYet(reason.empty() ? "it is loading its model" : reason);
  }

  const Station station_;
  const std::unique_ptr<WorkerLinks> links_;
  Witnesses witnesses_;
  std::mutex mark_mutex_;
  std::mutex status_mutex_;
  HubStatus status_ = MachineStatusOf(station_.options, station_.peers);  // As of the last tick.
  std::string estrangement_;
  std::atomic<bool> superseded_ = false;
  std::atomic<bool> leaving_ = false;
  std::atomic<bool> left_ = false;
  std::atomic<bool> left_cleanly_ = false;
  std::atomic<std::uint64_t> term_ = 0;
  std::uint64_t told_term_ = 0;

  StripeHost host_;
  std::unique_ptr<SiteService> sites_;
  std::optional<Head> head_;
};

}  // namespace

Result<std::unique_ptr<Duty>> StartHead(const Station& station, std::unique_ptr<Store> store,
                                        JournalContents journal,
                                        std::unique_ptr<WorkerLinks> links) {
  auto head = std::make_unique<RunningHead>(station, std::move(store), std::move(links));
  HW_TRY(head->Open(std::move(journal)));
  return std::unique_ptr<Duty>(std::move(head));
}

}  // namespace headwater
