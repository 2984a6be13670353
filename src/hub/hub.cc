#include "hub/hub.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "base/try.h"
#include "hub/background_log.h"
#include "hub/lobby.h"
#include "hub/running_head.h"
#include "hub/running_worker.h"
#include "net/descriptors.h"
#include "store/machine_disk.h"
#include "store/watched_files.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoll = 20ms;
constexpr Duration kRetryAfter = 1s;
// In the runtime folder, from a process that gave its stripe up to the next one.
constexpr std::string_view kGaveUpFile = "gave-up";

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

// Follows the machine's placement. While it holds a stripe, it starts that stripe's duty, and
// starts it anew each time that it ends.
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
    if (Replaceable()) disk_watch_ = std::thread([this] { WatchDisk(); });
    return {};
  }

  HubStatus status() override {
    const CredentialHealth credentials = options_.tls.health();
    const std::scoped_lock lock(mutex_);
    HubStatus status = duty_ != nullptr ? duty_->status() : MachineStatusOf(options_, *peers_);
    if (duty_ == nullptr && waiting_for_ != kSpare) status.waiting_for = waiting_for_;
    status.credentials = credentials;
    NoteCutOffStripes(status);
    status.host_troubles = {DescriptorShortage(), BackgroundLog::Trouble()};
    std::erase(status.host_troubles, "");
    return status;
  }

  bool Leave() override {
    const std::scoped_lock lock(mutex_);
    if (duty_ == nullptr) {
      stopping_ = true;
    } else if (!std::exchange(leaving_, true)) {
      duty_->Leave();
    }
    return stopping_;
  }

 private:
  void Tell(RegionId to, std::string message) {
    const std::scoped_lock lock(mutex_);
    if (duty_ != nullptr) duty_->Tell(to, std::move(message));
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
    const Error cause{
        ErrorCode::kIo,
        fmt::format("the disk of {} has hung or refused writes for {:g} s, so a spare takes this "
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
    std::optional<StripeId> held;
    while (!stopping_) {
      ShowConfig();
      const std::optional<Peers::Tenure> tenure = peers_->tenure();
      if (tenure) Record(tenure->claim);
      if (tenure && held && (!tenure->claim || tenure->claim->stripe != held)) {
        spdlog::warn("fenced: another machine holds stripe {}", *held);
        held.reset();
      }
      if (tenure && tenure->claim) {
        held = tenure->claim->stripe;
        HW_TRY(Hold({options_, *peers_, *monitor_, tenure->claim->stripe, tenure->serial}));
      } else {
        if (tenure) WaitFor(SpareWaitsFor());
        std::this_thread::sleep_for(kPoll);
      }
    }
    return {};
  }

  Status Hold(const Station& station) {
    if (options_.machines().size() > 1) spdlog::info("holding stripe {}", station.stripe);
    while (Keeps(station)) {
      Status served = Serve(station);
      if (served.ok()) continue;
      // Ending the process shows a mistake at once, and lets a spare take over.
      if (!has_served_ || HearsSpare()) {
        if (Replaceable() && files_->trouble_since(Clock::now()) && peers_->HearsWillingSpare())
          GiveUp();
        return served;
      }
      WaitFor("it can't start again: " + served.error().message);
      for (const Instant until = Clock::now() + kRetryAfter; Clock::now() < until;) {
        if (!Pause(station)) break;
      }
    }
    if (stopping_) return {};
    if (!options_.has_spares()) {
      return Error{ErrorCode::kRefused,
                   "another process has taken over this region; stop one of them"};
    }
    return {};
  }

  // From one start of the hub to its end.
  Status Serve(const Station& station) {
    const Result<std::unique_ptr<Duty>> duty = Start(station);
    HW_TRY(duty);
    if (!*duty) return {};
    has_served_ = true;
    // The whole ledger was in memory for the start, in pieces too small for free to give back.
    ::malloc_trim(0);
    Show(duty->get());
    std::optional<std::string> ended;
    while (!ended && Pause(station)) {
      peers_->OnWan((*duty)->isolated());
      ended = (*duty)->Poll();
    }
    peers_->OnWan(false);
    Show(nullptr);
    if (ended) spdlog::warn("the hub stops here, as {}", *ended);
    return {};
  }

  // Gives null if the tenure ends first.
  Result<std::unique_ptr<Duty>> Start(const Station& station) {
    std::unique_ptr<Lobby> lobby;
    if (options_.config.stripes > 1) {
      auto opened = Lobby::Open(station);
      HW_TRY(opened);
      lobby = *std::move(opened);
    }
    auto store = disk_.OpenStore(station.stripe);
    HW_TRY(store);
    JournalContents journal = (*store)->TakeContents();
    if (station.stripe != 0) {
      std::optional<Peers::Offer> head = AwaitHead(station);
      if (!head) return std::unique_ptr<Duty>();
      lobby.reset();
      return StartWorker(station, *std::move(store), *std::move(head));
    }
    auto links = AwaitWorkers(station, journal);
    if (!links) return std::unique_ptr<Duty>();
    lobby.reset();
    return StartHead(station, *std::move(store), std::move(journal), std::move(links));
  }

  std::optional<Peers::Offer> AwaitHead(const Station& station) {
    do {
      if (std::optional<Peers::Offer> head = peers_->TakeOffer()) return head;
      std::string cause = MissingStripes(station);
      if (cause.empty()) cause = peers_->conflict();
      WaitFor(cause.empty() ? "stripe 0 is starting" : cause);
    } while (Pause(station));
    return std::nullopt;
  }

  std::unique_ptr<WorkerLinks> AwaitWorkers(const Station& station,
                                            const JournalContents& journal) {
    // The first entries only grant incarnations, but a mistake shows before any of them.
    const bool new_run = journal.trust != DiskTrust::kNone && journal.manifests.empty();
    auto links = std::make_unique<WorkerLinks>(station);
    do {
      const std::string lacking = links->Gather(new_run);
      if (lacking.empty()) return links;
      WaitFor(lacking);
    } while (Pause(station));
    return nullptr;
  }

  bool Keeps(const Station& station) {
    const std::optional<Peers::Tenure> tenure = peers_->tenure();
    if (stopping_ || !tenure || tenure->serial != station.tenure) return false;
    Record(tenure->claim);
    return true;
  }

  // Returns whether the machine is to go on at this station.
  bool Pause(const Station& station) {
    std::this_thread::sleep_for(kPoll);
    ShowConfig();
    return Keeps(station);
  }

  // An older claim on the disk is safe: after a restart it only loses, or is fenced again.
  void Record(const std::optional<Claim>& claim) {
    if (!options_.has_spares() || claim == disk_.claim() || Clock::now() < record_at_) return;
    if (const Status recorded = disk_.Record(claim); !recorded.ok()) {
      spdlog::error("can't record which stripe this machine holds: {}", recorded.error().message);
      record_at_ = Clock::now() + kRetryAfter;
    }
  }

  [[nodiscard]] bool HearsSpare() const {
    return std::ranges::any_of(peers_->machines(), [](const MachineStatus& machine) {
      return machine.up && !machine.stripe;
    });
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
  }

  void Show(Duty* duty) {
    const std::scoped_lock lock(mutex_);
    duty_ = duty;
    if (leaving_) stopping_ = true;
    waiting_for_ = kStarting;
  }

  static constexpr const char* kStarting = "it is starting, and checks its disk";
  static constexpr const char* kSpare = "it is a spare";

  const HubOptions options_;
  const std::unique_ptr<WatchedFiles> files_;
  MachineDisk disk_;
  const std::unique_ptr<Peers> peers_;
  std::unique_ptr<Monitor> monitor_;
  bool has_served_ = false;
  Instant record_at_;
  std::shared_ptr<const ClusterConfig> shown_config_;

  std::mutex mutex_;
  Duty* duty_ = nullptr;
  bool leaving_ = false;
  std::string waiting_for_ = kStarting;

  std::atomic<bool> stopping_ = false;
  std::thread thread_;
  std::thread disk_watch_;
};

}  // namespace

Result<std::unique_ptr<Hub>> Hub::Start(HubOptions options) {
  auto files = std::make_unique<WatchedFiles>(FileSystem::Real());
  auto disk =
      MachineDisk::Open(options.config, options.self, options.machine, options.data_dir,
                        options.runtime_dir, *files, {options.tls.authority(), options.restarts});
  HW_TRY(disk);
  std::error_code ignored;
  const bool gave_up = std::filesystem::remove(options.runtime_dir / kGaveUpFile, ignored);
  if (gave_up) spdlog::warn("its disk failed, so it leaves a spare some time to take its stripe");
  auto peers = Peers::Start(options.config, options.self, options.machine, options.tls,
                            disk->claim(), gave_up);
  HW_TRY(peers);
  auto machine = std::make_unique<Machine>(std::move(options), std::move(files), *std::move(disk),
                                           *std::move(peers));
  HW_TRY(machine->Open());
  return std::unique_ptr<Hub>(std::move(machine));
}

}  // namespace headwater
