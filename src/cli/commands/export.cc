// `headwater export`.
#include <fmt/format.h>

#include "admin/hub_finder.h"
#include "admin/source_finder.h"
#include "base/convert.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "models/config_settings.h"
#include "models/first_model.h"
#include "models/safetensors.h"

namespace headwater {
namespace {

struct Arguments : SourceArguments {
  std::string out;
  std::string dtype;
  bool repeat_tied = false;
  double shard_gb = 5;
  bool sharded = false;
};

// Without them, `from_pretrained` would make a model's frozen tensors up.
Result<FrozenTensors> FindFrozen(const ClusterFolder& cluster, const Model& model) {
  const Path file = cluster.dir / kFirstWeightsFile;
  if (cluster.config.first_weights.empty() || !Exists(file) ||
      std::ranges::none_of(model.tensors, IsFrozen)) {
    return FrozenTensors();
  }
  const Result<FirstModel> first = FirstModel::Open(file);
  HW_TRY(first);
  HW_TRY(first->Is(cluster.config.first_weights));
  return FrozenTensors::From(file, model.tensors);
}

Result<proto::LedgerFindings> AskLedger(const ClusterFolder& cluster, const Source& source,
                                        const proto::LedgerQuery& query, Duration timeout) {
  const auto hub = source.Dial(cluster, timeout);
  HW_TRY(hub);
  proto::Question question;
  *question.mutable_find() = query;
  return Persist(timeout, [&]() -> Result<proto::LedgerFindings> {
    const auto answer = (*hub)->Ask(question, proto::Answer::kFindings);
    HW_TRY(answer);
    if (query.has_version() && !answer->findings().has_recipe())
      return Error{ErrorCode::kUnavailable, "the hub can't read the model's settings yet"};
    return answer->findings();
  });
}

// A run that release 0.3 began has the names only in its first weights. Empty if they aren't here.
std::set<std::string> FirstNames(const ClusterFolder& cluster, CompanionFiles& files) {
  std::set<std::string> names = TakeTensorNames(files);
  if (!files.contains(kConfigFile)) return {};
  if (!names.empty()) return names;
  const Result<SavedModel> first = SavedModel::Open(cluster.dir / kFirstWeightsFile);
  if (first.ok()) return NamesIn(*first);
  fmt::print(stderr,
             "note: the tensors get the sites' names. If the sites wrap the model, copy the run's "
             "{} to {}, and export again\n",
             kFirstWeightsFile, cluster.dir.string());
  return {};
}

// `from_pretrained` makes them up, if the configuration asks for them.
void WarnOfLeftOut(std::set<std::string> first, const Naming& naming, const Model& model) {
  for (const TensorSpec& tensor : model.tensors) {
    first.erase(naming.InFile(tensor.name));
    for (const std::string& alias : tensor.aliases) first.erase(naming.InFile(alias));
  }
  if (first.empty()) return;
  fmt::print(stderr,
             "warning: the first weights have {:?}, but the run doesn't ({} in all). If the model "
             "of {} needs them, export to a single file, which has the sites' names, and load that "
             "with strict=False into a site's model\n",
             *first.begin(), first.size(), kConfigFile);
}

Status Write(const ClusterFolder& cluster, const Source& source, const Model& model,
             ExportOptions& options, const Arguments& arguments) {
  const Path out = arguments.out;
  if (std::error_code error;
      !arguments.sharded && out.has_filename() && !std::filesystem::is_directory(out, error)) {
    return WriteSafetensors(model, options, out);
  }
  const Path folder = out.has_filename() ? out : out.parent_path();
  // Without first weights, they are an earlier run's.
  Result<CompanionFiles> files = cluster.config.first_weights.empty()
                                     ? CompanionFiles()
                                     : ReadCompanionFiles(cluster.dir / kModelFilesFolder);
  HW_TRY(files);
  if (files->contains(kConfigFile)) {
    proto::LedgerQuery query;
    query.set_version(model.version.number);
    const auto found = AskLedger(cluster, source, query, FromSeconds(arguments.timeout_s));
    HW_TRY(found);
    PutSettingsInConfig(found->recipe(), *files);
  }
  // The configuration fits only the names of the weights that it came with.
  const std::set<std::string> first = FirstNames(cluster, *files);
  options.naming = Naming::Of(first, model.tensors);
  HW_TRY(WriteModelFolder(model, options, {cluster.config.first_weights, *std::move(files)}, folder,
                          static_cast<std::uint64_t>(arguments.shard_gb * 1e9)));
  WarnOfLeftOut(first, options.naming, model);
  return {};
}

Status RunExport(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto dtype = WeightTypeNamed(arguments.dtype);
  HW_TRY(dtype);
  const auto source = FindSource(*cluster, arguments);
  HW_TRY(source);
  proto::LedgerQuery query;
  query.set_late_constants(true);
  const auto late = AskLedger(*cluster, *source, query, FromSeconds(arguments.timeout_s));
  HW_TRY(late);
  const auto reader = cluster->Connect(source->region, arguments.timeout_s, source->manner);
  HW_TRY(reader);
  ExportOptions options{cluster->config.run, *dtype, arguments.repeat_tied};
  const auto write = [&](const Model& model, const ModelStream& stream) -> Status {
    HW_TRY(source->Admits(model.version));
    Result<FrozenTensors> frozen = FindFrozen(*cluster, model);
    HW_TRY(frozen);
    options.frozen = *std::move(frozen);
    options.stream = stream;
    return Write(*cluster, *source, model, options, arguments);
  };
  const auto model = Persist(FromSeconds(arguments.timeout_s),
                             [&] { return StreamModel(**reader, arguments.version, write); });
  if (!model.ok()) return arguments.Explain(model.error());
  fmt::print("wrote version {} ({}) to {}\n", model->version.number, model->version.digest.Hex(),
             arguments.out);
  options.frozen.WarnOfMissing(model->tensors,
                               cluster->config.first_weights.empty()
                                   ? "Load it with strict=False into a model that has them"
                                   : fmt::format("To include them, copy the run's {} to {}",
                                                 kFirstWeightsFile, cluster->dir.string()));
  WarnOfLateFrozen(FromProto(late->late_constants()));
  return {};
}

}  // namespace

void AddExport(CommandLine& line) {
  auto [command, arguments] = line.Add(
      "export", RunExport, "Save the newest version as safetensors", "my-run model.safetensors");
  AddSourceOptions(command, arguments);
  command
      .Add("OUT", &arguments.out,
           "A file, or a folder for `from_pretrained` if it exists or ends in /")
      .Required();
  command
      .Add("--dtype", &arguments.dtype,
           "The parameters' type. The default is the sites', or fp32 if any has that")
      .ShowAs("fp32|bf16|fp16");
  command.Add("--shard-gb", &arguments.shard_gb, "Write a folder, with files of at most this size")
      .Between(0, 1e6)
      .ShowDefault()
      .Notes(arguments.sharded);
  command.Add("--local", &arguments.local,
              "This machine is in the hub's region, whatever its credentials say");
  command.Add("--repeat-tied", &arguments.repeat_tied,
              "Write a tied tensor under each name, for a strict load_state_dict");
}

}  // namespace headwater
