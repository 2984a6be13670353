// `headwater budget`, `cap`, `uncap`, `add-region` and `remove-region`. They edit the cluster file,
// and the hubs that run on it follow.
#include <fmt/format.h>

#include <algorithm>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/commands/credentials.h"
#include "config/config_edit.h"
#include "folder/cluster_folder.h"
#include "folder/region_text.h"
#include "region/applicant.h"

namespace headwater {
namespace {

constexpr Duration kAskHubsFor = std::chrono::seconds(10);

struct Arguments {
  std::string dir;
  std::string region;
  std::string site;
  double budget_mbit_s = 0;
  double tokens_s = 0;
  std::optional<int> first_port;
  std::uint32_t spares = 0;
  bool has_no_vote = false;
};

// A cluster file, held against other edits.
class Edit {
 public:
  static Result<Edit> Begin(const Path& dir) {
    HW_TRY(ClusterFolder::Load(dir));
    auto lock = FileSystem::Real().Lock(dir, /*shared=*/false);
    HW_TRY(lock);
    auto text = ReadClusterText(dir / kClusterFile);
    HW_TRY(text);
    auto config = ParseClusterConfig(*text, (dir / kClusterFile).string());
    HW_TRY(config);
    return Edit({dir, *std::move(config)}, *std::move(text), *std::move(lock));
  }

  [[nodiscard]] const ClusterFolder& cluster() const { return cluster_; }

  void Set(RegionId region, std::string_view key, std::string_view value) {
    text_ = WithRegionKey(text_, region, key, value);
  }
  Status Append(const std::string& tables) {
    auto text = WithRegionAdded(text_, tables);
    HW_TRY(text);
    text_ = *std::move(text);
    return Check();
  }

  Status Check() {
    auto config = ParseClusterConfig(text_, "the cluster file that this would give");
    HW_TRY(config);
    cluster_.config = *std::move(config);
    return {};
  }

  // `readers` are the machines that must get the file.
  Status Save(const std::string& readers) {
    HW_TRY(Check());
    const Path file = std::filesystem::canonical(cluster_.dir / kClusterFile);
    HW_TRY(PublishFile(file, Readers::kAsBefore, AsBytes(text_)));
    fmt::print(
        "wrote {}\nCopy it to {}, unless they read this folder. Hubs that run take it "
        "within a second.\n",
        file.string(), readers);
    return {};
  }

 private:
  Edit(ClusterFolder cluster, std::string text, std::unique_ptr<File> lock)
      : cluster_(std::move(cluster)), text_(std::move(text)), lock_(std::move(lock)) {}

  ClusterFolder cluster_;
  std::string text_;
  std::unique_ptr<File> lock_;
};

// For RegionText.
std::map<std::string, int> FreePorts(const ClusterConfig& config) {
  std::map<std::string, int> ports;
  for (const RegionConfig& region : config.regions) {
    for (const MachineConfig& machine : region.machines) {
      for (const auto& address :
           {machine.hub_address, machine.site_address, machine.peer_address}) {
        if (address.empty()) continue;
        const std::size_t colon = address.rfind(':');
        for (const std::string& host : {address.substr(0, colon), std::string()}) {
          ports[host] = std::max(ports[host], std::stoi(address.substr(colon + 1)) + 1);
        }
      }
    }
  }
  return ports;
}

Status RunBudget(const Arguments& arguments) {
  auto edit = Edit::Begin(arguments.dir);
  HW_TRY(edit);
  const auto regions = edit->cluster().Select(arguments.region);
  HW_TRY(regions);
  const auto has_it = [&](RegionId region) {
    return edit->cluster().config.regions[region].budget_mbit_s == arguments.budget_mbit_s;
  };
  if (std::ranges::all_of(*regions, has_it)) {
    return Error{ErrorCode::kRefused,
                 "nothing changed, as the cluster file has that budget already; `headwater status` "
                 "says whether the hubs have this file"};
  }
  for (const RegionId region : *regions) {
    edit->Set(region, "budget_mbit_s", fmt::to_string(arguments.budget_mbit_s));
  }
  return edit->Save(arguments.region.empty() ? "all hubs' machines"
                                             : "the machines of " + arguments.region);
}

// Without `tokens_s`, it takes the cap away.
Status SetCap(const Arguments& arguments, std::optional<double> tokens_s) {
  auto edit = Edit::Begin(arguments.dir);
  HW_TRY(edit);
  const auto region = edit->cluster().FindMember(arguments.region);
  HW_TRY(region);
  SiteCaps caps = edit->cluster().config.regions[*region].caps;
  if (tokens_s) {
    caps[arguments.site] = *tokens_s;
  } else if (caps.erase(arguments.site) == 0) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("site {:?} has no cap; those of {} are {}", arguments.site,
                             arguments.region, CapsText(caps))};
  }
  edit->Set(*region, "caps", CapsText(caps));
  return edit->Save("the machines of " + arguments.region + ", spares too");
}

Status RunCap(const Arguments& arguments) {
  if (!regional::IsSiteName(arguments.site)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--site {:?} can't be a site's name", arguments.site)};
  }
  if (!ValidCap(arguments.tokens_s)) {
    return Error{ErrorCode::kInvalid, fmt::format("--tokens-s must be {}", kCapRule)};
  }
  return SetCap(arguments, arguments.tokens_s);
}

Status RunUncap(const Arguments& arguments) { return SetCap(arguments, std::nullopt); }

Status RunAddRegion(const Arguments& arguments) {
  auto edit = Edit::Begin(arguments.dir);
  HW_TRY(edit);
  const ClusterConfig& config = edit->cluster().config;
  const RegionShape shape{config.stripes, arguments.spares, arguments.budget_mbit_s,
                          arguments.first_port.value_or(kDefaultBasePort), /*added=*/true};
  auto ports = arguments.first_port ? std::map<std::string, int>() : FreePorts(config);
  const auto tables = RegionText(shape, arguments.region, ports);
  HW_TRY(tables);
  HW_TRY(edit->Append(*tables));
  HW_TRY(MakeMissingCredentials(edit->cluster()));
  HW_TRY(edit->Save("all hubs' machines"));
  const auto added = static_cast<RegionId>(config.regions.size() - 1);
  fmt::print(
      "Give the new machines that file and {}, and start `headwater serve {} --region {}`{}.\n",
      edit->cluster().hub_credential(added).string(), arguments.dir, config.regions[added].name,
      config.regions[added].machines.size() > 1 ? " with each --stripe and --spare" : "");
  return {};
}

bool AnyHubHasALedger(const ClusterFolder& cluster, const std::vector<RegionId>& regions) {
  const std::optional<proto::Picture> picture =
      HubFinder(cluster, regions, kAskHubsFor).Look(proto::Look::TROUBLED_SITES, /*once=*/true);
  const auto has_ledger = [](const auto& each) { return each.hub().ledger_size() > 0; };
  return picture && std::ranges::any_of(picture->regions(), has_ledger);
}

// Only the ledger knows who votes. The operator's word counts only if no hub can be asked.
Status CheckHasNoVote(const ClusterFolder& cluster, RegionId id, bool operator_says_so) {
  const std::string& name = cluster.config.regions[id].name;
  const auto all = cluster.Select("");
  HW_TRY(all);
  if (operator_says_so && !AnyHubHasALedger(cluster, *all)) return {};
  const Result<Voters> voters = AnyHub(cluster, "", kAskHubsFor).AskVoters();
  if (!voters.ok()) {
    return Error{voters.error().code,
                 fmt::format("can't tell whether region {:?} votes: {}. A majority must answer. If "
                             "no hub can, and you have seen in `headwater status` that the region "
                             "has no vote, pass --has-no-vote",
                             name, voters.error().message)};
  }
  if (!voters->has(id)) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("region {:?} votes; run `headwater demote` for it first", name)};
}

Status RunRemoveRegion(const Arguments& arguments) {
  auto edit = Edit::Begin(arguments.dir);
  HW_TRY(edit);
  const auto region = edit->cluster().FindMember(arguments.region);
  HW_TRY(region);
  HW_TRY(CheckHasNoVote(edit->cluster(), *region, arguments.has_no_vote));
  edit->Set(*region, "removed", "true");
  HW_TRY(edit->Save("all hubs' machines, those of " + arguments.region + " first"));
  fmt::print(
      "The hub of {} gets its last work into a version, tells its sites, and then ends by itself. "
      "Each hub that has the file refuses the region's credentials.\n",
      arguments.region);
  return {};
}

}  // namespace

void AddChanges(CommandLine& line) {
  auto [budget, limit] =
      line.Add("budget", RunBudget, "Change a link's budget, also while the run goes on",
               "my-run --region north --mbit-s 5000");
  budget.AddFolder(limit.dir);
  budget.Add("--region", &limit.region, "The default is every region");
  budget.Add("--mbit-s", &limit.budget_mbit_s, "What its hub may use, each way").Required();

  auto [cap, capped] =
      line.Add("cap", RunCap, "Count no more than so many of a site's tokens a second",
               "my-run --region north --site north-1 --tokens-s 500000");
  auto [uncap, uncapped] =
      line.Add("uncap", RunUncap, "Take a site's cap away", "my-run --region north --site north-1");
  for (const auto& [command, arguments] : {std::pair(cap, &capped), std::pair(uncap, &uncapped)}) {
    command.AddFolder(arguments->dir);
    command.Add("--region", &arguments->region, "The site's region").Required();
    command.Add("--site", &arguments->site, "Its name, as `headwater status` shows it").Required();
  }
  cap.Add("--tokens-s", &capped.tokens_s, "Or samples or steps, if the run counts those")
      .Required();

  auto [add, added] =
      line.Add("add-region", RunAddRegion, "Add a region that doesn't vote, with its credentials",
               "my-run --region south=10.3.0.1 --budget-mbit-s 1000");
  add.AddFolder(added.dir);
  add.Add("--region", &added.region, "With one host, or one for each machine")
      .ShowAs("NAME[=HOST,...]")
      .Required();
  add.Add("--budget-mbit-s", &added.budget_mbit_s, "Its hub's WAN budget").Required();
  add.Add("--base-port", &added.first_port, "By default, ports that the file doesn't use")
      .Between(1, 65534);
  add.Add("--spares", &added.spares, "Machines that stand by").Between(0, kMaxSpares);

  auto [remove, removed] =
      line.Add("remove-region", RunRemoveRegion, "Make a region that doesn't vote leave the run",
               "my-run --region south");
  remove.AddFolder(removed.dir);
  remove.Add("--region", &removed.region, "The region").Required();
  remove.Add("--has-no-vote", &removed.has_no_vote, "Take your word for that, if no hub answers");
}

}  // namespace headwater
