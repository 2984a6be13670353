// `headwater begin`.
#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "admin/hub_finder.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "hub/hub.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr Duration kAskAgain = std::chrono::milliseconds(100);

struct Arguments : ReaderArguments {
  bool offline = false;
  bool permit_on_stdin = false;
};

// An empty disk doesn't know that its run has begun, and the disks that do know may all be away.
Status CheckPermit(const ClusterFolder& cluster, const Result<std::optional<std::string>>& permit) {
  HW_TRY(permit);
  const auto tls = cluster.TlsFor(0);
  HW_TRY(tls);
  if (permit->value_or("").starts_with(tls->identity().starts.front())) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("there is no {} for this start of the run. Either the run has begun "
                           "already, and then a hub with an empty disk catches up by itself, or "
                           "this is not the folder of `headwater init`. To discard the run and "
                           "start over, run `headwater init DIR --again` there",
                           cluster.permit().string())};
}

Status UsePermit(const ClusterFolder& cluster) {
  if (!Exists(cluster.permit())) return {};
  HW_TRY(FileSystem::Real().Remove(cluster.permit()));
  return FileSystem::Real().SyncFolder(cluster.dir);
}

Status CheckFolder(const ClusterFolder& cluster) {
  for (const RegionConfig& region : cluster.config.regions) {
    if (!region.removed || !region.replica) continue;
    return Error{ErrorCode::kRefused,
                 fmt::format("a run can't begin with the removed region {:?} as a voter; set "
                             "`replica` in the cluster file to say who votes",
                             region.name)};
  }
  const Path file = cluster.dir / kFirstWeightsFile;
  if (!cluster.config.first_weights.empty() || !cluster.config.backup.empty() || !Exists(file))
    return {};
  return Error{ErrorCode::kRefused,
               fmt::format("the cluster file has no first_weights, so {} must be an earlier "
                           "run's. Move it away, or start from it with `headwater init --from`",
                           file.string())};
}

// Whether any hub shows a ledger. Otherwise it names a region that is down. A hub that hasn't read
// its disk shows no ledger, so only the replicas' own roll call can tell that a run is new.
Result<bool> HasBegun(const ClusterFolder& cluster, HubFinder& finder) {
  const auto picture = finder.Look(proto::Look::TROUBLED_SITES, /*once=*/true);
  if (!picture) return finder.Failure(cluster, "no hub answers");
  const auto has_ledger = [](const auto& region) { return region.hub().ledger_size() > 0; };
  if (std::ranges::any_of(picture->regions(), has_ledger)) return true;
  for (const proto::Picture::Region& region : picture->regions()) {
    if (region.removed() || (region.has_hub() && region.hub().machine() == 0)) continue;
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("every hub must be up, but for {}: {}", region.name(),
                    region.has_hub() ? "its first machine isn't its head" : region.error())};
  }
  return false;
}

// Returns whether the hub takes the word, which it doesn't if it knows that the run has begun.
Result<bool> Tell(const ClusterFolder& cluster, RegionId region, Duration timeout, bool only_asks) {
  const auto tls = cluster.TlsFor(region);
  HW_TRY(tls);
  auto addresses = AddressBook::Parse(cluster.SiteAddresses(region));
  HW_TRY(addresses);
  proto::Question question;
  question.set_begin(!only_asks);
  HubChannel hub(*tls, *std::move(addresses), timeout);
  const auto answer = hub.Ask(question, proto::Answer::kBegun);
  if (answer.ok()) return !answer->begun();
  return Error{answer.error().code, fmt::format("at {}, {}", cluster.config.regions[region].name,
                                                answer.error().message)};
}

// The permit goes before any hub has the word, but only once all are ready for it.
Status TellReplicas(const ClusterFolder& cluster, Duration timeout, bool& has_told) {
  for (const RegionId region : cluster.config.replicas()) {
    const Result<bool> would = Tell(cluster, region, timeout, /*only_asks=*/true);
    HW_TRY(would);
    if (!*would) return {};
  }
  HW_TRY(UsePermit(cluster));
  has_told = true;
  for (const RegionId region : cluster.config.replicas())
    HW_TRY(Tell(cluster, region, timeout, /*only_asks=*/false));
  return {};
}

Status RunBegin(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  if (arguments.offline) return BeginOffline(*cluster);
  std::optional<std::string> given;
  if (arguments.permit_on_stdin) std::getline(std::cin, given.emplace());
  HW_TRY(CheckPermit(*cluster, given ? given : ReadIfAny(cluster->permit())));
  HW_TRY(CheckFolder(*cluster));
  const Duration timeout = FromSeconds(arguments.timeout_s);
  const Instant deadline = Clock::now() + timeout;
  HubFinder finder(*cluster, *cluster->Select(""), timeout);
  for (bool has_told = false;; std::this_thread::sleep_for(kAskAgain)) {
    const Result<bool> has_begun = HasBegun(*cluster, finder);
    if (has_begun.ok() && *has_begun) {
      if (has_told) break;
      HW_TRY(UsePermit(*cluster));
      return Error{ErrorCode::kRefused,
                   "the run has begun already; a hub with an empty disk catches up by itself"};
    }
    const Status told =
        has_begun.ok() ? TellReplicas(*cluster, timeout, has_told) : has_begun.error();
    if (!told.ok() && told.error().code != ErrorCode::kUnavailable) return told.error();
    if (Clock::now() < deadline) continue;
    return Error{ErrorCode::kUnavailable,
                 "the run hasn't begun: " +
                     (told.ok() ? "the hubs have no leader yet; see `headwater status`"
                                : told.error().message)};
  }
  fmt::print("Run {} has begun, and sites may join.\n", cluster->config.run);
  return {};
}

}  // namespace

Status BeginOffline(const ClusterFolder& cluster) {
  HW_TRY(CheckPermit(cluster, ReadIfAny(cluster.permit())));
  HW_TRY(CheckFolder(cluster));
  const Path disks = cluster.data(0, 0).parent_path();
  if (std::error_code ignored; Exists(disks) && !std::filesystem::is_empty(disks, ignored)) {
    return Error{ErrorCode::kRefused,
                 fmt::format("{} has disks already; move them away", disks.string())};
  }
  const auto tls = cluster.TlsFor(0);
  HW_TRY(tls);
  const DiskOrigin origin = OriginOf(cluster.config, *tls);
  const auto regions = cluster.Select("");
  HW_TRY(regions);
  HW_TRY(UsePermit(cluster));
  for (const RegionId region : *regions) {
    for (MachineId machine = 0; machine < cluster.config.stripes; ++machine) {
      HW_TRY(Store::Format(cluster.data(region, machine),
                           DiskOwner::Of(cluster.config, region, machine, origin)));
    }
  }
  fmt::print("wrote the run's first disks in {}\n", disks.string());
  return {};
}

void AddBegin(CommandLine& line) {
  auto [command, arguments] = line.Add(
      "begin", RunBegin, "Begin a new run, once, when its hubs are up with empty disks", "my-run");
  arguments.timeout_s = 30;
  command.AddFolder(arguments.dir);
  command
      .Add("--credentials", &arguments.credential,
           "The default is the strongest in DIR/credentials")
      .ShowAs("FILE");
  const Option offline = command.Add("--offline", &arguments.offline,
                                     "Before the hubs start: write their first disks in DIR/data");
  command
      .Add("--permit-on-stdin", &arguments.permit_on_stdin,
           "Where DIR is not the operator's, as in a pod. Delete the permit yourself")
      .Excludes(offline);
  command.AddTimeout(arguments.timeout_s);
}

}  // namespace headwater
