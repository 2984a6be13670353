#include "store/store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/try.h"

namespace headwater {
namespace {

struct ClaimedFolder {
  std::unique_ptr<File> lock;
  JournalScan scan;
  DiskOwner owner;  // As the journal's files must name it.
};

Result<DiskOwner> CheckOwner(const Path& folder, const JournalScan& scan, const DiskOwner& owner) {
  DiskOwner found = scan.owner.value_or(owner);
  HW_TRY(CheckPlace(folder, found, owner));
  HW_TRY(CheckPlace(folder / kLedgerFile, scan.ledger.owner.value_or(owner), owner));
  // An empty disk that was served with a wrong file has promised nothing by it.
  const bool unused = scan.head.standing == DiskStanding::kUntrusted && !scan.ledger.has_entries;
  if (unused) return owner;
  if (found.origin.authority == Digest()) found.origin.authority = owner.origin.authority;
  if (found.SameVoters(owner)) return found;
  return Error{ErrorCode::kRefused,
               fmt::format("{} is from a run with the regions [{}], and the cluster file now has "
                           "[{}]. Other majorities or another order could lose a version, so put "
                           "the file back. A region with replica = false may be appended. To "
                           "change who votes, use `headwater promote` and `demote`. For another "
                           "order, export the model and start a new run "
                           "with `headwater init --from`",
                           folder.string(), found.regions, owner.regions)};
}

Result<ClaimedFolder> ClaimFolder(FileSystem& files, const Path& folder, const DiskOwner& owner) {
  HW_TRY(MakeFolders(files, folder));
  auto lock = files.Lock(folder, /*shared=*/false);
  HW_TRY(lock);
  auto scan = ScanJournal(files, folder, ScanFrom::kSnapshot);
  HW_TRY(scan);
  HW_TRY(scan->unread);
  auto recorded = CheckOwner(folder, *scan, owner);
  HW_TRY(recorded);
  HW_TRY(MakeFolders(files, folder / kPayloadFolder));
  return ClaimedFolder{*std::move(lock), *std::move(scan), *std::move(recorded)};
}

// A hub runs from its snapshot though it lacks older entries, so its disk still has that version.
// The older entries that it does have count as salvaged.
Status GoPastGaps(FileSystem& files, const Path& folder, JournalScan& scan) {
  if (scan.damage.empty()) return {};
  auto later = ScanJournal(files, folder, ScanFrom::kSnapshot);
  HW_TRY(later);
  LedgerScan& ledger = later->ledger;
  if (ledger.size() <= scan.ledger.size()) return {};
  // A disk may have yet to fetch chapters, but those that it has must be whole.
  if ((scan.head.standing == DiskStanding::kUntrusted || ledger.lost.empty()) &&
      ledger.chapters == scan.ledger.chapters)
    scan.damage = std::move(later->damage);
  ledger.salvaged.merge(scan.ledger.salvaged);
  for (std::uint64_t index = 0; index < scan.ledger.manifests.size(); ++index)
    ledger.salvaged[index + 1] = std::move(scan.ledger.manifests[index]);
  scan.ledger = std::move(ledger);
  return {};
}

Result<StoppedDisk> DiskOf(FileSystem& files, const Path& data_dir, std::unique_ptr<File> lock,
                           JournalScan scan) {
  auto payloads = std::make_unique<DiskPayloads>(
      files, data_dir / kPayloadFolder, scan.owner.value().Mark(), DiskPayloads::Access::kReadOnly);
  HW_TRY(payloads->Load(/*only_marked=*/false));
  HW_TRY(GoPastGaps(files, data_dir, scan));
  StoppedDisk disk{.lock = std::move(lock), .owner = scan.owner.value(), .damage = scan.damage};
  disk.damage.insert(disk.damage.end(), payloads->damage().begin(), payloads->damage().end());
  disk.payloads = std::move(payloads);
  const DiskTrust trust = TrustOf(scan.head, std::nullopt);
  disk.contents = ContentsOf(std::move(scan), trust);
  return disk;
}

}  // namespace

Store::Store(FileSystem& files, std::unique_ptr<File> lock, const Path& data_dir,
             const DiskOwner& owner, const Path& runtime_dir)
    : folder_(data_dir),
      lock_(std::move(lock)),
      journal_(files, data_dir, owner, runtime_dir),
      payloads_(files, data_dir / kPayloadFolder, owner.Mark(), DiskPayloads::Access::kReadWrite) {}

Status Store::Format(const Path& data_dir, const DiskOwner& owner, FileSystem& files) {
  auto claimed = ClaimFolder(files, data_dir, owner);
  HW_TRY(claimed);
  const auto payloads = files.List(data_dir / kPayloadFolder);
  HW_TRY(payloads);
  // A hub that was served before it was formatted has left files, but nothing of a run. A worker
  // has no ledger, so there its payloads tell.
  const JournalScan& scan = claimed->scan;
  if (scan.head.standing != DiskStanding::kUntrusted || scan.ledger.has_entries ||
      !scan.damage.empty() || (owner.stripe != 0 && !payloads->empty())) {
    return Error{ErrorCode::kRefused,
                 fmt::format("{} already holds a run named {:?}; use `headwater serve` to go on "
                             "with it, or move the folder away if it is left from an earlier run",
                             data_dir.string(), owner.run)};
  }
  Store store(files, std::move(claimed->lock), data_dir, owner, {});
  HW_TRY(store.payloads_.Clear());
  return store.journal_.Format();
}

Result<std::unique_ptr<Store>> Store::Open(const Path& data_dir, const Path& runtime_dir,
                                           const DiskOwner& owner, FileSystem& files) {
  auto claimed = ClaimFolder(files, data_dir, owner);
  HW_TRY(claimed);
  // A start converts the disk, so the release that can still use it would refuse it.
  if (claimed->scan.ledger.needs_old_snapshot) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("{} lacks entry {} of its ledger, so this release can't replay it, and "
                    "has left it as it is. If `headwater verify` passes on the other "
                    "hubs' disks, move this folder away, and the hub recovers from them. "
                    "Otherwise run the release that wrote it, which mends it if any hub "
                    "has that entry, and can make a backup or an export for a new run",
                    data_dir.string(), claimed->scan.ledger.size() + 1)};
  }
  HW_TRY(MakeFolders(files, runtime_dir));
  std::unique_ptr<Store> store(
      new Store(files, std::move(claimed->lock), data_dir, claimed->owner, runtime_dir));

  // Payloads with no owner on record may be another run's.
  HW_TRY(store->payloads_.Load(/*only_marked=*/!claimed->scan.owner));
  for (const auto& damage : {claimed->scan.damage, store->payloads_.damage()}) {
    for (const std::string& what : damage)
      spdlog::warn("damage in {}: {}", data_dir.string(), what);
  }
  auto contents = store->journal_.Resume(std::move(claimed->scan));
  HW_TRY(contents);
  store->contents_ = *std::move(contents);
  return store;
}

Result<StoppedDisk> Store::Inspect(const Path& data_dir, FileSystem& files) {
  auto lock = files.Lock(data_dir, /*shared=*/true);
  HW_TRY(lock);
  auto scanned = ScanJournal(files, data_dir);
  HW_TRY(scanned);
  JournalScan& scan = *scanned;
  if (!scan.owner) {
    HW_TRY(scan.unread);
    return Error{scan.damage.empty() ? ErrorCode::kNotFound : ErrorCode::kCorrupt,
                 fmt::format("{} has no readable {}; name a hub's data folder, such as "
                             "DIR/data/REGION",
                             data_dir.string(), kLedgerFile)};
  }
  return DiskOf(files, data_dir, *std::move(lock), std::move(scan));
}

Result<StoppedDisk> Store::InspectCopy(const Path& folder, const std::optional<DiskOwner>& owner) {
  FileSystem& files = FileSystem::Real();
  auto lock = files.Lock(folder, /*shared=*/true);
  HW_TRY(lock);
  auto ledger = ScanLedger(files, folder, ScanFrom::kSnapshot);
  HW_TRY(ledger);
  HW_TRY(ledger->unread);
  JournalScan scan{.owner = ledger->owner ? ledger->owner : owner, .ledger = *std::move(ledger)};
  if (!scan.owner) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("{} has no ledger; name a disk or a copy of stripe 0 too", folder.string())};
  }
  return DiskOf(files, folder, *std::move(lock), std::move(scan));
}

}  // namespace headwater
