// `headwater init`.
#include <fmt/format.h>

#include "base/digest.h"
#include "base/try.h"
#include "cli/backups/first_backup.h"
#include "cli/cluster_folder.h"
#include "cli/commands/commands.h"
#include "cli/commands/credentials.h"
#include "cli/models/first_model.h"
#include "cli/models/safetensors.h"
#include "cli/region_text.h"
#include "config/config_edit.h"
#include "store/records.h"

namespace headwater {
namespace {

constexpr std::string_view kSettings =
    R"(# A Headwater cluster. Every hub must run with the same file.
# The keys that are commented out are optional. docs/reference.md has the details.
run = {run:?}

[promises]
# max_staleness = {staleness}  # S: older work is discounted, and far older work is refused.
# silence_s = {silence}  # T: a site that is silent for this long leaves its region's round.

[hub]
# wan_bits = 4  # Bits a value between regions. Without it, as many as the links have time for.
# lan_bits = {lan_bits}  # Bits a value of a site's update: 4, 5, 8, or 32 for lossless.
# model_bits = {model_bits}  # The same for the models that sites get back, which may have 2.
# beat = "adaptive"  # How often versions are made: "adaptive", "fastest" or seconds.
# round_steps = {round_steps}  # Steps in a regional round. Without it, 2, or 1 if there is time.
# checkpoint_every = {checkpoint_every}  # In versions.
# history = {history}  # Older versions to keep for `headwater restore`. Each takes 8 bytes a value.
# keep_every_tokens = 50e9  # Also pin a version each time the run has trained so many more.
stripes = {stripes}  # K: machines that share a hub's work. See `headwater restripe`.
# takeover_s = {takeover}  # A spare takes a stripe whose machine is silent for this long.

# Other hubs dial hub_address. The region's sites and readers dial site_address.
# budget_mbit_s is what the hub may use of its wide-area link, each way.
# The first 8 regions vote, unless `replica = false` or `replica = true` says otherwise.
# Once the run has started, keep the regions' order and each `replica` as they are. Hubs that
# run follow `headwater budget`, `add-region` and `remove-region`, and the same edits by hand.
# `headwater promote` and `demote` change who votes, and leave this file alone.
)";

Result<std::string> ClusterText(const InitArguments& arguments) {
  if (arguments.regions.empty()) return std::string();
  const ClusterConfig defaults;
  // Distinct by default, so that a disk or a credential of another run is told by its name.
  const std::string run =
      arguments.run.empty() ? fmt::format("run-{:08x}", RandomNonce() >> 32) : arguments.run;
  std::string text = fmt::format(
      kSettings, fmt::arg("run", run), fmt::arg("staleness", defaults.max_staleness),
      fmt::arg("silence", ToSeconds(defaults.silence)), fmt::arg("lan_bits", defaults.lan_bits),
      fmt::arg("model_bits", defaults.model_bits), fmt::arg("round_steps", defaults.round_steps),
      fmt::arg("checkpoint_every", defaults.checkpoint_every),
      fmt::arg("history", defaults.history), fmt::arg("stripes", arguments.stripes),
      fmt::arg("takeover", ToSeconds(defaults.takeover)));
  const RegionShape shape{arguments.stripes, arguments.spares, arguments.budget_mbit_s,
                          arguments.base_port};
  std::map<std::string, int> ports;
  for (const std::string& region : arguments.regions) {
    const auto table = RegionText(shape, region, ports);
    HW_TRY(table);
    text += *table;
  }
  return text;
}

// Nothing is written unless all of it is right.
Result<ClusterFolder> Plan(const InitArguments& arguments, const std::string& text) {
  const Path file = Path(arguments.dir) / kClusterFile;
  if (!arguments.describes_cluster && Exists(file)) return ClusterFolder::Load(arguments.dir);
  if (!Exists(file) && text.empty()) {
    return Error{ErrorCode::kInvalid,
                 "name the regions, as in `headwater init DIR --region "
                 "north=10.0.0.1 --region east=10.1.0.1 --region west=10.2.0.1`"};
  }
  if (Exists(file)) {
    return Error{
        ErrorCode::kRefused,
        fmt::format(
            "{} exists already; to change the cluster, edit that file and "
            "leave out --region, --run, --budget-mbit-s, --base-port, --stripes and --spares",
            file.string())};
  }
  auto config = ParseClusterConfig(text, "the cluster file that these options give");
  HW_TRY(config);
  return ClusterFolder{arguments.dir, *std::move(config)};
}

// `text` is the cluster file's, or empty if that is on the disk. It comes back with the digest.
Result<std::string> KeepFirstWeights(const ClusterFolder& cluster, const Path& from,
                                     const std::string& text) {
  if (cluster.AnyFormatted() || !cluster.config.backup.empty()) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("--from comes too late, as this run {}; start a new run in another folder",
                    cluster.AnyFormatted() ? "has been formatted" : "starts from a backup")};
  }
  const Result<FirstModel> model = FirstModel::Open(from);
  HW_TRY(model);
  HW_TRY(model->Check(cluster.config.stripes));
  const Result<std::string> before =
      text.empty() ? ReadClusterText(cluster.dir / kClusterFile) : text;
  HW_TRY(before);
  HW_TRY(MakeFolders(FileSystem::Real(), cluster.dir));
  const Result<Digest> digest =
      model->SaveAs(cluster.dir / kFirstWeightsFile, cluster.config.first_weights);
  HW_TRY(digest);
  const Result<CompanionFiles> companions = ReadCompanionFiles(from);
  HW_TRY(companions);
  // An earlier --from may have left another model's.
  std::error_code ignored;
  std::filesystem::remove_all(cluster.dir / kModelFilesFolder, ignored);
  HW_TRY(AddCompanionFiles(*companions, cluster.dir / kModelFilesFolder));
  return WithTopKey(*before, "first_weights", fmt::format("{:?}", digest->Hex()));
}

// Their credentials would otherwise be good again.
Result<std::string> WithRemovedRegionsOf(const ClusterConfig& earlier, const ClusterConfig& config,
                                         Result<std::string> text) {
  auto id = static_cast<RegionId>(config.regions.size());
  for (const RegionConfig& region : earlier.regions) {
    const auto same = std::ranges::find(config.regions, region.name, &RegionConfig::name);
    if (!region.removed || (same != config.regions.end() && same->removed)) continue;
    if (same != config.regions.end()) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("region {:?} was removed from the earlier run, and its credentials "
                               "must stay void; give this one another name",
                               region.name)};
    }
    std::map<std::string, int> ports;
    const auto table =
        RegionText({config.stripes, 0, region.budget_mbit_s, kDefaultBasePort, /*added=*/true},
                   region.name, ports);
    HW_TRY(table);
    text = WithRegionAdded(*text, *table);
    HW_TRY(text);
    text = WithRegionKey(*text, id++, "removed", "true");
  }
  return text;
}

Status InitFromBackup(InitArguments arguments) {
  std::optional<ClusterFolder> earlier;
  if (!arguments.credentials_from.empty()) {
    auto loaded = ClusterFolder::Load(arguments.credentials_from);
    HW_TRY(loaded);
    if (arguments.run.empty()) arguments.run = loaded->config.run;
    earlier = *std::move(loaded);
  }
  Result<std::string> text = ClusterText(arguments);
  HW_TRY(text);
  const auto cluster = Plan(arguments, *text);
  HW_TRY(cluster);
  if (text->empty()) text = ReadClusterText(cluster->dir / kClusterFile);
  HW_TRY(text);
  if (earlier) {
    HW_TRY(CheckMayTakeCredentials(*cluster, *earlier));
    text = WithRemovedRegionsOf(earlier->config, cluster->config, *text);
    HW_TRY(text);
    HW_TRY(ParseClusterConfig(*text, "the cluster file, with the earlier run's removed regions"));
  }
  text = KeepFirstBackup(*cluster, arguments.backup, *text);
  HW_TRY(text);
  if (earlier) HW_TRY(TakeCredentials(*cluster, *earlier));
  HW_TRY(WriteNew(cluster->dir / kClusterFile, text, Readers::kAnyone));
  return MakeMissingCredentials(*cluster);
}

}  // namespace

Status RunInit(const InitArguments& arguments) {
  if (arguments.has_backup) return InitFromBackup(arguments);
  Result<std::string> text = ClusterText(arguments);
  HW_TRY(text);
  const auto cluster = Plan(arguments, *text);
  HW_TRY(cluster);
  if (!arguments.weights.empty()) text = KeepFirstWeights(*cluster, arguments.weights, *text);
  HW_TRY(text);
  if (!text->empty()) HW_TRY(WriteNew(cluster->dir / kClusterFile, text, Readers::kAnyone));
  return MakeMissingCredentials(*cluster);
}

void InitArguments::AddTo(const Command& command) {
  command.AddFolder(dir);
  const auto add = [&](const char* name, Command::Target target, const char* meaning) -> Option {
    return command.Add(name, target, meaning).Notes(describes_cluster);
  };
  add("--region", &regions,
      "A region, once for each, with one host or one for each machine. The default is 127.0.0.1")
      .ShowAs("NAME[=HOST,...]");
  add("--run", &run, "The run's name. The default is random");
  add("--budget-mbit-s", &budget_mbit_s, "Each hub's WAN budget").ShowDefault();
  add("--base-port", &base_port,
      "Each machine takes three ports from here, or two if it is alone in its region")
      .Between(1, 65534)
      .ShowDefault();
  add("--stripes", &stripes, "Machines that share each hub's work")
      .Between(1, kMaxStripes)
      .ShowDefault();
  add("--spares", &spares, "Machines in each region that stand by")
      .Between(0, kMaxSpares)
      .ShowDefault();
  const Option from =
      command
          .Add(
              "--from", &weights,
              "Start from a safetensors file, an index of shards, or a folder of `save_pretrained`")
          .ShowAs("PATH");
  const Option from_backup =
      command
          .Add("--from-backup", &backup,
               "Go on from a backup, or from the newest in a TARGET of `headwater backup`")
          .ShowAs("PATH")
          .Notes(has_backup)
          .Excludes(from);
  command
      .Add("--credentials-from", &credentials_from,
           "Keep the name and the credentials of the earlier run in this folder")
      .ShowAs("DIR")
      .Needs(from_backup);
}

void AddInit(CommandLine& line) {
  auto [command, arguments] =
      line.Add("init", RunInit, "Write a cluster file and any missing credentials",
               "my-run --region north=10.0.0.1 --region east=10.1.0.1 --region west=10.2.0.1");
  arguments.AddTo(command);
}

}  // namespace headwater
