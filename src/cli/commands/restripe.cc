// `headwater restripe`.
//
// Shards, checkpoints and versions' digests don't depend on the number of stripes, so new disks
// need only the same ledger and the same shards, dealt otherwise. Steps do depend on it, by the
// digests of their parts in the ledger. So they are left behind, and the newest version becomes a
// checkpoint, unless it is a restore: then it has one. So does a kept version whose checkpoint the
// hub had yet to write.
//
// A hub that stopped in the midst of a version may hold bytes that the run needs, and that no new
// disk could. So it is copied only once another hub's new disks have come at least as far.
#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "folder/cluster_folder.h"
#include "folder/kept_text.h"
#include "global/leader/history.h"
#include "global/stripe/archive.h"
#include "offline/checkpoints.h"
#include "offline/rebuild.h"
#include "offline/stripe_replay.h"
#include "proto/agreement.pb.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

struct Arguments {
  std::string dir;
  std::vector<std::string> disks;
  std::string out;
};

Error Refused(std::string message) { return {ErrorCode::kRefused, std::move(message)}; }

// A stopped hub's ledger, and the store of each stripe.
struct OldHub {
  std::vector<std::string> folders;
  std::vector<FoundStore> stripes;
  std::vector<FoundStore> replaced;  // A spare may have yet to fetch what these hold.
  std::vector<std::string> manifests;
  Ledger ledger;
  std::uint64_t entries_elsewhere = 0;  // In the ledger of another hub's new disks.

  [[nodiscard]] const StoppedDisk& head() const { return stripes.front().disk; }
};

// Of several machines that hold one stripe, the one with the highest incarnation took it last.
Status FindStripes(OldHub& hub) {
  auto stores = InspectHub(hub.folders);
  HW_TRY(stores);
  std::ranges::sort(*stores, std::greater(), &FoundStore::incarnation);
  const std::uint32_t count = stores->front().disk.owner.stripes;
  std::map<StripeId, FoundStore> holders;
  for (FoundStore& store : *stores) {
    if (store.damaged_claim) {
      return Error{ErrorCode::kCorrupt,
                   fmt::format("{}, so it is unknown which disks are current; serve the run with "
                               "the old cluster file, and `headwater drain` it again",
                               store.disk.damage.back())};
    }
    if (const StripeId stripe = store.disk.owner.stripe;
        store.incarnation && !holders.contains(stripe)) {
      holders.emplace(stripe, std::move(store));
    } else {
      hub.replaced.push_back(std::move(store));
    }
  }
  for (StripeId stripe = 0; stripe < count; ++stripe) {
    if (!holders.contains(stripe)) {
      return Refused(
          fmt::format("no disk that was named holds stripe {} of {}; name those of all "
                      "the hub's machines",
                      stripe, count));
    }
    hub.stripes.push_back(std::move(holders.at(stripe)));
  }
  return {};
}

Error NotAtRest(const std::string& cause) {
  return Refused(
      cause +
      ". If the run was drained without this hub, first restripe one that took part, with the "
      "same --out. Otherwise serve the run with the old cluster file, and `headwater drain` it");
}

// The longest ledger in `out` that begins with `own`.
std::vector<std::string> LedgerElsewhere(const ClusterFolder& cluster, const Path& out,
                                         const std::vector<std::string>& own) {
  std::vector<std::string> longest;
  for (RegionId region = 0; region < cluster.config.regions.size(); ++region) {
    Result<LedgerScan> scan = ScanLedger(FileSystem::Real(), out / cluster.MachineName(region, 0));
    if (scan.ok() && scan->owner && scan->owner->stripes == cluster.config.stripes &&
        scan->manifests.size() > longest.size() &&
        std::ranges::mismatch(own, scan->manifests).in1 == own.end()) {
      longest = std::move(scan->manifests);
    }
  }
  return longest;
}

Status ReadLedger(const ClusterFolder& cluster, const Path& out, OldHub& hub) {
  const JournalContents& journal = hub.head().contents;
  if (journal.snapshot.index > 0) {
    return Refused(
        "the hub lacks old entries of the ledger; serve the run with the old cluster file until "
        "this hub is ready, and `headwater drain` it again");
  }
  hub.manifests = journal.manifests;
  const auto read_back = [&hub](std::uint64_t first_index, std::uint64_t count) {
    const auto wanted = std::span(hub.manifests).subspan(first_index - 1, count);
    return std::vector(wanted.begin(), wanted.end());
  };
  proto::AcceptorRecord record;
  if (!journal.damage.empty() || !hub.ledger.Load(hub.manifests, read_back).ok() ||
      !record.ParseFromString(journal.acceptor)) {
    return Error{
        ErrorCode::kCorrupt,
        "the hub's ledger is damaged; serve it with the old cluster file, which repairs it"};
  }
  if (hub.ledger.version().value_or(0) == 0) {
    return Refused(fmt::format(
        "{} has no trained version. If it is a spare's or a new disk that has yet to fetch the "
        "run, serve it with the old cluster file, and `headwater drain` the run. If no hub has "
        "one, start a new run with `headwater init`",
        hub.stripes.front().folder.string()));
  }
  const std::vector<std::string> elsewhere = LedgerElsewhere(cluster, out, hub.manifests);
  hub.entries_elsewhere = elsewhere.size();
  const proto::Manifest vote = ManifestOf(record.accepted().manifest());
  if (!vote.has_payload() || !hub.ledger.Admits(vote).ok()) return {};
  proto::Manifest chosen;
  if (elsewhere.size() <= hub.manifests.size() ||
      !chosen.ParseFromString(elsewhere[hub.manifests.size()]) || !hub.ledger.Admits(chosen).ok()) {
    return NotAtRest(
        fmt::format("the hub stopped while version {} was being chosen", vote.version()));
  }
  hub.manifests.push_back(elsewhere[hub.manifests.size()]);
  hub.ledger.Append(chosen, hub.manifests.back());
  return {};
}

// The versions before the newest that the new disks get.
struct Older {
  std::map<std::uint64_t, CheckpointParts> checkpoints;
  std::map<std::uint64_t, std::vector<StripeReplay>> replays;  // One for each old stripe.
};

// Empty unless some disk of each stripe rebuilds the version.
std::vector<StripeReplay> ReplaysOf(const std::vector<const StoppedDisk*>& disks,
                                    const Ledger& ledger, std::uint64_t version) {
  std::vector<StripeReplay> replays;
  for (StripeId stripe = 0; stripe < disks.front()->owner.stripes; ++stripe) {
    for (const StoppedDisk* disk : disks) {
      if (disk->owner.stripe != stripe || replays.size() > stripe) continue;
      if (const StripeReplay replay(*disk, ledger); replay.Rebuilds(version))
        replays.push_back(replay.Until(version));
    }
    if (replays.size() == stripe) return {};
  }
  return replays;
}

// A kept one may be left out only if the disks can't make it, and no operator has asked for it.
Result<Older> FindOlder(const OldHub& hub) {
  std::vector<const StoppedDisk*> disks;
  for (const auto* stores : {&hub.stripes, &hub.replaced}) {
    for (const FoundStore& store : *stores) disks.push_back(&store.disk);
  }
  const Checkpoints found = ListCheckpoints(disks, hub.ledger);
  const LedgerTip& tip = hub.ledger.tip();
  Older older{.checkpoints = found.whole};
  older.checkpoints.erase(tip.versions - 1);
  constexpr const char* kRemedy =
      "serve the run with the old cluster file, until `headwater history --region` shows that this "
      "hub has fetched it";
  for (const auto& [version, kept] : *tip.kept) {
    if (version + 1 == tip.versions || found.whole.contains(version)) continue;
    if (auto replays = ReplaysOf(disks, hub.ledger, version); !replays.empty()) {
      older.replays.emplace(version, std::move(replays));
      continue;
    }
    if (found.damaged.contains(version)) {
      return Refused(fmt::format(
          "kept version {} is damaged on these disks; {}. If no hub can mend it, delete the files "
          "whose names begin with {}",
          version, kRemedy, CheckpointName(hub.ledger, version).Hex()));
    }
    if (tip.Protects(kept)) {
      return Refused(fmt::format("these disks lack {}; {}. If no hub has it, {}", NameKept(kept),
                                 kRemedy, HowToRelease(kept)));
    }
    fmt::print(stderr, "these disks lack kept version {}; the hub will fetch it from another\n",
               version);
  }
  return older;
}

// The stores of a hub's new stripes.
class NewHub {
 public:
  explicit NewHub(const Ledger& ledger) : ledger_(ledger) {}

  Status Add(const Path& folder, const Path& runtime, const DiskOwner& owner) {
    auto store = Store::Open(folder, runtime, owner);
    HW_TRY(store);
    stores_.push_back(*std::move(store));
    return {};
  }

  // `shard` is the whole model's.
  Status Put(std::uint64_t version, std::uint64_t shard, ByteView bytes) {
    StripeId stripe = 0;
    while (ShardsOf(stripe).end() <= shard) ++stripe;
    const PayloadId id{NameOf(version), PayloadKind::kCheckpoint, version,
                       static_cast<std::uint32_t>(ShardsOf(stripe).count)};
    return stores_[stripe]->payloads().Put(
        id, static_cast<std::uint32_t>(shard - ShardsOf(stripe).first), bytes);
  }

  Status Seal(std::uint64_t version) {
    for (const auto& store : stores_) HW_TRY(store->payloads().Seal(NameOf(version)));
    return {};
  }

  Status WriteJournal(const std::vector<std::string>& manifests, const JournalContents& old) try {
    DiskJournal& journal = stores_.front()->journal();
    journal.StopRetrying();
    journal.AppendManifests(manifests);
    journal.SaveAcceptor(old.acceptor, old.trust == DiskTrust::kMaybeOld);
    return {};
  } catch (const WriteAbandoned&) {
    return Error{ErrorCode::kIo, stores_.front()->journal().trouble()};
  }

 private:
  [[nodiscard]] Digest NameOf(std::uint64_t version) const {
    return CheckpointName(ledger_, version);
  }
  [[nodiscard]] Range ShardsOf(StripeId stripe) const {
    return ledger_.layout()->StripeShards(stripe, static_cast<std::uint32_t>(stores_.size()));
  }

  const Ledger& ledger_;
  std::vector<std::unique_ptr<Store>> stores_;
};

Status CheckDigest(const Ledger& ledger, const Version& version) {
  if (ledger.Attested(version.number).value_or(version.digest) == version.digest) return {};
  return Error{
      ErrorCode::kCorrupt,
      fmt::format("these disks give another version {} than the ledger names", version.number)};
}

// `replays` end with that version. One old stripe's vectors are in memory at a time.
Result<Version> CopyReplayed(const Ledger& ledger, std::uint64_t number,
                             const std::vector<StripeReplay>& replays, NewHub& hub) {
  const bool is_restore = ledger.tip().restored_at == number;
  std::vector<Digest> digests;
  for (const StripeReplay& replay : replays) {
    Status written;
    HW_TRY(replay.Run([&](const GlobalModel& model) {
      if (model.version().value().number != number) return;
      for (std::uint32_t shard = 0; written.ok() && shard < model.layout()->shards(); ++shard) {
        if (!is_restore)
          written = hub.Put(number, digests.size(), *model.CopyShard(shard, Vectors::kBoth));
        digests.push_back(model.shard_digests()[shard]);
      }
    }));
    HW_TRY(written);
  }
  const Version version{number, DigestOfParts(digests)};
  HW_TRY(CheckDigest(ledger, version));
  if (!is_restore) HW_TRY(hub.Seal(number));
  return version;
}

// Empty if the hub is to fetch it.
Result<std::optional<Version>> CopyNewest(const OldHub& old, NewHub& hub) {
  const std::uint64_t newest = old.ledger.version().value();
  std::vector<StripeReplay> replays;
  for (const FoundStore& store : old.stripes) {
    if (replays.emplace_back(store.disk, old.ledger).versions().end() == newest + 1) continue;
    if (old.entries_elsewhere >= old.ledger.size()) return std::optional<Version>();
    return NotAtRest(fmt::format("{} can't rebuild version {}", store.folder.string(), newest));
  }
  const Result<Version> version = CopyReplayed(old.ledger, newest, replays, hub);
  HW_TRY(version);
  return std::optional(*version);
}

Status CopyCheckpoint(const Ledger& ledger, std::uint64_t version, const CheckpointParts& parts,
                      NewHub& hub) {
  std::vector<Digest> digests;
  for (const auto& [stripe, part] : parts) {
    for (std::uint32_t shard = 0; shard < part.id.shards; ++shard) {
      const Result<Bytes> bytes = part.disk->payloads->Get(part.id.name, shard);
      HW_TRY(bytes);
      HW_TRY(hub.Put(version, digests.size(), *bytes));
      digests.push_back(DigestOfWeights(*bytes));
    }
  }
  HW_TRY(CheckDigest(ledger, {version, DigestOfParts(digests)}));
  return hub.Seal(version);
}

Result<std::optional<Version>> WriteDisks(const ClusterFolder& cluster, RegionId region,
                                          const OldHub& old, const Older& older,
                                          const Path& folder) {
  DiskOwner owner = old.head().owner;
  owner.stripes = cluster.config.stripes;
  // No machine may take its new disk for one from before `format --again`. A spare was never
  // formatted, so a store that it took over has no count.
  for (const auto* stores : {&old.stripes, &old.replaced}) {
    for (const FoundStore& store : *stores) {
      const std::uint64_t restarts =
          store.incarnation > 0 ? UINT64_MAX : store.disk.owner.origin.restarts;
      owner.origin.restarts = std::max(owner.origin.restarts, restarts);
    }
  }
  NewHub hub(old.ledger);
  for (owner.stripe = 0; owner.stripe < owner.stripes; ++owner.stripe) {
    const Path disk = folder / cluster.MachineName(region, owner.stripe);
    HW_TRY(hub.Add(disk, folder / "runtime", owner));
    HW_TRY(CarryKeptTexts(old.folders, disk));
  }
  auto version = CopyNewest(old, hub);
  HW_TRY(version);
  for (const auto& [number, parts] : older.checkpoints)
    HW_TRY(CopyCheckpoint(old.ledger, number, parts, hub));
  for (const auto& [number, replays] : older.replays)
    HW_TRY(CopyReplayed(old.ledger, number, replays, hub));
  HW_TRY(hub.WriteJournal(old.manifests, old.head().contents));
  return version;
}

Status RunRestripe(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  OldHub old{arguments.disks};
  HW_TRY(FindStripes(old));
  const DiskOwner& owner = old.head().owner;
  const std::uint32_t wanted = cluster->config.stripes;
  if (owner.run != cluster->config.run) {
    return Refused(fmt::format("these disks are of run {:?}, and the cluster file of {:?}",
                               owner.run, cluster->config.run));
  }
  if (owner.stripes == wanted) {
    return Refused(
        fmt::format("these disks have {} stripes, as the cluster file does; first set "
                    "the new number there, and list the machines",
                    wanted));
  }
  const auto region = cluster->FindMember(owner.region);
  HW_TRY(region);
  const Path out = arguments.out;
  HW_TRY(ReadLedger(*cluster, out, old));
  HW_TRY(old.ledger.layout()->FitsStripes(wanted));
  const auto older = FindOlder(old);
  HW_TRY(older);
  for (MachineId machine = 0; machine < wanted; ++machine) {
    const Path disk = out / cluster->MachineName(*region, machine);
    if (Exists(disk)) return Refused(disk.string() + " exists; give --out a new folder");
  }

  // A disk gets its name only when all are complete. What an interrupted try left is only a copy.
  const Path partial = out / fmt::format(".{}.partial", owner.region);
  std::error_code ignored;
  std::filesystem::remove_all(partial, ignored);
  const auto version = WriteDisks(*cluster, *region, old, *older, partial);
  for (MachineId machine = 0; version.ok() && machine < wanted; ++machine) {
    const std::string name = cluster->MachineName(*region, machine);
    HW_TRY(FileSystem::Real().Rename(partial / name, out / name));
    fmt::print("wrote {}, the disk for --stripe {}\n", (out / name).string(), machine);
  }
  std::filesystem::remove_all(partial, ignored);
  HW_TRY(version);
  HW_TRY(FileSystem::Real().SyncFolder(out));
  if (const std::optional<Version>& held = *version) {
    fmt::print("they hold version {}  {}\n", held->number, held->digest.Hex());
  } else {
    fmt::print("they lack the newest version, which the hub will fetch from another\n");
  }
  return {};
}

}  // namespace

void AddRestripe(CommandLine& line) {
  auto [command, arguments] =
      line.Add("restripe", RunRestripe,
               "Copy a drained and stopped hub's disks into another number of stripes",
               "my-run my-run/data/north my-run/data/north@1 --out my-run/new-data");
  command.AddFolder(arguments.dir);
  command.Add("DATA_DIR", &arguments.disks, "The disks of one hub's machines, only read")
      .Required();
  command.Add("--out", &arguments.out, "Gets a folder for each of the cluster file's stripes")
      .ShowAs("DIR")
      .Required();
}

}  // namespace headwater
