// `headwater serve`.
#include <fmt/format.h>
#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

#include "backup/first_backup.h"
#include "backup/model_files.h"
#include "base/digest.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/serving/bystander.h"
#include "cli/serving/farewell.h"
#include "cli/serving/signals.h"
#include "cli/sizing.h"
#include "folder/cluster_folder.h"
#include "folder/kept_text.h"
#include "hub/access/credential_keeper.h"
#include "hub/background_log.h"
#include "hub/hub.h"
#include "hub/machine_memory.h"
#include "models/first_model.h"

namespace headwater {
namespace {

struct MachineArguments {
  std::string dir;
  std::string region;
  std::optional<std::uint32_t> stripe;
  std::string data;
  std::optional<std::uint32_t> spare;
  std::string runtime;
  double stop_s = 0;
  bool has_stop_s = false;
};

// A hub whose disk hangs never finishes stopping. A kill at any moment is safe.
constexpr unsigned kStopLimitS = 10;
constexpr Duration kExplainStopAfter = std::chrono::seconds(5);

// It ends with a slash.
std::string FullNameOf(const Path& folder) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(folder) / "") / "";
}

// Whoever can write the counter can make an old disk look current, so the folder is private.
Result<Path> DefaultRuntimeFolder(const std::string& run, const Path& data) {
  const Path parent = fmt::format("/dev/shm/headwater-{}", ::geteuid());
  ::mkdir(parent.c_str(), S_IRWXU);
  struct stat facts {};
  if (::lstat(parent.c_str(), &facts) != 0 || !S_ISDIR(facts.st_mode) ||
      facts.st_uid != ::geteuid()) {
    return Error{ErrorCode::kIo,
                 fmt::format("can't make {} this user's folder; name one in memory with --runtime",
                             parent.string())};
  }
  return parent / fmt::format("{}-{:016x}", run, DigestOf(AsBytes(FullNameOf(data))).low);
}

Result<TlsContext> LoadHubCredential(const ClusterFolder& cluster, RegionId self) {
  const Path path = cluster.hub_credential(self);
  if (!Exists(path)) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("{} is missing; check --region, or copy that file from where "
                             "`headwater init` ran",
                             path.string())};
  }
  auto tls = TlsContext::Load(path);
  HW_TRY(tls);
  const Identity& holder = tls->identity();
  if (holder.run == cluster.config.run && holder.role == Role::kHub &&
      holder.region == cluster.config.regions[self].name) {
    return tls;
  }
  return Error{ErrorCode::kRefused,
               fmt::format("{} is for {} in run {:?}, not for the hub of {:?} in "
                           "{:?}; copy that hub's file from where `headwater init` ran",
                           path.string(), holder.Holder(), holder.run,
                           cluster.config.regions[self].name, cluster.config.run)};
}

Result<MachineId> FindMachine(const ClusterFolder& cluster, RegionId region,
                              const MachineArguments& arguments) {
  const std::uint32_t stripes = cluster.config.stripes;
  const std::size_t spares = cluster.config.regions[region].machines.size() - stripes;
  if (arguments.spare && *arguments.spare >= spares) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("there is no spare {}: they count from 0, and region {:?} has {}. Add "
                             "a [[region.machine]] table to the cluster file for each",
                             *arguments.spare, arguments.region, spares)};
  }
  if (arguments.stripe >= stripes) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--stripe must be from 0 to {}, as the cluster file has stripes = {}",
                             stripes - 1, stripes)};
  }
  return MachineId(arguments.spare ? stripes + *arguments.spare : arguments.stripe.value_or(0));
}

// Null if the run has none.
using SharedFirstModel = std::shared_ptr<const FirstModel>;

Result<SharedFirstModel> FindFirstModel(const ClusterFolder& cluster) {
  const Path file = cluster.dir / kFirstWeightsFile;
  if (!Exists(file) || !cluster.config.backup.empty()) return SharedFirstModel();
  if (cluster.config.first_weights.empty()) {
    spdlog::warn("{} is not used, as the cluster file has no first_weights", file.string());
    return SharedFirstModel();
  }
  Result<FirstModel> model = FirstModel::Open(file);
  HW_TRY(model);
  return std::make_shared<const FirstModel>(*std::move(model));
}

Result<GivenStart> StartFrom(const SharedFirstModel& model, const ClusterConfig& config,
                             StripeId stripe) {
  HW_TRY(model->Is(config.first_weights));
  if (!model->is_export()) {
    return GivenStart{.fill = [model, stripe, stripes = config.stripes](const FirstWeights& site) {
      return model->Fill(site, stripe, stripes);
    }};
  }
  Result<FirstWeights> weights = model->Read(stripe, config.stripes);
  HW_TRY(weights);
  return GivenStart{.weights = *std::move(weights)};
}

GivenWeights WeightsOf(const SharedFirstModel& model, const ClusterConfig& config) {
  if (!model) return {};
  return {model->name(), std::bind_front(StartFrom, model, config)};
}

Status FitsInMemory(const ClusterConfig& config, std::uint64_t values) {
  const auto sizing = SizeJob(config, {.values = static_cast<double>(values), .sites = 1});
  const auto limit = static_cast<double>(MemoryLimitBytes());
  if (!sizing.ok() || sizing->memory_bytes <= limit) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("a model of {} values needs {:.3g} GB of memory on each machine of a "
                           "hub, and this one may use {:.3g} GB; `headwater plan` says how many "
                           "stripes it takes",
                           values, sizing->memory_bytes / 1e9, limit / 1e9)};
}

Status MayBegin(const SharedFirstModel& model, const ClusterConfig& config, const Layout& layout) {
  if (model && !model->is_export()) HW_TRY(model->Fits(layout));
  return FitsInMemory(config, layout.values());
}

// Any thread may run out of memory, and none can go on without it. An end at any moment is safe.
[[noreturn]] void OnUncaught() {
  try {
    if (const std::exception_ptr thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::bad_alloc&) {
    spdlog::error("out of memory; `headwater plan` says how much a hub needs for its model");
    BackgroundLog::Flush();
    std::_Exit(1);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  BackgroundLog::Flush();
  std::abort();
}

// Earlier releases noted each format of a machine in its folder. Their starts have no id, so only
// that count tells a disk from before `format --again`.
Result<std::uint64_t> CountRestarts(const ClusterFolder& cluster, const TlsContext& tls,
                                    RegionId region, MachineId machine) {
  if (tls.identity().starts.front() != kUnnamedStart) return 0;
  const auto notes = ReadIfAny(cluster.dir / "formatted" / cluster.MachineName(region, machine));
  HW_TRY(notes);
  const auto formats = static_cast<std::uint64_t>(std::ranges::count(notes->value_or(""), '\n'));
  return std::max<std::uint64_t>(formats, 1) - 1;
}

Result<HubOptions> OptionsFor(const MachineArguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const auto self = cluster->Find(arguments.region);
  HW_TRY(self);
  const auto machine = FindMachine(*cluster, *self, arguments);
  HW_TRY(machine);
  const auto tls = LoadHubCredential(*cluster, *self);
  HW_TRY(tls);
  const Path data = cluster->data(*self, *machine, arguments.data);
  const auto runtime = arguments.runtime.empty() ? DefaultRuntimeFolder(cluster->config.run, data)
                                                 : Path(arguments.runtime);
  HW_TRY(runtime);
  if (FullNameOf(*runtime).starts_with(FullNameOf(data))) {
    return Error{
        ErrorCode::kInvalid,
        "--runtime must not be in the data folder, where it would make an old copy of that "
        "folder pass for current; name one in memory"};
  }
  const auto first_model = FindFirstModel(*cluster);
  HW_TRY(first_model);
  const auto restarts = CountRestarts(*cluster, *tls, *self, *machine);
  HW_TRY(restarts);
  return HubOptions{
      .config = cluster->config,
      .live = std::make_shared<LiveConfig>(cluster->config, *self, cluster->dir / kClusterFile),
      .self = *self,
      .machine = *machine,
      .tls = tls->InBranch(cluster->config.branch()),
      .data_dir = data,
      .runtime_dir = *runtime,
      .restarts = *restarts,
      .first_weights = cluster->config.backup.empty() ? WeightsOf(*first_model, cluster->config)
                                                      : FindFirstBackup(*cluster),
      .fits = std::bind_front(MayBegin, *first_model, cluster->config),
      .model_files = std::bind_front(PackModelFiles, cluster->dir)};
}

// Each site's rank and each reader takes a descriptor, and the usual soft limit is 1,024.
void AllowManyConnections() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// A limit on memory counts each thread's whole stack, and a hub has a thread for each core and each
// reader. The deepest use is a cluster file at its limit of dotted keys, which takes over 2 MiB.
void ShrinkStacks() {
  pthread_attr_t attributes{};
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, std::size_t{4} << 20);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

// Once a large buffer has been freed, malloc would otherwise keep all such buffers in the heap of
// whichever thread used them. That came to 4 bytes a value (journal/hub-memory.md).
void GiveBackLargeBuffers() {
  ::mallopt(M_MMAP_THRESHOLD, 1 << 20);   // NOLINT(concurrency-mt-unsafe)
  ::mallopt(M_TRIM_THRESHOLD, 16 << 20);  // NOLINT(concurrency-mt-unsafe)
}

Status Leave(Hub& hub, const ClusterConfig& config, const Signals& signals,
             const MachineArguments& arguments, const std::function<bool()>& removed) {
  constexpr const char* kUnfinished =
      "stopping without waiting; work that is not yet in a version may be lost";
  const Instant began = Clock::now();
  // The hub works on meanwhile, so half of the time is kept for its last verdicts.
  const Instant turn_by =
      began + (arguments.has_stop_s ? FromSeconds(arguments.stop_s) : StopLimit::kLongestWait) / 2;
  bool has_explained = false;
  for (StopLimit limit(config.max_staleness, hub.motion(), began);;) {
    const bool queued = !removed() && Clock::now() < turn_by && !hub.AskForTurn();
    if (const std::optional<Status> left = queued ? std::nullopt : hub.Leave()) return *left;
    if (signals.Wait(std::chrono::milliseconds(20)) == SIGINT)
      return Error{ErrorCode::kCancelled, kUnfinished};
    const Instant now = Clock::now();
    if (queued) limit = StopLimit(config.max_staleness, hub.motion(), now);
    if (now >= began + kExplainStopAfter && !std::exchange(has_explained, true))
      spdlog::info(
          "the stop waits for the hub's last verdicts, or for a spare; SIGINT ends it now");
    if (has_explained && removed()) {
      if (const HubStatus status = hub.status(); !status.leader && !status.mesh.refused.empty())
        return Error{ErrorCode::kRefused,
                     fmt::format("the others refuse it, so it is {}", kUnfinished)};
    }
    limit.Note(hub.motion(), now);
    if (now < (arguments.has_stop_s ? began + FromSeconds(arguments.stop_s) : limit.end()))
      continue;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the stop isn't over after {:.0f} s, so it is {}",
                             ToSeconds(now - began), kUnfinished)};
  }
}

Status Serve(const MachineArguments& arguments, const Signals& stop) {
  auto options = OptionsFor(arguments);
  HW_TRY(options);
  spdlog::set_pattern(
      fmt::format("%Y-%m-%d %T.%e {}{} %^%l%$: %v", arguments.region,
                  options->machines().size() == 1 ? "" : fmt::format("/{}", options->machine)));

  const auto farewell = [&stop, tls = options->tls, address = options->site_listen()] {
    BidFarewell(tls, address, stop);
  };
  const ClusterFolder cluster{arguments.dir, options->config};
  if (options->config.regions[options->self].removed) {
    farewell();
    return cluster.FindMember(arguments.region).error();
  }

  HW_TRY(CheckKnownRegions(options->data_dir, options->config));
  CredentialKeeper keeper(options->tls, options->live, options->self, options->machine,
                          options->data_dir);
  std::once_flag once;
  Status outcome;
  std::atomic<bool> failed = false;
  const auto note = [&](const Error& error) { std::call_once(once, [&] { outcome = error; }); };
  options->on_fatal = [&](const Error& error) {
    failed = true;
    note(error);
    ::kill(::getpid(), SIGTERM);
  };
  const auto removed = [live = options->live, self = options->self] {
    return live->get()->regions[self].removed;
  };
  {
    const auto hub = Hub::Start(*options);
    if (!hub.ok() && arguments.spare &&
        hub.error().message.find(kOfASiblingRun) != std::string::npos) {
      spdlog::error("{}", hub.error().message);
      AnswerRollCall(*options, stop);
    }
    HW_TRY(hub);
    keeper.Start();
    while (stop.Wait(std::chrono::milliseconds(200)) == 0 && !removed()) {
      if (keeper.awaits_regions()) keeper.OnRegions((*hub)->status().regions_in_ledger);
    }
    spdlog::info("stopping");
    const Status left = Leave(**hub, cluster.config, stop, arguments, removed);
    // A failure would have the service start a removed hub again.
    if (!left.ok() && removed()) spdlog::warn("{}", left.error().message);
    if (!left.ok() && !removed()) note(left.error());
    if (left.ok() && !failed) std::signal(SIGALRM, [](int) { std::_Exit(0); });
    ::alarm(kStopLimitS);
  }
  if (removed()) {
    ::alarm(0);
    farewell();
  }
  return outcome;
}

Status RunServe(const MachineArguments& arguments) {
  const Signals stop{SIGTERM, SIGINT};
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // It asks a daemon to read its files again, which a hub does by itself.
  std::signal(SIGHUP, SIG_IGN);
  ShrinkStacks();
  GiveBackLargeBuffers();
  BackgroundLog::Start();
  std::set_terminate(OnUncaught);
  AllowManyConnections();
  Status outcome = Serve(arguments, stop);
  // An ordinary exit would wait for stderr too.
  if (!BackgroundLog::Flush()) std::_Exit(outcome.ok() ? 0 : 1);
  return outcome;
}

}  // namespace

void AddServe(CommandLine& line) {
  auto [command, arguments] =
      line.Add("serve", RunServe, "Run one machine of a region's hub until it is stopped",
               "my-run --region north");
  command.AddFolder(arguments.dir);
  command.Add("--region", &arguments.region, "The hub's region").Required();
  command.Add("--data", &arguments.data, "The machine's disk. The default is in DIR/data");
  const Option stripe = command.Add("--stripe", &arguments.stripe,
                                    "The machine that begins with this stripe. The default is 0");
  command.Add("--spare", &arguments.spare, "Stand by, as the region's spare number I, or 0")
      .ShowAs("[I]")
      .AloneMeans("0")
      .Excludes(stripe);
  command.Add("--runtime", &arguments.runtime,
              "A folder that a reboot empties. The default is under /dev/shm");
  command
      .Add("--stop-s", &arguments.stop_s,
           "How long a stop may wait for the last delta. By default, an hour while data moves")
      .Between(0, 86'400)
      .Notes(arguments.has_stop_s);
}

}  // namespace headwater
