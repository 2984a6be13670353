// `headwater export`.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/convert.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/hub_finder.h"
#include "cli/models/first_model.h"
#include "cli/models/safetensors.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  std::string out;
  bool allow_old = false;
  std::string dtype;
  bool repeat_tied = false;
  double shard_gb = 5;
  bool sharded = false;
  std::optional<std::uint64_t> version;
};

constexpr Duration kRetry = std::chrono::milliseconds(100);
constexpr const char* kOrOld =
    "Check `headwater status`, or pass --allow-old for whichever version a hub has";

// Repeats `attempt` while it gives kUnavailable, for about `timeout`.
template <typename Attempt>
auto Persist(Duration timeout, const Attempt& attempt) {
  for (const Instant deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kRetry)) {
    auto result = attempt();
    if (result.ok() || result.error().code != ErrorCode::kUnavailable || Clock::now() >= deadline) {
      return result;
    }
  }
}

// The leader calls for the closing version a moment after the last site has left. Until then, only
// further versions show that the run goes on. A version may take far longer than a hub's answer.
Result<std::optional<std::uint64_t>> AskSettled(HubChannel& hub, Duration timeout) {
  constexpr Duration kNewsOfLeaving = std::chrono::milliseconds(500);
  constexpr Duration kLongestVersion = std::chrono::minutes(10);
  const Instant began = Clock::now();
  Instant grown_at = began;
  std::optional<std::uint64_t> first;
  std::uint64_t newest = 0;
  for (bool told = false;; std::this_thread::sleep_for(kRetry)) {
    const Instant now = Clock::now();
    const auto answer = AskAcknowledged(hub, timeout);
    HW_TRY(answer);
    if (!answer->has_version()) return std::optional<std::uint64_t>();
    if (std::exchange(newest, answer->version()) != answer->version()) grown_at = now;
    first = first.value_or(newest);
    if (!answer->closing_is_due()) {
      if (now >= began + kNewsOfLeaving || newest >= *first + 2) return std::optional(newest);
    } else if (now > grown_at + std::max(timeout, kLongestVersion)) {
      return Error{ErrorCode::kUnavailable, "the run's closing version is overdue"};
    } else if (now > began + timeout && !std::exchange(told, true)) {
      fmt::print(stderr, "waiting for the closing version; --allow-old takes one before it\n");
    }
  }
}

// A version at least as new as any that was acknowledged before this call.
Result<std::uint64_t> NewestAcknowledged(const ClusterFolder& cluster, const Arguments& arguments) {
  const Duration timeout = FromSeconds(arguments.timeout_s);
  const auto newest = Persist(timeout, [&]() -> Result<std::optional<std::uint64_t>> {
    const auto found = FindServingHub(cluster, arguments.region, timeout);
    // That search has had its own time.
    if (!found.ok()) return Error{ErrorCode::kNotFound, found.error().message};
    const auto address = AddressBook::Parse(found->address);
    HW_TRY(address);
    HubChannel hub(found->tls, *address, timeout);
    auto answer = AskSettled(hub, timeout);
    if (answer.ok() || answer.error().code != ErrorCode::kUnavailable) return answer;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("can't tell which version is the newest: {}. {}",
                             answer.error().message, kOrOld)};
  });
  HW_TRY(newest);
  if (*newest) return **newest;
  return Error{ErrorCode::kNotFound,
               "the run has no version 0 yet; the first site to join gives it"};
}

struct Source {
  RegionId region = 0;
  std::uint64_t at_least = 0;
};

Result<Source> FindSource(const ClusterFolder& cluster, const Arguments& arguments) {
  const Duration timeout = FromSeconds(arguments.timeout_s);
  // An older version is the same at every hub that has it.
  if (arguments.allow_old || arguments.version) {
    const auto hub = Persist(timeout, [&] {
      return FindServingHub(cluster, arguments.region, timeout,
                            {arguments.version, /*values=*/true});
    });
    HW_TRY(hub);
    return Source{hub->region};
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

Result<std::vector<TensorSpec>> AskLateConstants(const ClusterFolder& cluster, RegionId region,
                                                 Duration timeout) {
  const auto tls = cluster.TlsFor(region);
  HW_TRY(tls);
  auto addresses = AddressBook::Parse(cluster.SiteAddresses(region));
  HW_TRY(addresses);
  HubChannel hub(*tls, *std::move(addresses), timeout);
  proto::Question question;
  question.mutable_find()->set_late_constants(true);
  const auto answer = Persist(timeout, [&] { return hub.Ask(question, proto::Answer::kFindings); });
  HW_TRY(answer);
  return FromProto(answer->findings().late_constants());
}

Status Write(const ClusterFolder& cluster, const Model& model, const ExportOptions& options,
             const Arguments& arguments) {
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
  return WriteModelFolder(model, options, {cluster.config.first_weights, *std::move(files)}, folder,
                          static_cast<std::uint64_t>(arguments.shard_gb * 1e9));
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

Status RunExport(const Arguments& given) {
  Arguments arguments = given;
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  // No budget holds a reader back, so a model crosses the WAN only if the user says so.
  const std::string own = arguments.region.empty() ? OwnRegion(*cluster) : "";
  if (!own.empty()) arguments.region = own;
  if (arguments.region.empty() && MayCrossTheWan(*cluster)) {
    return Error{ErrorCode::kInvalid,
                 "name the region whose hub sends the model, with --region. Choose the one that "
                 "this machine is in, since no WAN budget holds an export back"};
  }
  const auto dtype = WeightTypeNamed(arguments.dtype);
  HW_TRY(dtype);
  const auto source = FindSource(*cluster, arguments);
  if (!source.ok() && !own.empty()) {
    return Error{
        source.error().code,
        fmt::format("{}\nOnly {} was asked, which is the region of the credentials here. With "
                    "--region, another hub sends the model, outside its WAN budget",
                    source.error().message, own)};
  }
  HW_TRY(source);
  const auto late = AskLateConstants(*cluster, source->region, FromSeconds(arguments.timeout_s));
  HW_TRY(late);
  const auto reader = cluster->Connect(source->region, arguments.timeout_s);
  HW_TRY(reader);
  ExportOptions options{cluster->config.run, *dtype, arguments.repeat_tied};
  const auto write = [&](const Model& model, const ModelStream& stream) -> Status {
    // Another of the hub's machines may have answered this time.
    if (model.version.number < source->at_least) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("the hub gave version {}, and {} is acknowledged; try again",
                               model.version.number, source->at_least)};
    }
    Result<FrozenTensors> frozen = FindFrozen(*cluster, model);
    HW_TRY(frozen);
    options.frozen = *std::move(frozen);
    options.stream = stream;
    return Write(*cluster, model, options, arguments);
  };
  const auto model = Persist(FromSeconds(arguments.timeout_s),
                             [&] { return StreamModel(**reader, arguments.version, write); });
  if (arguments.version && !model.ok() && model.error().code == ErrorCode::kNotFound) {
    return Error{ErrorCode::kNotFound,
                 model.error().message + "; `headwater history` lists the versions that it has"};
  }
  HW_TRY(model);
  fmt::print("wrote version {} ({}) to {}\n", model->version.number, model->version.digest.Hex(),
             arguments.out);
  options.frozen.WarnOfMissing(model->tensors,
                               cluster->config.first_weights.empty()
                                   ? "Load it with strict=False into a model that has them"
                                   : fmt::format("To include them, copy the run's {} to {}",
                                                 kFirstWeightsFile, cluster->dir.string()));
  WarnOfLateFrozen(*late);
  return {};
}

}  // namespace

void AddExport(CommandLine& line) {
  auto [command, arguments] = line.Add(
      "export", RunExport, "Save the newest version as safetensors", "my-run model.safetensors");
  arguments.AddTo(command);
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
  command.Add("--repeat-tied", &arguments.repeat_tied,
              "Write a tied tensor under each name, for a strict load_state_dict");
  command.Add("--version", &arguments.version, "A kept or recent version, in place of the newest")
      .ShowAs("N");
  command.Add("--allow-old", &arguments.allow_old,
              "Take what a hub has, also if it is behind or cut off");
}

}  // namespace headwater
