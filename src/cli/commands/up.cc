// `headwater up`.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/layout.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/commands/credentials.h"
#include "cli/serving/signals.h"
#include "folder/cluster_folder.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr int kSitesOfARegion = 4;

// The words that tell `headwater serve` which machine it is.
std::vector<std::string> ServeOptions(const ClusterConfig& config, RegionId region,
                                      MachineId machine) {
  const std::string& name = config.regions[region].name;
  if (config.regions[region].machines.size() == 1) return {"--region", name};
  if (machine < config.stripes) return {"--region", name, "--stripe", std::to_string(machine)};
  return {"--region", name, "--spare", std::to_string(machine - config.stripes)};
}

// The `headwater serve` processes. They end with this one, however it ends.
class Hubs {
 public:
  Hubs() = default;
  Hubs(const Hubs&) = delete;
  Hubs& operator=(const Hubs&) = delete;
  ~Hubs() {
    for (const auto& [pid, options] : running_) {
      ::kill(pid, SIGTERM);
      ::kill(pid, SIGCONT);
    }
    for (const auto& [pid, options] : running_) ::waitpid(pid, nullptr, 0);
  }

  Result<pid_t> Start(const std::string& dir, const std::vector<std::string>& options) {
    std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe"), "serve"};
    words.insert(words.end(), options.begin(), options.end());
    words.insert(words.end(), {"--", dir});
    std::vector<char*> command(words.size() + 1, nullptr);
    std::ranges::transform(words, command.begin(), [](std::string& word) { return word.data(); });

    const pid_t parent = ::getpid();
    const pid_t pid = ::fork();
    if (pid < 0) return Error{ErrorCode::kIo, "can't start a process for the hub of " + options[1]};
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGTERM);
      if (::getppid() == parent) ::execv(command[0], command.data());
      ::_exit(1);
    }
    running_[pid] = options;
    return pid;
  }

  // The options of a process that has ended, if there is one.
  std::optional<std::vector<std::string>> Reap() {
    const auto ended = running_.extract(::waitpid(-1, nullptr, WNOHANG));
    return ended ? std::optional(ended.mapped()) : std::nullopt;
  }

  [[nodiscard]] bool empty() const { return running_.empty(); }

 private:
  std::map<pid_t, std::vector<std::string>> running_;
};

// Those that get a credential without being asked for.
std::vector<Identity> SitesOf(const ClusterConfig& config) {
  std::vector<Identity> sites;
  for (const RegionConfig& region : config.regions) {
    for (int number = 1; number <= kSitesOfARegion && !region.removed; ++number)
      sites.push_back({config.run, Role::kSite, region.name, fmt::format("site-{}", number)});
  }
  return sites;
}

Result<ClusterFolder> Prepare(InitArguments arguments) {
  if (arguments.regions.empty() && !Exists(Path(arguments.dir) / kClusterFile)) {
    arguments.regions = {"north", "east", "west"};
  }
  HW_TRY(RunInit(arguments));
  auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  if (Exists(cluster->permit())) HW_TRY(BeginOffline(*cluster));
  // A folder without the authority can only be served.
  if (Exists(cluster->authority())) HW_TRY(IssueMissing(*cluster, SitesOf(cluster->config)));
  return cluster;
}

// For each region that runs, those of its machines in order.
using Pids = std::map<RegionId, std::vector<pid_t>>;

Result<Pids> StartAll(const ClusterFolder& cluster, Hubs& hubs) {
  Pids pids;
  for (RegionId id = 0; id < cluster.config.regions.size(); ++id) {
    const RegionConfig& region = cluster.config.regions[id];
    for (MachineId machine = 0; machine < region.machines.size() && !region.removed; ++machine) {
      const auto pid = hubs.Start(cluster.dir, ServeOptions(cluster.config, id, machine));
      HW_TRY(pid);
      pids[id].push_back(*pid);
    }
  }
  return pids;
}

bool AllListen(const ClusterFolder& cluster, const Pids& pids) {
  return std::ranges::all_of(pids, [&](const auto& started) {
    const auto reader = cluster.Connect(started.first, 1);
    return reader.ok() && (*reader)->StatusJson().ok();
  });
}

void PrintHowToJoin(const ClusterFolder& cluster, const Pids& pids) {
  fmt::print("\nRun {} is up. A site joins with its region's address and a credential:\n\n",
             cluster.config.run);
  for (const auto& [id, started] : pids) {
    const std::string& region = cluster.config.regions[id].name;
    fmt::print("  {:<12} {:<21} {}  (hub pid {})\n", region, cluster.SiteAddresses(id),
               cluster.credential({.region = region, .name = "site-1"}).string(),
               fmt::join(started, ", "));
  }
  fmt::print(
      "\nEach site needs its own: take site-2.pem to site-{}.pem, or `headwater issue` more.\n"
      "Watch it with `headwater status {} --watch`. Ctrl-C stops it.\n",
      kSitesOfARegion, cluster.dir.string());
}

Status RunUp(const InitArguments& arguments) {
  const Signals stop{SIGTERM, SIGINT};
  const auto cluster = Prepare(arguments);
  HW_TRY(cluster);
  Hubs hubs;
  const auto pids = StartAll(*cluster, hubs);
  HW_TRY(pids);

  bool up = false;
  while (stop.Wait(100ms) == 0) {
    if (const auto ended = hubs.Reap()) {
      const std::string& region = ended->at(1);
      if (!up) return Error{ErrorCode::kIo, fmt::format("the hub of {} didn't start", region)};
      if (hubs.empty()) return Error{ErrorCode::kIo, "every hub has ended"};
      fmt::print("{} of {} has ended. `headwater serve {} {}` starts it again.\n",
                 ended->size() == 2 ? "The hub" : "A machine", region, arguments.dir,
                 fmt::join(*ended, " "));
    }
    if (!up && AllListen(*cluster, *pids)) {
      up = true;
      PrintHowToJoin(*cluster, *pids);
    }
  }
  return {};
}

}  // namespace

void AddUp(CommandLine& line) {
  auto [command, arguments] =
      line.Add("up", RunUp, "Run a whole cluster on this machine, making it if need be", "my-run");
  arguments.AddTo(command);
}

}  // namespace headwater
