// `headwater verify`.
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "folder/kept_text.h"
#include "models/safetensors.h"
#include "offline/rebuild.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

struct Arguments {
  std::vector<std::string> disks;
  bool json = false;
  std::string out;
  std::string dtype;
  std::string frozen_from;
};

// What a store holds, so that stripes which lie on separate machines can be checked together.
Json AsJson(const FoundStore& store) {
  Json json = {{"folder", store.folder.string()},
               {"stripe", store.disk.owner.stripe},
               {"term", store.incarnation ? Json(*store.incarnation) : Json()},
               {"checkpoints", Json::array()},
               {"steps", Json::object()}};
  for (const StoredPayload& stored : store.disk.payloads->List()) {
    if (!stored.sealed) continue;
    if (stored.id.kind == PayloadKind::kCheckpoint) {
      json["checkpoints"].push_back(stored.id.version);
    } else {
      json["steps"][std::to_string(stored.id.version)].push_back(stored.sealed->digest.Hex());
    }
  }
  return json;
}

Json AsJson(const DiskOwner& owner, const std::vector<FoundStore>& stores, const Rebuilt& rebuilt) {
  Json json = {{"ok", rebuilt.problems.empty()},
               {"problems", rebuilt.problems},
               {"run", owner.run},
               {"region", owner.region},
               {"ledger_size", rebuilt.ledger_size},
               {"chosen_version", rebuilt.chosen_version ? Json(*rebuilt.chosen_version) : Json()},
               {"version", nullptr},
               {"digest", nullptr},
               {"undecided", false},
               {"digests", Json::object()},
               {"stripes", owner.stripes},
               {"missing_stripes",
                std::vector<std::uint32_t>(rebuilt.missing.begin(), rebuilt.missing.end())},
               {"lacks_kept", rebuilt.lacks_kept},
               {"disks", Json::array()},
               {"parts", Json::object()}};
  for (const FoundStore& store : stores) json["disks"].push_back(AsJson(store));
  for (const auto& [version, digests] : rebuilt.parts) {
    for (const Digest& digest : digests)
      json["parts"][std::to_string(version)].push_back(digest.Hex());
  }
  for (const Version& version : rebuilt.versions) {
    json["version"] = version.number;
    json["digest"] = json["digests"][std::to_string(version.number)] = version.digest.Hex();
    json["undecided"] = version.number > rebuilt.chosen_version;
  }
  return json;
}

void PrintText(const DiskOwner& owner, const Rebuilt& rebuilt) {
  fmt::print("region {} of run {}: {} ledger entries, {}\n", Printable(owner.region),
             Printable(owner.run), rebuilt.ledger_size,
             rebuilt.chosen_version ? fmt::format("up to version {}", *rebuilt.chosen_version)
                                    : "and no version");
  for (const Version& version : rebuilt.versions) {
    fmt::print("rebuilt version {}  {}{}\n", version.number, version.digest.Hex(),
               version.number > rebuilt.chosen_version ? "  (voted for, not seen chosen)" : "");
  }
  if (!rebuilt.missing.empty()) {
    fmt::print(
        "no version can be rebuilt without stripe {} of {}; name the disks of all machines\n",
        fmt::join(rebuilt.missing, ", "), owner.stripes);
  } else if (rebuilt.chosen_version && (rebuilt.versions.empty() ||
                                        rebuilt.versions.back().number < rebuilt.chosen_version)) {
    fmt::print("it lacks the bytes of version {}, as a hub does while it catches up\n",
               *rebuilt.chosen_version);
  }
  if (!rebuilt.lacks_kept.empty()) {
    fmt::print("of the kept versions it lacks {}, as a hub does until it has fetched them\n",
               fmt::join(rebuilt.lacks_kept, ", "));
  }
  if (rebuilt.lacked_chapters > 0) {
    fmt::print("it lacks {} of the ledger's chapters, as a hub does until it has fetched them\n",
               rebuilt.lacked_chapters);
  }
  for (const std::string& problem : rebuilt.problems) fmt::print("damage: {}\n", problem);
  if (rebuilt.problems.empty()) fmt::print("every check passed\n");
}

Status Export(const Model& model, ExportOptions options, const Arguments& arguments) {
  if (!arguments.frozen_from.empty()) {
    Result<FrozenTensors> frozen = FrozenTensors::From(arguments.frozen_from, model.tensors);
    HW_TRY(frozen);
    options.frozen = *std::move(frozen);
  }
  HW_TRY(WriteSafetensors(model, options, arguments.out));
  fmt::print(stderr, "wrote version {} to {}\n", model.version.number, arguments.out);
  options.frozen.WarnOfMissing(model.tensors,
                               "To include them, pass --frozen-from with the run's first weights");
  return {};
}

Status RunVerify(const Arguments& arguments) {
  const auto dtype = WeightTypeNamed(arguments.dtype);
  HW_TRY(dtype);
  const auto stores =
      InspectHub(arguments.disks,
                 arguments.out.empty() ? TakenCopies::kNamed : TakenCopies::kNamedAndOfSpares);
  if (!stores.ok() && arguments.json) {
    fmt::print("{}\n", OneLine(AsJson({}, {}, {.problems = {stores.error().message}})));
  }
  HW_TRY(stores);
  std::vector<const StoppedDisk*> disks;
  for (const FoundStore& store : *stores) disks.push_back(&store.disk);
  const DiskOwner& owner = disks.front()->owner;
  Rebuilt rebuilt = Rebuild(disks, /*with_model=*/!arguments.out.empty());
  for (const std::string& disk : arguments.disks) {
    std::ranges::copy(KeptTextDamage(disk), std::back_inserter(rebuilt.problems));
  }
  if (arguments.json) {
    fmt::print("{}\n", OneLine(AsJson(owner, *stores, rebuilt)));
  } else {
    PrintText(owner, rebuilt);
  }
  if (rebuilt.model) {
    HW_TRY(Export(*rebuilt.model, {owner.run, *dtype}, arguments));
    WarnOfLateFrozen(rebuilt.late_constants);
  } else if (!arguments.out.empty()) {
    return Error{ErrorCode::kNotFound,
                 rebuilt.missing.empty()
                     ? "this disk rebuilds no chosen version; export another hub's"
                     : "an export needs the disks of all of a hub's stripes"};
  }
  if (rebuilt.problems.empty()) return {};
  return Error{ErrorCode::kCorrupt,
               "this disk is damaged; `headwater serve` repairs it from the other hubs"};
}

}  // namespace

void AddVerify(CommandLine& line) {
  auto [command, arguments] =
      line.Add("verify", RunVerify, "Check a stopped hub's disk, and rebuild its model",
               "my-run/data/north --export model.safetensors");
  command.Add("DATA_DIR", &arguments.disks, "The disks of one hub's machines, only read")
      .Required();
  command.Add("--json", &arguments.json, "One object");
  command.Add("--export", &arguments.out,
              "Save the newest version that these disks rebuild and have seen chosen");
  command.Add("--dtype", &arguments.dtype, "As for `export`").ShowAs("fp32|bf16|fp16");
  command
      .Add("--frozen-from", &arguments.frozen_from,
           "The run's first-weights.safetensors, for the export's frozen tensors")
      .ShowAs("FILE");
}

}  // namespace headwater
