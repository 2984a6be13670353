#include "store/machine_disk.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/try.h"
#include "store/expected_files.h"
#include "store/records.h"

namespace headwater {
namespace {

const FileKind kClaimKind{"HWCLAIMS"};
constexpr std::uint64_t kClaimTag = 1;

struct StoredClaim {
  std::uint64_t stripe = 0;
  std::uint64_t incarnation = 0;
};

std::optional<StripeId> StripeOf(const std::optional<Claim>& claim) {
  return claim ? std::optional(claim->stripe) : std::nullopt;
}

struct ClaimRecord {
  DiskOwner owner;  // Its stripe is the machine's place in the cluster file.
  std::optional<Claim> claim;
};

std::string StripeFolderName(StripeId stripe) { return fmt::format("stripe-{}", stripe); }

std::string OtherRunPrefix(StripeId stripe) { return fmt::format("other-run-{}-", stripe); }

std::unique_ptr<DiskPayloads> PayloadsToRead(const Path& folder) {
  return std::make_unique<DiskPayloads>(FileSystem::Real(), folder / kPayloadFolder, Digest(),
                                        DiskPayloads::Access::kReadOnly);
}

Path StoreIn(const Path& data_dir, MachineId machine, StripeId stripe) {
  return HomeOf(stripe) == machine ? data_dir : data_dir / StripeFolderName(stripe);
}

// Empty if there is none, or if it is damaged.
Result<std::optional<ClaimRecord>> ReadClaim(FileSystem& files, const Path& data_dir) {
  auto reader = RecordReader::Open(files, data_dir / kClaimFile, kClaimKind);
  HW_TRY(reader);
  const Records records = reader->Rest();
  const std::optional<DiskOwner> owner = DiskOwner::From(records);
  if (!owner || !records.contains(kClaimTag)) {
    HW_TRY(reader->unread());
    return std::optional<ClaimRecord>();
  }
  ClaimRecord record{.owner = *owner};
  if (const auto stored = ValueOf<StoredClaim>(records, kClaimTag);
      stored && stored->stripe < owner->stripes) {
    record.claim = Claim{static_cast<StripeId>(stored->stripe), stored->incarnation};
  }
  return std::optional(record);
}

// A sentence if the claim's file fails a check, has lost its end or was deleted.
Result<std::string> ClaimDamage(FileSystem& files, const Path& data_dir) {
  const Path file = data_dir / kClaimFile;
  auto reader = RecordReader::Open(files, file, kClaimKind);
  HW_TRY(reader);
  if (!reader->exists()) return LossOf(files, file);
  const bool whole = reader->Rest().contains(kClaimTag);
  return whole && !reader->TakeDamage() ? "" : file.string() + " is damaged";
}

}  // namespace

Path CopyIn(const Path& data_dir, StripeId stripe) {
  return data_dir / fmt::format("copy-{}", stripe);
}

Path OtherRunIn(const Path& data_dir, StripeId stripe) {
  return data_dir / fmt::format("{}{:016x}", OtherRunPrefix(stripe), RandomNonce());
}

std::optional<StripeId> StripeOfCopy(const Path& folder) {
  const Path name = (folder / "").parent_path().filename();
  for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
    if (name == CopyIn({}, stripe) || name.string().starts_with(OtherRunPrefix(stripe)))
      return stripe;
  }
  return std::nullopt;
}

Result<std::vector<FoundStore>> InspectMachine(const Path& data_dir, FileSystem& files) {
  const auto record = ReadClaim(files, data_dir);
  HW_TRY(record);
  const auto damage = ClaimDamage(files, data_dir);
  HW_TRY(damage);
  // Each store names its own stripe, so they are found even if the claim is damaged.
  const bool has_claim = *record || !damage->empty();
  std::vector<Path> folders{data_dir};
  for (StripeId stripe = 0; has_claim && stripe < kMaxStripes; ++stripe) {
    folders.push_back(data_dir / StripeFolderName(stripe));
  }
  std::vector<FoundStore> stores;
  for (const Path& folder : folders) {
    auto disk = Store::Inspect(folder, files);
    if (has_claim && !disk.ok() && disk.error().code == ErrorCode::kNotFound) continue;
    HW_TRY(disk);
    std::optional<Claim> claim = *record ? (*record)->claim : std::nullopt;
    if (!has_claim) claim = Claim{disk->owner.stripe};
    const bool held = claim && claim->stripe == disk->owner.stripe;
    stores.push_back({.folder = folder,
                      .incarnation = held ? std::optional(claim->incarnation) : std::nullopt,
                      .disk = *std::move(disk)});
  }
  if (damage->empty()) return stores;
  if (stores.empty()) return Error{ErrorCode::kCorrupt, *damage};
  stores.front().disk.damage.push_back(*damage);
  stores.front().damaged_claim = true;
  return stores;
}

Result<bool> HoldsRun(const Path& data_dir) {
  FileSystem& files = FileSystem::Real();
  const auto names = files.List(data_dir);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return false;
  HW_TRY(names);
  std::vector<Path> folders{data_dir};
  for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
    for (const Path& folder : {data_dir / StripeFolderName(stripe), CopyIn(data_dir, stripe)}) {
      if (std::ranges::count(*names, folder.filename().string()) > 0) folders.push_back(folder);
    }
  }
  for (const Path& folder : folders) {
    Result<bool> trained = PayloadsToRead(folder)->HasTrainedVersion();
    if (!trained.ok() || *trained) return trained;
    const Result<LedgerScan> ledger = ScanLedger(files, folder, ScanFrom::kSnapshot);
    HW_TRY(ledger);
    if (ledger->has_entries) return true;
    HW_TRY(ledger->unread);
  }
  return false;
}

StripeFiles::StripeFiles(const Path& data_dir, MachineId machine, StripeId stripe)
    : folders_{StoreIn(data_dir, machine, stripe), CopyIn(data_dir, stripe)} {}

std::vector<StoredPayload> StripeFiles::List() const {
  std::vector<StoredPayload> found;
  for (const Path& folder : folders_) {
    const std::unique_ptr<DiskPayloads> payloads = PayloadsToRead(folder);
    std::ignore = payloads->Load(/*only_marked=*/false);
    std::ranges::move(payloads->List(), std::back_inserter(found));
  }
  return found;
}

std::unique_ptr<PayloadStore> StripeFiles::Open(const Digest& name) const {
  std::unique_ptr<DiskPayloads> payloads;
  for (const Path& folder : folders_) {
    payloads = PayloadsToRead(folder);
    std::ignore = payloads->LoadSealed(name);
    const std::vector<StoredPayload> found = payloads->List();
    if (!found.empty() && found.front().sealed) break;
  }
  return payloads;
}

Result<MachineDisk> MachineDisk::Open(const ClusterConfig& config, RegionId region,
                                      MachineId machine, Path data_dir, Path runtime_dir,
                                      FileSystem& files, const DiskOrigin& origin) {
  MachineDisk disk(files, DiskOwner::Of(config, region, machine, origin), std::move(data_dir),
                   std::move(runtime_dir));
  const auto record = ReadClaim(files, disk.data_dir_);
  HW_TRY(record);
  const auto home = ReadOwner(files, disk.data_dir_);
  HW_TRY(home);
  if (*record) HW_TRY(CheckPlace(disk.data_dir_, (*record)->owner, disk.owner_));
  if (*home) HW_TRY(CheckPlace(disk.data_dir_, **home, disk.owner_));
  // Its copies' payloads are marked with it.
  if (*record || *home)
    disk.owner_.origin.restarts = (*record ? (*record)->owner : **home).origin.restarts;

  disk.nameless_ = !*record && machine >= config.stripes;
  if (machine < config.stripes) disk.claim_ = Claim{.stripe = machine.value()};
  if (config.regions[region].machines.size() > config.stripes) {
    if (*record) disk.claim_ = (*record)->claim;
  } else if (*record && StripeOf((*record)->claim) != StripeId(machine.value())) {
    return Error{ErrorCode::kRefused,
                 fmt::format("{} is no longer the disk of stripe {}, as another machine took that "
                             "over; list the region's spares in the cluster file again",
                             disk.data_dir_.string(), machine)};
  }
  return disk;
}

Status MachineDisk::Record(const std::optional<Claim>& claim) {
  if (StripeOf(claim) != StripeOf(claim_)) {
    HW_TRY(files_->Remove(runtime_dir_ / kCounterFile));
    HW_TRY(files_->Remove(runtime_dir_ / kWitnessFile));
  }
  Bytes out = FileStart(kClaimKind, owner_);
  const StoredClaim stored{StripeOf(claim).value_or(0), claim.value_or(Claim()).incarnation};
  AppendRecord(kClaimKind, kClaimTag, claim ? ViewOf(stored) : ByteView(), out);
  HW_TRY(MakeFolders(*files_, data_dir_));
  HW_TRY(ReplaceFile(*files_, data_dir_ / kClaimFile, out));
  NoteExpected(*files_, data_dir_ / kClaimFile);
  claim_ = claim;
  nameless_ = false;
  return {};
}

Result<std::unique_ptr<Store>> MachineDisk::OpenStore(StripeId stripe) {
  return Store::Open(StoreFolder(stripe), runtime_dir_, OwnerOf(stripe), *files_);
}

DiskOwner MachineDisk::OwnerOf(StripeId stripe) const {
  DiskOwner owner = owner_;
  owner.stripe = stripe;
  return owner;
}

Path MachineDisk::StoreFolder(StripeId stripe) const {
  return StoreIn(data_dir_, owner_.stripe, stripe);
}

Path MachineDisk::CopyFolder(StripeId stripe) const { return CopyIn(data_dir_, stripe); }

}  // namespace headwater
