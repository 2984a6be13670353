// `headwater begin`.
#include <fmt/format.h>

#include <thread>

#include "admin/hub_finder.h"
#include "base/try.h"
#include "cli/commands/commands.h"

namespace headwater {
namespace {

constexpr Duration kAskAgain = std::chrono::milliseconds(100);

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

// Returns whether the hub took the word, which it doesn't if it knows that the run has begun.
Result<bool> Tell(const ClusterFolder& cluster, RegionId region, Duration timeout) {
  const auto tls = cluster.TlsFor(region);
  HW_TRY(tls);
  auto addresses = AddressBook::Parse(cluster.SiteAddresses(region));
  HW_TRY(addresses);
  proto::Question question;
  question.mutable_begin();
  HubChannel hub(*tls, *std::move(addresses), timeout);
  const auto answer = hub.Ask(question, proto::Answer::kBegun);
  if (answer.ok()) return !answer->begun();
  return Error{answer.error().code, fmt::format("at {}, {}", cluster.config.regions[region].name,
                                                answer.error().message)};
}

Status TellReplicas(const ClusterFolder& cluster, Duration timeout, bool& has_told) {
  for (const RegionId region : cluster.config.replicas()) {
    const Result<bool> taken = Tell(cluster, region, timeout);
    HW_TRY(taken);
    has_told = has_told || *taken;
  }
  return {};
}

Status RunBegin(const ReaderArguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const Duration timeout = FromSeconds(arguments.timeout_s);
  const Instant deadline = Clock::now() + timeout;
  HubFinder finder(*cluster, *cluster->Select(""), timeout);
  for (bool has_told = false;; std::this_thread::sleep_for(kAskAgain)) {
    const Result<bool> has_begun = HasBegun(*cluster, finder);
    if (has_begun.ok() && *has_begun) {
      if (has_told) break;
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

void AddBegin(CommandLine& line) {
  auto [command, arguments] = line.Add(
      "begin", RunBegin, "Start a new run on hubs that are up with empty disks, in place of format",
      "my-run");
  arguments.timeout_s = 30;
  command.AddFolder(arguments.dir);
  command
      .Add("--credentials", &arguments.credential,
           "The default is the strongest in DIR/credentials")
      .ShowAs("FILE");
  command.AddTimeout(arguments.timeout_s);
}

}  // namespace headwater
