#include "admin/source_finder.h"

#include <fmt/format.h>

#include <set>

#include "admin/any_hub.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr const char* kOrOld =
    "Check `headwater status`, or pass --allow-old for whichever version a hub has";

// The leader calls for the closing version a moment after the last site has left. Until then, only
// further versions show that the run goes on. A version may take far longer than a hub's answer.
Result<std::optional<std::uint64_t>> AskSettled(HubChannel& hub, Duration timeout) {
  constexpr Duration kNewsOfLeaving = std::chrono::milliseconds(500);
  // The leader takes a dead hub's sites to train on until that hub has been silent for 1.8 s.
  constexpr Duration kNewsOfACrash = std::chrono::seconds(3);
  constexpr Duration kLongestVersion = std::chrono::minutes(10);
  const Instant began = Clock::now();
  Instant grown_at = began;
  std::optional<std::uint64_t> first;
  std::uint64_t newest = 0;
  for (bool told = false;; std::this_thread::sleep_for(kAskAgainAfter)) {
    const Instant now = Clock::now();
    const auto answer = AskAcknowledged(hub, timeout);
    HW_TRY(answer);
    if (!answer->has_version()) return std::optional<std::uint64_t>();
    if (std::exchange(newest, answer->version()) != answer->version()) grown_at = now;
    first = first.value_or(newest);
    if (!answer->closing_is_due()) {
      const Duration news = answer->is_unclosed() ? kNewsOfACrash : kNewsOfLeaving;
      if (now >= began + news || newest >= *first + 2) return std::optional(newest);
    } else if (now > grown_at + std::max(timeout, kLongestVersion)) {
      return Error{ErrorCode::kUnavailable, "the run's closing version is overdue"};
    } else if (now > began + timeout && !std::exchange(told, true)) {
      fmt::print(stderr, "waiting for the closing version; --allow-old takes one before it\n");
    }
  }
}

// A version at least as new as any that was acknowledged before this call.
Result<std::uint64_t> NewestAcknowledged(const ClusterFolder& cluster,
                                         const SourceArguments& arguments) {
  const Duration timeout = FromSeconds(arguments.timeout_s);
  std::optional<std::uint64_t> newest;
  bool was_asked = false;
  // Each answer is its own proof.
  const Status asked = AnyHub(cluster, arguments.region, timeout)
                           .With(AnyHub::Proof::kNone, [&](HubChannel& hub) -> Status {
                             was_asked = true;
                             const auto answer = AskSettled(hub, timeout);
                             HW_TRY(answer);
                             newest = *answer;
                             return {};
                           });
  if (!asked.ok() && was_asked && asked.error().code == ErrorCode::kUnavailable) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("can't tell which version is the newest: {}. {}",
                             asked.error().message, kOrOld)};
  }
  HW_TRY(asked);
  if (newest) return *newest;
  return Error{ErrorCode::kNotFound,
               "the run has no version 0 yet; the first site to join gives it"};
}

Result<Source> FindAmong(const ClusterFolder& cluster, const SourceArguments& arguments) {
  const Duration timeout = FromSeconds(arguments.timeout_s);
  // An older version is the same at every hub that has it.
  if (arguments.allow_old || arguments.version) {
    AnyHub hubs(cluster, arguments.region, timeout,
                {arguments.version, /*values=*/true, arguments.allow_old});
    HW_TRY(hubs.With(AnyHub::Proof::kNone, [](HubChannel& /*hub*/) { return Status(); }));
    return Source{.region = hubs.region(), .manner = {.allow_old = arguments.allow_old}};
  }
  const auto regions = cluster.Select(arguments.region);
  HW_TRY(regions);
  const auto newest = NewestAcknowledged(cluster, arguments);
  HW_TRY(newest);
  HubFinder finder(cluster, *regions, timeout);
  return Persist(timeout, [&]() -> Result<Source> {
    if (const auto hub = finder.FindHolding(*newest)) return Source{hub->region, *newest};
    return finder.Failure(
        cluster,
        fmt::format("version {} is acknowledged, but no hub that was asked holds it yet. {}",
                    *newest, kOrOld));
  });
}

// Where the chosen credential says that this machine is, or else the folder's. An operator's or a
// reader's doesn't say, and the operator's folder has those of all regions.
std::string OwnRegion(const ClusterFolder& cluster) {
  if (const auto holder = ReadIdentity(cluster.chosen_credential);
      holder.ok() && !holder->region.empty()) {
    return holder->region;
  }
  std::set<std::string> regions;
  for (const Path& file : cluster.CredentialFiles()) {
    const auto holder = ReadIdentity(file);
    if (holder.ok() && !holder->region.empty()) regions.insert(holder->region);
    if (regions.size() > 1) break;
  }
  return regions.size() == 1 ? *regions.begin() : "";
}

bool MayCrossTheWan(const ClusterFolder& cluster) {
  const auto is_here = [](const RegionConfig& region) {
    return std::ranges::all_of(region.machines, [](const MachineConfig& machine) {
      return IsLoopback(HostOf(machine.site_address));
    });
  };
  return cluster.config.regions.size() > 1 && !std::ranges::all_of(cluster.config.regions, is_here);
}

}  // namespace

Result<std::unique_ptr<HubChannel>> Source::Dial(const ClusterFolder& cluster,
                                                 Duration timeout) const {
  const auto tls = cluster.TlsFor(region);
  HW_TRY(tls);
  auto addresses = AddressBook::Parse(cluster.SiteAddresses(region));
  HW_TRY(addresses);
  auto hub = std::make_unique<HubChannel>(*tls, *std::move(addresses), timeout);
  hub->set_manner(manner);
  return hub;
}

Status Source::Admits(const Version& version) const {
  if (version.number >= at_least) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("the hub gave version {}, and {} is acknowledged; try again",
                           version.number, at_least)};
}

Result<Source> FindSource(const ClusterFolder& cluster, SourceArguments arguments) {
  // A model crosses the WAN only if the user says so.
  const std::string own = OwnRegion(cluster);
  const bool is_named = !arguments.region.empty();
  if (!is_named) arguments.region = own;
  if (arguments.region.empty() && MayCrossTheWan(cluster)) {
    return Error{ErrorCode::kInvalid,
                 "name the region whose hub sends the model, with --region. Choose the one that "
                 "this machine is in, since no WAN budget holds an export back"};
  }
  auto source = FindAmong(cluster, arguments);
  if (source.ok()) {
    source->is_near = arguments.local || own == cluster.config.regions[source->region].name;
    source->manner.on_budget = !own.empty() && !source->is_near;
  }
  if (!source.ok() && !own.empty() && !is_named) {
    return Error{
        source.error().code,
        fmt::format("{}\nOnly {} was asked, which is the region of the credentials here. With "
                    "--region, another hub sends the model, at a quarter of its WAN budget",
                    source.error().message, own)};
  }
  return source;
}

}  // namespace headwater
