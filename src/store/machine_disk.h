// A machine's data folder: its claim, and a store for each stripe that it has held. Its home stripe
// lies in the folder itself and any other in a folder below, so taking one deletes nothing. Its
// copies of other machines' stripes have folders of their own.
#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "config/claim.h"
#include "store/store.h"

namespace headwater {

inline constexpr std::string_view kClaimFile = "claim.hw";

// A store in a stopped machine's folder.
struct FoundStore {
  Path folder;
  std::optional<std::uint64_t> incarnation;  // Empty if the machine no longer holds that stripe.
  StoppedDisk disk;
  bool damaged_claim = false;  // Its machine's. Which stripe that holds may then be unknown.
};

// Writes nothing. Gives none for a spare that never held a stripe.
Result<std::vector<FoundStore>> InspectMachine(const Path& data_dir,
                                               FileSystem& files = FileSystem::Real());

Path CopyIn(const Path& data_dir, StripeId stripe);
// A new name for a copy that is of another history.
Path OtherRunIn(const Path& data_dir, StripeId stripe);
// The stripe, if the folder has either kind of name.
std::optional<StripeId> StripeOfCopy(const Path& folder);

// Whether any store or copy has a ledger's entry or a trained version. First weights don't count,
// as a site may offer them before the run begins. It takes no lock, and writes nothing.
Result<bool> HoldsRun(const Path& data_dir);

// What a machine has of a stripe, in its store and in its copy. It takes no lock, and writes
// nothing.
class StripeFiles {
 public:
  StripeFiles(const Path& data_dir, MachineId machine, StripeId stripe);

  [[nodiscard]] std::vector<StoredPayload> List() const;
  // Holds the good shards of that payload, if the machine has it.
  [[nodiscard]] std::unique_ptr<PayloadStore> Open(const Digest& name) const;

 private:
  std::vector<Path> folders_;
};

// For one thread at a time.
class MachineDisk {
 public:
  // Writes nothing. Refuses the folder of another machine, region or run, or of another K.
  static Result<MachineDisk> Open(const ClusterConfig& config, RegionId region, MachineId machine,
                                  Path data_dir, Path runtime_dir,
                                  FileSystem& files = FileSystem::Real(),
                                  const DiskOrigin& origin = {});

  // With no record, a machine has its home stripe and incarnation 0.
  [[nodiscard]] const std::optional<Claim>& claim() const { return claim_; }
  // Whether it is a spare's, and has no record. Nothing then says which run its copies are of.
  [[nodiscard]] bool nameless() const { return nameless_; }
  // Requires that no store is open, unless only the incarnation changes. Another machine may hold a
  // stripe between two stints, so the counter never again vouches for a journal from before a
  // change.
  Status Record(const std::optional<Claim>& claim);

  Result<std::unique_ptr<Store>> OpenStore(StripeId stripe);

  // These three are for any thread.
  [[nodiscard]] DiskOwner OwnerOf(StripeId stripe) const;
  [[nodiscard]] Path StoreFolder(StripeId stripe) const;
  [[nodiscard]] Path CopyFolder(StripeId stripe) const;

 private:
  MachineDisk(FileSystem& files, DiskOwner owner, Path data_dir, Path runtime_dir)
      : files_(&files),
        owner_(std::move(owner)),
        data_dir_(std::move(data_dir)),
        runtime_dir_(std::move(runtime_dir)) {}

  FileSystem* files_;
  DiskOwner owner_;
  Path data_dir_;
  Path runtime_dir_;
  std::optional<Claim> claim_;
  bool nameless_ = false;
};

}  // namespace headwater
