// `headwater restripe`.
//
// Shards, checkpoints and versions' digests don't depend on the number of stripes, so new disks
// need only the same ledger and the same shards, dealt otherwise. Steps do depend on it, by the
// digests of their parts in the ledger. So they are left behind, and the newest version becomes a
// checkpoint.
#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "cli/cluster_folder.h"
#include "cli/commands/commands.h"
#include "cli/disks/rebuild.h"
#include "cli/disks/stripe_replay.h"
#include "cli/output.h"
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
  std::vector<FoundStore> stripes;
  Ledger ledger;

  [[nodiscard]] const StoppedDisk& head() const { return stripes.front().disk; }
};

// Of several machines that hold one stripe, the one with the highest incarnation took it last.
Result<std::vector<FoundStore>> FindStripes(const std::vector<std::string>& folders) {
  auto stores = InspectHub(folders);
  HW_TRY(stores);
  std::ranges::sort(*stores, std::greater(), &FoundStore::incarnation);
  const std::uint32_t count = stores->front().disk.owner.stripes;
  std::map<StripeId, FoundStore> holders;
  for (FoundStore& store : *stores) {
    if (store.incarnation) holders.try_emplace(store.disk.owner.stripe, std::move(store));
  }
  std::vector<FoundStore> stripes;
  for (StripeId stripe = 0; stripe < count; ++stripe) {
    if (!holders.contains(stripe)) {
      return Refused(
          fmt::format("no disk that was named holds stripe {} of {}; name those of all "
                      "the hub's machines",
                      stripe, count));
    }
    stripes.push_back(std::move(holders.at(stripe)));
  }
  return stripes;
}

Status ReadLedger(OldHub& hub) {
  const JournalContents& journal = hub.head().contents;
  const auto read_back = [&journal](std::uint64_t first_index, std::uint64_t count) {
    const auto wanted = std::span(journal.manifests).subspan(first_index - 1, count);
    return std::vector(wanted.begin(), wanted.end());
  };
  proto::AcceptorRecord record;
  if (!journal.damage.empty() || !hub.ledger.Load(journal.manifests, read_back).ok() ||
      !record.ParseFromString(journal.acceptor)) {
    return Error{
        ErrorCode::kCorrupt,
        "the hub's ledger is damaged; serve it with the old cluster file, which repairs it"};
  }
  if (hub.ledger.version().value_or(0) == 0) {
    return Refused("the run has made no version yet, so start a new one with `headwater init`");
  }
  // Agreement could still choose that step, and no new disk would hold it.
  const proto::Manifest& vote = record.accepted().manifest();
  if (vote.has_payload() && hub.ledger.Admits(vote).ok()) {
    return Refused(
        fmt::format("the hub stopped while version {} was being chosen; serve the run "
                    "with the old cluster file, and `headwater drain` it first",
                    vote.version()));
  }
  return {};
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

  Status WriteJournal(const JournalContents& old) try {
    DiskJournal& journal = stores_.front()->journal();
    journal.StopRetrying();
    journal.AppendManifests(old.manifests);
    journal.SaveAcceptor(old.acceptor, old.trust == DiskTrust::kMaybeOld);
    return {};
  } catch (const WriteAbandoned&) {
    return Error{ErrorCode::kIo, stores_.front()->journal().trouble()};
  }

  [[nodiscard]] Digest NameOf(std::uint64_t version) const {
    return DigestOf(ledger_.at(ledger_.IndexOf(version)));
  }

 private:
  [[nodiscard]] Range ShardsOf(StripeId stripe) const {
    return ledger_.layout()->StripeShards(stripe, static_cast<std::uint32_t>(stores_.size()));
  }

  const Ledger& ledger_;
  std::vector<std::unique_ptr<Store>> stores_;
};

// One old stripe's vectors are in memory at a time.
Result<Version> CopyNewest(const OldHub& old, NewHub& hub) {
  const std::uint64_t newest = old.ledger.version().value();
  std::vector<Digest> digests;
  for (const FoundStore& store : old.stripes) {
    const StripeReplay replay(store.disk, old.ledger);
    if (replay.versions().end() != newest + 1) {
      return Refused(
          fmt::format("{} can't rebuild version {}; serve the run with the old cluster "
                      "file, and `headwater drain` it first",
                      store.folder.string(), newest));
    }
    Status written;
    HW_TRY(replay.Run([&](const GlobalModel& model) {
      if (model.version().value().number != newest) return;
      for (std::uint32_t shard = 0; written.ok() && shard < model.layout()->shards(); ++shard) {
        written = hub.Put(newest, digests.size(), *model.CopyShard(shard, Vectors::kBoth));
        digests.push_back(model.shard_digests()[shard]);
      }
    }));
    HW_TRY(written);
  }
  const Version version{newest, DigestOfParts(digests)};
  if (old.ledger.Attested(newest).value_or(version.digest) != version.digest) {
    return Error{ErrorCode::kCorrupt,
                 fmt::format("these disks give another version {} than the ledger names", newest)};
  }
  HW_TRY(hub.Seal(newest));
  return version;
}

// Those that every stripe has, which the run's history is made of.
Status CopyCheckpoints(const OldHub& old, NewHub& hub) {
  std::map<std::uint64_t, std::vector<PayloadId>> parts;  // By version, for each stripe.
  for (const FoundStore& store : old.stripes) {
    for (const StoredPayload& stored : store.disk.payloads->List()) {
      const PayloadId& id = stored.id;
      if (stored.sealed && id.kind == PayloadKind::kCheckpoint &&
          id.version < old.ledger.version() && id.name == hub.NameOf(id.version)) {
        parts[id.version].push_back(id);
      }
    }
  }
  for (const auto& [version, ids] : parts) {
    if (ids.size() < old.stripes.size()) continue;
    std::uint64_t next = 0;
    for (StripeId stripe = 0; stripe < ids.size(); ++stripe) {
      for (std::uint32_t shard = 0; shard < ids[stripe].shards; ++shard) {
        const Result<Bytes> bytes = old.stripes[stripe].disk.payloads->Get(ids[stripe].name, shard);
        HW_TRY(bytes);
        HW_TRY(hub.Put(version, next++, *bytes));
      }
    }
    HW_TRY(hub.Seal(version));
  }
  return {};
}

Result<Version> WriteDisks(const ClusterFolder& cluster, RegionId region, const OldHub& old,
                           const Path& folder) {
  DiskOwner owner = old.head().owner;
  owner.stripes = cluster.config.stripes;
  for (const FoundStore& store : old.stripes) {
    owner.origin.restarts = std::max(owner.origin.restarts, store.disk.owner.origin.restarts);
  }
  NewHub hub(old.ledger);
  for (owner.stripe = 0; owner.stripe < owner.stripes; ++owner.stripe) {
    HW_TRY(hub.Add(folder / cluster.MachineName(region, owner.stripe), folder / "runtime", owner));
  }
  auto version = CopyNewest(old, hub);
  HW_TRY(version);
  HW_TRY(CopyCheckpoints(old, hub));
  HW_TRY(hub.WriteJournal(old.head().contents));
  return version;
}

Status RunRestripe(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  auto stripes = FindStripes(arguments.disks);
  HW_TRY(stripes);
  OldHub old{*std::move(stripes)};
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
  HW_TRY(ReadLedger(old));
  HW_TRY(old.ledger.layout()->FitsStripes(wanted));
  const Path out = arguments.out;
  for (MachineId machine = 0; machine < wanted; ++machine) {
    const Path disk = out / cluster->MachineName(*region, machine);
    if (Exists(disk)) return Refused(disk.string() + " exists; give --out a new folder");
  }

  // A disk gets its name only when all are complete. What an interrupted try left is only a copy.
  const Path partial = out / fmt::format(".{}.partial", owner.region);
  std::error_code ignored;
  std::filesystem::remove_all(partial, ignored);
  const auto version = WriteDisks(*cluster, *region, old, partial);
  for (MachineId machine = 0; version.ok() && machine < wanted; ++machine) {
    const std::string name = cluster->MachineName(*region, machine);
    HW_TRY(FileSystem::Real().Rename(partial / name, out / name));
    fmt::print("wrote {}, the disk for --stripe {}\n", (out / name).string(), machine);
  }
  std::filesystem::remove_all(partial, ignored);
  HW_TRY(version);
  HW_TRY(FileSystem::Real().SyncFolder(out));
  fmt::print("they hold version {}  {}\n", version->number, version->digest.Hex());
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
