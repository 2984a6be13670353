#include "hub/hub.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <shared_mutex>
#include <thread>
#include <variant>

#include "base/digest.h"
#include "base/try.h"
#include "global/leader/vote_mover.h"
#include "hub/background_log.h"
#include "hub/copies/keeper.h"
#include "hub/copies/lender.h"
#include "hub/life/life_cycle.h"
#include "hub/lobby.h"
#include "hub/machine_status.h"
#include "hub/run_finder.h"
#include "hub/running_head.h"
#include "hub/running_worker.h"
#include "hub/spare_port.h"
#include "monitor/files_in_force.h"
#include "net/descriptors.h"
#include "store/expected_files.h"
#include "store/machine_disk.h"
#include "store/watched_files.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 50ms;
constexpr Duration kFailuresStallAfter = 5s;
constexpr Duration kShowFilesEvery = 200ms;
// In the runtime folder, from a process that gave its stripe up to the next one.
constexpr std::string_view kGaveUpFile = "gave-up";

// What a machine holds open while it waits for the hub's other machines.
struct Gathering {
  Assignment assignment;
  std::unique_ptr<Lobby> lobby;
  Belongings own;
  JournalContents journal;
  std::unique_ptr<WorkerLinks> links;  // At the head.
  std::optional<Peers::Offer> head;    // At a worker.
};

// A spare fetches its stripe from another replica.
bool Replaceable(const HubOptions& options) {
  return options.has_spares() && options.config.replicas() != std::vector{options.self};
}

// Drives a LifeCycle with real threads, sockets, disks and time.
class Machine final : public Hub {
 public:
  Machine(HubOptions options, std::unique_ptr<WatchedFiles> files, MachineDisk disk,
          std::unique_ptr<Peers> peers)
      : options_(std::move(options)),
        files_(std::move(files)),
        disk_(std::move(disk)),
        peers_(std::move(peers)) {}

  ~Machine() override {
    stopping_ = true;
    if (disk_watch_.joinable()) disk_watch_.join();
    if (thread_.joinable()) thread_.join();
    monitor_.reset();
  }

  Status Open() {
    auto monitor =
        Monitor::Start(options_.config, options_.machines()[options_.machine].metrics_address,
                       {[this] { return status(); }, std::bind_front(&Machine::Tell, this)});
    HW_TRY(monitor);
    monitor_ = *std::move(monitor);
    if (options_.has_spares()) {
      keeper_ = std::make_unique<Keeper>(disk_, *peers_, files_->meter());
      lender_ = std::jthread(Lend, std::cref(options_), std::ref(*peers_),
                             NewsSource(std::bind_front(&Machine::News, this)));
    }
    thread_ = std::thread([this] { Run(); });
    if (Replaceable(options_)) disk_watch_ = std::thread([this] { WatchDisk(); });
    return {};
  }

  HubStatus status() override {
    const CredentialHealth credentials = options_.tls.health();
    const std::scoped_lock lock(mutex_);
    HubStatus status = host_ != nullptr ? host_->status() : MachineStatusOf(options_, *peers_);
    if (host_ == nullptr) status.waiting_for = life_.waiting_for();
    status.credentials = credentials;
    status.restocking = peers_->restocking();
    NoteMachineTroubles(DiskFailure(), status);
    status.host_troubles = {DescriptorShortage(), BackgroundLog::Trouble()};
    std::erase(status.host_troubles, "");
    return status;
  }

  bool AskForTurn() override {
    const bool heads = peers_->HolderOf(0) == options_.machine;
    const bool has_spare = peers_->HearsWillingSpare();
    const std::scoped_lock lock(mutex_);
    if (turn_ != Turn::kAwaited || life_.over()) return true;
    if (!heads || !has_spare) {
      turn_ = heads && host_ != nullptr ? Turn::kSkipped : Turn::kOver;
    } else if (host_ != nullptr ? host_->AskForTurn() : Clock::now() >= may_start_until_) {
      turn_ = Turn::kOver;
    }
    return turn_ != Turn::kAwaited;
  }

  std::optional<Status> Leave() override {
    const Lending lending = peers_->lending();
    Handle(&LifeCycle::OnLeave, lending, Clock::now());
    const std::scoped_lock lock(mutex_);
    if (lending == Lending::kUnderWay) ++lent_.parcel_bytes;
    return life_.over() ? std::optional(life_.outcome()) : std::nullopt;
  }

  Motion motion() override {
    const std::scoped_lock lock(mutex_);
    return host_ != nullptr ? host_->motion() : lent_;
  }

 private:
  enum class Turn : std::uint8_t { kAwaited, kSkipped, kOver };

  // A spare that has come up during a head's stop would take its vote out of turn. So the head
  // starts again, as after a worker's stop, and asks.
  void MindLateSpare(const Ending& ending) {
    if (ending.loses_work || !peers_->HearsWillingSpare()) return;
    const std::scoped_lock lock(mutex_);
    if (turn_ != Turn::kSkipped) return;
    turn_ = Turn::kAwaited;
    life_.OnStay();
  }

  void Tell(RegionId to, std::string message) {
    const std::scoped_lock lock(mutex_);
    if (host_ != nullptr) host_->mesh().Send(to, std::move(message));
  }

  std::optional<CopyNews> News(StripeId stripe, LedgerIndex first_entry) {
    std::unique_lock lock(mutex_);
    StripeHost* const host = host_.get();
    if (host == nullptr) return std::nullopt;
    const std::shared_lock asking(askers_);
    lock.unlock();
    return host->News(stripe, first_entry);
  }

  // The effects run without the lock, so that status() and Leave() never wait for the disk.
  template <typename Event, typename... Arguments>
  void Handle(Event event, const Arguments&... arguments) {
    std::unique_lock lock(mutex_);
    const LifeCycle::Effects effects = (life_.*event)(arguments...);
    lock.unlock();
    for (const LifeCycle::Effect& effect : effects)
      std::visit([this](const auto& each) { this->Do(each); }, effect);
  }

  [[nodiscard]] bool Over() {
    const std::scoped_lock lock(mutex_);
    return stopping_ || life_.over();
  }

  void Run() {
    for (; !Over(); std::this_thread::sleep_for(kPoll)) {
      ShowConfig();
      if (const std::uint64_t failures = files_->failures();
          std::exchange(disk_failures_, failures) != failures)
        peers_->OnDiskFailed();
      Handle(&LifeCycle::OnTick,
             LifeCycle::Facts{.stint = peers_->stint(),
                              .on_disk = disk_.claim(),
                              .offered = peers_->has_offer(),
                              .conflict = peers_->conflict(),
                              .nameless_copy = HasNamelessCopy()},
             Clock::now());
      if (gathering_) {
        Handle(&LifeCycle::OnGathered, Gather(*gathering_));
      } else if (const std::optional<Ending> ending = host_ ? Watch(*host_) : std::nullopt) {
        MindLateSpare(*ending);
        Handle(&LifeCycle::OnEnded, *ending);
      }
    }
    Do(LifeCycle::Close());
  }

  // A disk with a record passes for one that has been told who is revoked.
  [[nodiscard]] bool HasNamelessCopy() const {
    return disk_.nameless() && peers_->copy_orders().keep.any() && !options_.tls.in_doubt();
  }

  // On a thread of its own, since any other may hang on the disk.
  void WatchDisk() {
    for (; !Over(); std::this_thread::sleep_for(kPoll)) {
      const bool holds = peers_->stint().value_or(Stint()).claim.has_value();
      std::optional<Instant> trouble = files_->trouble_since(Clock::now());
      if (!holds && !trouble) trouble = keeper_->trouble_since(Clock::now());
      const double bytes_per_s = files_->meter()->BytesPerS(Clock::now());
      if (peers_->ShouldGiveUp(trouble, keeper_->quickest_sync(), bytes_per_s))
        Handle(&LifeCycle::OnDiskLost);
    }
  }

  // Says what is still lacking.
  std::string Gather(Gathering& gathering) {
    if (gathering.links) return gathering.links->Gather();
    gathering.head = peers_->TakeOffer();
    if (gathering.head) return "";
    const std::string conflict = peers_->conflict();
    const std::string missing = MissingStripes(peers_->holders(), conflict);
    return !missing.empty() ? missing : !conflict.empty() ? conflict : "stripe 0 is starting";
  }

  std::optional<Ending> Watch(StripeHost& host) {
    const MeshReport mesh = host.mesh().report();
    peers_->OnWan(mesh.isolated);
    const std::shared_ptr<const ClusterConfig> config = options_.live->get();
    std::vector<RegionId> in_reach = config->voters().list();
    std::erase_if(in_reach, [&](RegionId id) {
      return id == options_.self || id >= config->regions.size() ||
             std::ranges::count(mesh.unreachable, id) > std::ranges::count(mesh.relayed, id);
    });
    peers_->OnOtherReplicas(
        {options_.CouldRecoverWith(in_reach), options_.CouldRecoverWith(mesh.voters),
         2 * (in_reach.size() + (config->voters().has(options_.self) ? 1 : 0)) <=
             config->voters().size()});
    const std::optional<Ending> ending = host.Poll();
    return !ending && mesh.twin ? Ending{kTwin, Ending::Next::kExit} : ending;
  }

  Status OpenDisk(const Assignment& assignment) {
    Gathering gathering{assignment};
    if (options_.config.stripes > 1) {
      gathering.lobby = std::make_unique<Lobby>(assignment);
      HW_TRY(gathering.lobby->Open());
    }
    if (keeper_) keeper_->HandOver(assignment.stripe);
    auto store = disk_.OpenStore(assignment.stripe);
    HW_TRY(store);
    gathering.own.store = *std::move(store);
    gathering.own.rounds = kept_rounds_;
    const JournalContents& journal = gathering.journal = gathering.own.store->TakeContents();
    // The first entries only grant incarnations, but a mistake shows before any of them.
    const bool new_run = journal.trust != DiskTrust::kNone && journal.manifests.empty() &&
                         journal.snapshot.index == 0;
    if (assignment.stripe == 0)
      gathering.links = std::make_unique<WorkerLinks>(assignment, new_run);
    gathering_.emplace(std::move(gathering));
    return {};
  }

  void Fail(const Error& error) {
    Handle(
        &LifeCycle::OnFailed,
        LifeCycle::Failure{.error = error,
                           .may_pass = files_->TakeFailedTransfer() && error.code == ErrorCode::kIo,
                           .disk_troubled = files_->trouble_since(Clock::now()).has_value(),
                           .spare_willing = peers_->HearsWillingSpare()},
        Clock::now());
  }

  void Do(const LifeCycle::Open& open) {
    const Status opened = OpenDisk({options_, *peers_, *monitor_, open.stripe, open.stint});
    if (!opened.ok()) Fail(opened.error());
  }

  void Do(LifeCycle::Start /*start*/) {
    auto& [assignment, lobby, own, journal, links, head] = gathering_.value();
    lobby.reset();
    auto started =
        head ? StartWorker(assignment, std::move(own), *std::move(head))
             : StartHead(assignment, std::move(own), std::move(journal), std::move(links));
    gathering_.reset();
    if (!started.ok()) return Fail(started.error());
    {
      const std::scoped_lock lock(mutex_);
      host_ = *std::move(started);
      life_.OnStarted();
    }
    peers_->OnWork(true);
    // The whole ledger was in memory for the start, in pieces too small for free to give back.
    ::malloc_trim(0);
  }

  void Do(LifeCycle::Finish /*finish*/) {
    const std::scoped_lock lock(mutex_);
    if (host_ != nullptr) host_->Leave();
  }

  std::unique_ptr<StripeHost> TakeHost() {
    peers_->OnWork(false);
    std::unique_lock lock(mutex_);
    std::unique_ptr<StripeHost> host = std::move(host_);
    if (host != nullptr) may_start_until_ = Clock::now() + VoteMover::kTimeToReturn;
    lock.unlock();
    const std::scoped_lock unasked(askers_);
    return host;
  }

  void Do(LifeCycle::Regather /*regather*/) {
    Gathering& gathering = gathering_.emplace(Gathering{host_->assignment()});
    gathering.own = TakeHost()->Surrender();
    gathering.lobby = std::make_unique<Lobby>(gathering.assignment);
    if (const Status opened = gathering.lobby->Open(); !opened.ok()) Fail(opened.error());
  }

  void Do(LifeCycle::Close /*close*/) {
    TakeHost();
    gathering_.reset();
  }

  void Do(const LifeCycle::Record& record) {
    const Status recorded = disk_.Record(record.claim);
    if (!recorded.ok()) Handle(&LifeCycle::OnNotRecorded, recorded.error(), Clock::now());
  }

  void Do(LifeCycle::Listen /*listen*/) {
    if (spare_port_ != nullptr) return;
    kept_rounds_ = std::make_shared<regional::KeptRounds>();
    auto port = SparePort::Open(options_);
    if (!port.ok()) return Handle(&LifeCycle::OnNotListening, port.error(), Clock::now());
    spare_port_ = *std::move(port);
  }

  void Do(LifeCycle::GiveUp /*give_up*/) const {
    FileSystem& memory = FileSystem::Real();
    Status marked = MakeFolders(memory, options_.runtime_dir);
    if (marked.ok()) marked = ReplaceFile(memory, options_.runtime_dir / kGaveUpFile, {});
    if (!marked.ok()) spdlog::warn("{}", marked.error().message);
  }

  void Do(LifeCycle::Vacate vacate) {
    Handle(&LifeCycle::OnVacated, peers_->Vacate(vacate.stint), Clock::now());
  }

  void Do(LifeCycle::StopListening /*stop*/) { spare_port_.reset(); }
  void Do(LifeCycle::Withdraw withdraw) { peers_->Withdraw(withdraw.stint); }
  void Do(LifeCycle::Supersede supersede) { peers_->Supersede(supersede.stint); }
  void Do(const LifeCycle::Exit& exit) const { options_.on_fatal(exit.cause); }
  static void Do(const LifeCycle::Log& log) { spdlog::log(log.level, "{}", log.text); }

  void ShowConfig() {
    const std::shared_ptr<const ClusterConfig> config = options_.live->get();
    if (std::exchange(shown_config_, config) != config) monitor_->Reconfigure(*config);
    if (Clock::now() < show_files_at_) return;
    show_files_at_ = Clock::now() + kShowFilesEvery;
    proto::MachineFiles files = FilesOf(*config, options_.live->refused(), options_.tls.health());
    files.set_disk_failure(DiskFailure());
    run_finder_.Describe(files);
    const std::optional<Claim> claim = disk_.claim();
    files.set_gave_up_head(!claim || claim->stripe != 0);
    if (host_ != nullptr) files.set_origin(host_->origin());
    const Rates rates = monitor_->rates();
    files.set_out_mbit_s(static_cast<float>(rates.out_mbit_s));
    files.set_in_mbit_s(static_cast<float>(rates.in_mbit_s));
    peers_->Show(std::move(files));
  }

  [[nodiscard]] std::string DiskFailure() const {
    return files_->LastingFailure(Clock::now(), kFailuresStallAfter);
  }

  const HubOptions options_;
  const std::unique_ptr<WatchedFiles> files_;
  MachineDisk disk_;
  const std::unique_ptr<Peers> peers_;
  RunFinder run_finder_{options_.data_dir};
  std::unique_ptr<Keeper> keeper_;  // In a region with spares.
  std::unique_ptr<Monitor> monitor_;
  std::optional<Gathering> gathering_;
  std::shared_ptr<regional::KeptRounds> kept_rounds_ = std::make_shared<regional::KeptRounds>();
  std::unique_ptr<SparePort> spare_port_;
  std::uint64_t disk_failures_ = 0;
  Instant show_files_at_;
  std::shared_ptr<const ClusterConfig> shown_config_;

  std::mutex mutex_;
  LifeCycle life_{{.alone = options_.machines().size() == 1,
                   .has_spares = options_.has_spares(),
                   .replaceable = Replaceable(options_),
                   .takeover = options_.config.takeover,
                   .disk = options_.data_dir.string()}};
  Motion lent_;
  Turn turn_ = Turn::kAwaited;
  Instant may_start_until_;  // A head that is between two starts waits so long for its turn.
  std::unique_ptr<StripeHost> host_;  // Only `thread_` changes it, and may read it with no lock.
  std::shared_mutex
      askers_;  // Keeps the host alive for calls that wait, and so can't hold `mutex_`.

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
  std::thread disk_watch_;
  std::jthread lender_;
};

}  // namespace

// Several runs may have one name, one authority and one backup.
DiskOrigin OriginOf(const ClusterConfig& config, const TlsContext& tls) {
  Digest run = tls.authority();
  for (const std::string& key : {config.backup, config.id, tls.identity().starts.front()}) {
    if (!key.empty() && key != kUnnamedStart)
      run = DigestOfParts(std::array{run, DigestOf(AsBytes(key))});
  }
  return {run};
}

Result<std::unique_ptr<Hub>> Hub::Start(HubOptions options) {
  if (const Status added = options.tls.AddRevocations(options.config.revoked); !added.ok()) {
    return Error{added.error().code, fmt::format("in the cluster file's `revoked`, {}; copy the "
                                                 "file again from where `headwater init` ran",
                                                 added.error().message)};
  }
  auto files = std::make_unique<WatchedFiles>(FileSystem::Real());
  const DiskOrigin origin{OriginOf(options.config, options.tls).authority, options.restarts};
  auto disk = MachineDisk::Open(options.config, options.self, options.machine, options.data_dir,
                                options.runtime_dir, *files, origin);
  HW_TRY(disk);
  NoteExpected(FileSystem::Real(), options.data_dir / kClaimFile);
  std::error_code ignored;
  const bool gave_up = std::filesystem::remove(options.runtime_dir / kGaveUpFile, ignored);
  if (gave_up) spdlog::warn("its disk failed, so it leaves a spare some time to take its stripe");
  auto peers = Peers::Start(options.config, options.live, options.self, options.machine,
                            options.tls, disk->claim(), gave_up);
  HW_TRY(peers);
  auto machine = std::make_unique<Machine>(std::move(options), std::move(files), *std::move(disk),
                                           *std::move(peers));
  HW_TRY(machine->Open());
  return std::unique_ptr<Hub>(std::move(machine));
}

}  // namespace headwater
