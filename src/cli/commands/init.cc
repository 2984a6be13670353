// `headwater init`.
#include <fmt/format.h>

#include "backup/first_backup.h"
#include "backup/inheritance.h"
#include "backup/series.h"
#include "base/digest.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/commands/credentials.h"
#include "config/config_edit.h"
#include "folder/cluster_folder.h"
#include "folder/region_text.h"
#include "models/first_model.h"
#include "models/safetensors.h"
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
  const bool has_begun = !cluster.CredentialFiles().empty() && !Exists(cluster.permit());
  // The weights that the file names may be given again.
  if ((has_begun && cluster.config.first_weights.empty()) || !cluster.config.backup.empty()) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("--from comes too late, as this run {}; start a new run in another folder",
                    cluster.config.backup.empty() ? "has begun" : "starts from a backup")};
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
  // An empty folder tells a backup that there are none.
  HW_TRY(MakeFolders(FileSystem::Real(), cluster.dir / kModelFilesFolder));
  HW_TRY(AddCompanionFiles(*companions, cluster.dir / kModelFilesFolder));
  return WithTopKey(*before, "first_weights", fmt::format("{:?}", digest->Hex()));
}

// The cluster file of a run that starts from `backup`, and has the credentials of any `earlier`.
Result<std::string> ClusterTextAfter(const InitArguments& arguments, const ShelvedBackup& backup,
                                     const std::optional<ClusterFolder>& earlier,
                                     const std::string& plain) {
  Result<std::string> text = WithKeysOf(backup->config, plain);
  text = WithTopKey(*text, "backup", fmt::format("{:?}", DigestOf(backup.record_file()).Hex()));
  if (!arguments.has_budget) text = WithBudgetsOf(backup->config, *text);
  if (!text.ok() || !earlier) return text;
  // Either of the folder and the backup may be the older one.
  text = WithRemovedRegionsOf(earlier->config, *text);
  HW_TRY(text);
  if (backup->config.run == earlier->config.run) text = WithRemovedRegionsOf(backup->config, *text);
  HW_TRY(text);
  const Result<std::string> revocations = RevocationsOf(*earlier, backup->record.revocations());
  HW_TRY(revocations);
  return WithRevocations(*revocations, *text);
}

// Hubs may be running with any cluster file that exists, so such a folder only gets its copy again.
Status KeepBackupAgain(const ClusterFolder& cluster, const ShelvedBackup& backup) {
  if (cluster.config.backup != DigestOf(backup.record_file()).Hex()) {
    return Error{ErrorCode::kRefused,
                 fmt::format("--from-backup comes too late, as {} is the folder of a run with "
                             "another start; name a new folder for the new run",
                             cluster.dir.string())};
  }
  HW_TRY(KeepFirstBackup(cluster, backup));
  return MakeMissingCredentials(cluster);
}

void NoteOtherSettings(const std::vector<std::string>& names, const Path& folder) {
  if (names.empty()) return;
  fmt::print("note: the earlier run had other values of {}; see {}\n", fmt::join(names, ", "),
             (folder / kClusterFile).string());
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
  auto cluster = Plan(arguments, *text);
  HW_TRY(cluster);
  if (earlier) HW_TRY(CheckMayTakeCredentials(*cluster, *earlier));
  const auto shelf = Shelf::Open(arguments.backup);
  HW_TRY(shelf);
  const Result<Series> series = Series::List(**shelf);
  HW_TRY(series);
  const Result<ShelvedBackup> backup = series->OpenNewest();
  if (!backup.ok()) return series->OfferOlder(backup.error());
  if (text->empty()) return KeepBackupAgain(*cluster, *backup);
  const bool is_of_release_0_3 = (*backup)->record.ledger_size() == 0;
  if (earlier && is_of_release_0_3) {
    return Error{
        ErrorCode::kRefused,
        "a backup of 0.3.0 doesn't say who was revoked or quarantined, so no credential "
        "can be carried over. Leave out --credentials-from, and `headwater issue` new ones"};
  }

  text = ClusterTextAfter(arguments, *backup, earlier, *text);
  HW_TRY(text);
  cluster = Plan(arguments, *text);
  HW_TRY(cluster);
  if (const Status kept = KeepFirstBackup(*cluster, *backup, earlier); !kept.ok())
    return series->OfferOlder(kept.error());
  const auto others = OtherSettings((*backup)->config, cluster->config);
  NoteOtherSettings(others, cluster->dir / kFirstBackupFolder);
  // The backup has one hub's file, which may lack a change to another region.
  if (earlier) {
    const auto by_folder =
        OtherSettings(WithVotesOf((*backup)->config, earlier->config), cluster->config);
    if (by_folder != others) NoteOtherSettings(by_folder, earlier->dir);
  }
  if (is_of_release_0_3) {
    fmt::print(
        "note: a backup of 0.3.0 has no quarantines. Issue no credential to a site that had one\n");
  }
  if (earlier) HW_TRY(TakeCredentials(*cluster, *earlier));
  HW_TRY(WriteNew(cluster->dir / kClusterFile, text, Readers::kAnyone));
  return MakeMissingCredentials(*cluster);
}

Status InitAgain(const InitArguments& arguments) {
  if (arguments.describes_cluster || arguments.has_backup || !arguments.weights.empty())
    return Error{ErrorCode::kInvalid, "--again changes only the id, and takes no other option"};
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  HW_TRY(StartOver(*cluster));
  fmt::print(
      "The run has a new id. Give every machine, site and reader its new credential, start the "
      "hubs on empty disks, and run `headwater begin`.\n");
  return {};
}

}  // namespace

Status RunInit(const InitArguments& arguments) {
  if (arguments.again) return InitAgain(arguments);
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
  add("--budget-mbit-s", &budget_mbit_s, "Each hub's WAN budget").Notes(has_budget).ShowDefault();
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
           "Keep the name of the earlier run in this folder, and its sites' and readers' "
           "credentials")
      .ShowAs("DIR")
      .Needs(from_backup);
}

void AddInit(CommandLine& line) {
  auto [command, arguments] =
      line.Add("init", RunInit, "Write a cluster file and any missing credentials",
               "my-run --region north=10.0.0.1 --region east=10.1.0.1 --region west=10.2.0.1");
  arguments.AddTo(command);
  command.Add(
      "--again", &arguments.again,
      "Give the run in DIR a new id, to start it over. Its disks and credentials are then void");
}

}  // namespace headwater
