#include "hub/hub.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>
#include <variant>

#include "base/try.h"
#include "hub/background_log.h"
#include "hub/drain_mark.h"
#include "hub/lobby.h"
#include "hub/machines/loans.h"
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

constexpr Duration kPoll = 20ms;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kFailuresStallAfter = 5s;
constexpr Duration kShowFilesEvery = 200ms;
// In the runtime folder, from a process that gave its stripe up to the next one.
constexpr std::string_view kGaveUpFile = "gave-up";

// A disk that refuses only payloads holds up no thread, but its hub can vote for no version.
void NoteFailingDisk(const std::string& failure, HubStatus& status) {
  if (failure.empty() || status.stalled) return;
  status.stalled = true;
  status.voting = false;
  status.waiting_for = "the hub waits for its disk: " + failure;
}

void NoteFailingStripes(HubStatus& status) {
  for (MachineId id = 0; status.head() && !status.stalled && id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    if (!machine.stripe || machine.files.disk_failure().empty()) continue;
    status.voting = false;
    status.waiting_for = fmt::format("machine {}, with stripe {}, waits for its disk: {}", id,
                                     *machine.stripe, machine.files.disk_failure());
  }
}

// A hub can't store a step, and so can't vote for it, without every stripe. If all are cut off, the
// region is, and agreement says so.
void NoteCutOffStripes(HubStatus& status) {
  std::vector<std::string> cut_off;
  bool any_linked = false;
  for (MachineId id = 0; id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    if (!machine.stripe) continue;
    if (machine.cut_off)
      cut_off.push_back(fmt::format("machine {}, with stripe {},", id, *machine.stripe));
    any_linked = any_linked || !machine.cut_off;
  }
  if (cut_off.empty() || !any_linked || status.stalled) return;
  status.voting = false;
  status.waiting_for = fmt::format(
      "{} has no link to any other region, though the hub's other machines have; check routes and "
      "firewalls for that stripe's hub_address, here and there",
      fmt::join(cut_off, " like "));
}

// The stages of a machine that holds a stripe, in their order. After the last comes the first.
struct Resting {
  Instant until;
};
struct Gathering {  // Its disk is open, and it waits for the hub's other machines.
  std::unique_ptr<Lobby> lobby;
  std::unique_ptr<Store> store;
  JournalContents journal;
  std::unique_ptr<WorkerLinks> links;  // At the head.
};
struct Serving {
  std::unique_ptr<StripeHost> host;
};
using Stage = std::variant<Resting, Gathering, Serving>;

// Follows the machine's placement, and takes its stripe through those stages.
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
    thread_ = std::thread([this] {
      if (const Status status = Run(); !status.ok()) options_.on_fatal(status.error());
    });
    if (options_.has_spares()) lender_ = std::jthread(Lend, std::cref(options_), std::ref(*peers_));
    if (Replaceable()) disk_watch_ = std::thread([this] { WatchDisk(); });
    return {};
  }

  HubStatus status() override {
    const CredentialHealth credentials = options_.tls.health();
    const std::scoped_lock lock(mutex_);
    HubStatus status = host_ != nullptr ? host_->status() : MachineStatusOf(options_, *peers_);
    if (host_ == nullptr && waiting_for_ != kSpare) status.waiting_for = waiting_for_;
    status.credentials = credentials;
    NoteFailingDisk(DiskFailure(), status);
    NoteFailingStripes(status);
    NoteCutOffStripes(status);
    status.host_troubles = {DescriptorShortage(), BackgroundLog::Trouble()};
    std::erase(status.host_troubles, "");
    return status;
  }

  bool Leave() override {
    const std::scoped_lock lock(mutex_);
    if (host_ == nullptr) {
      // A new worker may need this disk to hand in its hub's work.
      if (!lend_until_) lend_until_ = Clock::now() + options_.config.takeover;
      if (!peers_->HasBorrower(/*or_may_have=*/Clock::now() < *lend_until_)) stopping_ = true;
    } else if (!std::exchange(leaving_, true)) {
      host_->Leave();
    }
    return stopping_;
  }

  Motion motion() override {
    const std::scoped_lock lock(mutex_);
    return host_ != nullptr ? host_->motion() : Motion();
  }

 private:
  void Tell(RegionId to, std::string message) {
    const std::scoped_lock lock(mutex_);
    if (host_ != nullptr) host_->mesh().Send(to, std::move(message));
  }

  // A spare fetches its stripe from another replica.
  [[nodiscard]] bool Replaceable() const {
    return options_.has_spares() && options_.config.replicas() != std::vector{options_.self};
  }

  // Any other thread may hang on the disk, and only the end of the process frees its ports.
  void WatchDisk() {
    while (!peers_->ShouldGiveUp(files_->trouble_since(Clock::now()))) {
      if (stopping_) return;
      std::this_thread::sleep_for(kPoll);
    }
    GiveUp();
    const Error cause{ErrorCode::kIo,
                      fmt::format("the disk of {} has hung or refused writes for {:g} s, or has "
                                  "long been too slow, so a spare takes this "
                                  "stripe; repair the disk, and serve again",
                                  options_.data_dir.string(),
                                  ToSeconds(Placement::kDiskPatience * options_.config.takeover))};
    spdlog::error("{}", cause.message);
    stopping_ = true;
    options_.on_fatal(cause);
  }

  // Otherwise a process that is restarted at once would keep the stripe from the spare.
  void GiveUp() const {
    FileSystem& memory = FileSystem::Real();
    Status marked = MakeFolders(memory, options_.runtime_dir);
    if (marked.ok()) marked = ReplaceFile(memory, options_.runtime_dir / kGaveUpFile, {});
    if (!marked.ok()) spdlog::warn("{}", marked.error().message);
  }

  Status Run() {
    Status status;
    for (; status.ok() && !stopping_; std::this_thread::sleep_for(kPoll)) status = Step();
    Enter(Resting());
    return status;
  }

  Status Step() {
    ShowConfig();
    if (peers_->outlived()) {
      return Error{ErrorCode::kRefused,
                   fmt::format("{} {}", options_.data_dir.string(), kOfAnEarlierStart)};
    }
    const std::optional<Peers::Stint> stint = peers_->stint();
    HW_TRY(Follow(stint));
    // Only now, since a stripe that still ran would write the counter that this removes.
    if (stint) Record(stint->claim);
    if (stint && std::exchange(may_be_drained_, held_ == StripeId(0)) && !may_be_drained_) {
      DrainMark::Remove(options_.runtime_dir);
    }
    if (!assignment_) {
      if (stint && !stopping_) StandBy();
      return {};
    }
    spare_port_.reset();
    Status advanced = std::visit([this](auto& stage) { return Advance(stage); }, stage_);
    if (advanced.ok()) return {};
    // Ending the process shows a mistake at once, and lets a spare take over.
    const bool may_pass = files_->TakeFailedTransfer() && advanced.error().code == ErrorCode::kIo;
    if (!(has_served_ || may_pass) || peers_->HearsWillingSpare()) {
      if (Replaceable() && files_->trouble_since(Clock::now()) && peers_->HearsWillingSpare()) {
        GiveUp();
      }
      return advanced;
    }
    Enter(Resting{Clock::now() + kRetryAfter});
    WaitFor((has_served_ ? "it can't start again: " : "it can't start yet: ") +
            advanced.error().message);
    return {};
  }

  void StandBy() {
    if (spare_port_ == nullptr && Clock::now() >= listen_at_) {
      if (auto port = SparePort::Open(options_); port.ok()) {
        spare_port_ = *std::move(port);
      } else if (std::exchange(listen_at_, Clock::now() + kRetryAfter) == Instant()) {
        spdlog::warn("{}", port.error().message);
      }
    }
    WaitFor(SpareWaitsFor());
  }

  // Leaves the assignment if its stint is over, and takes that of the new one.
  Status Follow(const std::optional<Peers::Stint>& stint) {
    if (assignment_ && (!stint || stint->serial != assignment_->stint)) {
      Enter(Resting());
      assignment_.reset();
      if (!options_.has_spares() && !stopping_) {
        return Error{ErrorCode::kRefused,
                     "another process has taken over this region; stop one of them"};
      }
    }
    if (assignment_ || !stint || stopping_) return {};
    if (held_ && (!stint->claim || stint->claim->stripe != held_)) {
      spdlog::warn("fenced: another machine holds stripe {}", *held_);
      held_.reset();
    }
    if (!stint->claim) return {};
    held_ = stint->claim->stripe;
    assignment_.emplace(Assignment{options_, *peers_, *monitor_, *held_, stint->serial});
    if (options_.machines().size() > 1) spdlog::info("holding stripe {}", *held_);
    return {};
  }

  // Each ends the stage that it is given if it calls Enter.
  Status Advance(const Resting& resting) {
    if (Clock::now() < resting.until) return {};
    const Assignment& assignment = assignment_.value();
    Gathering gathering;
    if (options_.config.stripes > 1) {
      gathering.lobby = std::make_unique<Lobby>(assignment);
      HW_TRY(gathering.lobby->Open());
    }
    auto store = disk_.OpenStore(assignment.stripe);
    HW_TRY(store);
    gathering.store = *std::move(store);
    gathering.journal = gathering.store->TakeContents();
    if (gathering.journal.trust == DiskTrust::kFormatted) DrainMark::Remove(options_.runtime_dir);
    if (assignment.stripe == 0) gathering.links = std::make_unique<WorkerLinks>(assignment);
    return Advance(stage_.emplace<Gathering>(std::move(gathering)));
  }

  Status Advance(Gathering& gathering) {
    auto& [lobby, store, journal, links] = gathering;
    std::optional<Peers::Offer> head = links ? std::nullopt : peers_->TakeOffer();
    // The first entries only grant incarnations, but a mistake shows before any of them.
    const bool new_run = journal.trust != DiskTrust::kNone && journal.manifests.empty();
    if (const std::string lacking = links  ? links->Gather(new_run)
                                    : head ? ""
                                           : WorkerWaitsFor();
        !lacking.empty()) {
      WaitFor(lacking);
      return {};
    }
    lobby.reset();
    auto started = head ? StartWorker(assignment_.value(), std::move(store), *std::move(head))
                        : StartHead(assignment_.value(), std::move(store), std::move(journal),
                                    std::move(links));
    HW_TRY(started);
    has_served_ = true;
    Enter(Serving{*std::move(started)});
    // The whole ledger was in memory for the start, in pieces too small for free to give back.
    ::malloc_trim(0);
    return {};
  }

  Status Advance(const Serving& serving) {
    const MeshReport mesh = serving.host->mesh().report();
    peers_->OnWan(mesh.isolated);
    std::optional<std::string> ended = serving.host->Poll();
    if (!ended && mesh.twin) {
      options_.on_fatal({ErrorCode::kRefused, kTwin});
      ended = kTwin;
    }
    if (!ended) return {};
    spdlog::warn("the hub stops here, as {}", *ended);
    Enter(Resting());
    return {};
  }

  void Enter(Stage next) {
    const Serving* serving = std::get_if<Serving>(&next);
    {
      const std::scoped_lock lock(mutex_);
      if (host_ != nullptr) waiting_for_ = kStarting;
      host_ = serving != nullptr ? serving->host.get() : nullptr;
      if (leaving_) stopping_ = true;
    }
    peers_->OnWan(false);
    peers_->OnWork(serving != nullptr);
    stage_ = std::move(next);
  }

  [[nodiscard]] std::string WorkerWaitsFor() const {
    std::string cause = MissingStripes(assignment_.value());
    if (cause.empty()) cause = peers_->conflict();
    return cause.empty() ? "stripe 0 is starting" : cause;
  }

  // An older claim on the disk is safe: after a restart it only loses, or is fenced again.
  void Record(const std::optional<Claim>& claim) {
    const std::uint64_t start = peers_->start();
    const bool recorded_already = claim == disk_.claim() && start == disk_.start();
    if (!options_.has_spares() || recorded_already || Clock::now() < record_at_) return;
    if (const Status recorded = disk_.Record(claim, start); !recorded.ok()) {
      spdlog::error("can't record which stripe this machine holds: {}", recorded.error().message);
      record_at_ = Clock::now() + kRetryAfter;
    }
  }

  [[nodiscard]] std::string SpareWaitsFor() const {
    const std::string conflict = peers_->conflict();
    return conflict.empty() ? kSpare : "it is a spare, and takes no stripe: " + conflict;
  }

  void WaitFor(const std::string& cause) {
    {
      const std::scoped_lock lock(mutex_);
      if (std::exchange(waiting_for_, cause) == cause) return;
    }
    spdlog::info("{}", cause);
  }

  void ShowConfig() {
    const std::shared_ptr<const ClusterConfig> config = options_.live->get();
    if (std::exchange(shown_config_, config) != config) monitor_->Reconfigure(*config);
    if (Clock::now() < show_files_at_) return;
    show_files_at_ = Clock::now() + kShowFilesEvery;
    proto::MachineFiles files = FilesOf(*config, options_.live->refused(), options_.tls.health());
    files.set_disk_failure(DiskFailure());
    const Rates rates = monitor_->rates();
    files.set_out_mbit_s(static_cast<float>(rates.out_mbit_s));
    files.set_in_mbit_s(static_cast<float>(rates.in_mbit_s));
    peers_->Show(std::move(files));
  }

  [[nodiscard]] std::string DiskFailure() const {
    return files_->LastingFailure(Clock::now(), kFailuresStallAfter);
  }

  static constexpr const char* kStarting = "it is starting, and checks its disk";
  static constexpr const char* kSpare = "it is a spare";

  const HubOptions options_;
  const std::unique_ptr<WatchedFiles> files_;
  MachineDisk disk_;
  const std::unique_ptr<Peers> peers_;
  std::unique_ptr<Monitor> monitor_;
  std::optional<Assignment> assignment_;
  std::optional<StripeId> held_;  // The last stripe, until it is known to be another machine's.
  Stage stage_;
  bool has_served_ = false;
  bool may_be_drained_ = true;  // It has been nothing but the head since it last removed the mark.
  Instant record_at_;
  Instant show_files_at_;
  std::unique_ptr<SparePort> spare_port_;
  Instant listen_at_;
  std::shared_ptr<const ClusterConfig> shown_config_;

  std::mutex mutex_;
  StripeHost* host_ = nullptr;
  bool leaving_ = false;
  std::optional<Instant> lend_until_;  // Unless a loan has begun.
  std::string waiting_for_ = kStarting;

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
  std::thread disk_watch_;
  std::jthread lender_;
};

}  // namespace

Result<std::unique_ptr<Hub>> Hub::Start(HubOptions options) {
  auto files = std::make_unique<WatchedFiles>(FileSystem::Real());
  auto disk =
      MachineDisk::Open(options.config, options.self, options.machine, options.data_dir,
                        options.runtime_dir, *files, {options.tls.authority(), options.restarts});
  HW_TRY(disk);
  NoteExpected(FileSystem::Real(), options.data_dir / kClaimFile);
  std::error_code ignored;
  const bool gave_up = std::filesystem::remove(options.runtime_dir / kGaveUpFile, ignored);
  if (gave_up) spdlog::warn("its disk failed, so it leaves a spare some time to take its stripe");
  auto peers = Peers::Start(options.config, options.live, options.self, options.machine,
                            options.tls, disk->claim(), disk->start(), gave_up);
  HW_TRY(peers);
  auto machine = std::make_unique<Machine>(std::move(options), std::move(files), *std::move(disk),
                                           *std::move(peers));
  HW_TRY(machine->Open());
  return std::unique_ptr<Hub>(std::move(machine));
}

}  // namespace headwater
