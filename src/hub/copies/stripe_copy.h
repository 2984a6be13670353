// A copy of another machine's stripe, in a folder of its own. No promise counts on it, so it may be
// deleted at any time, and it gives way whenever its disk is short of room.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/time.h"
#include "global/stripe/borrowing.h"
#include "hub/copies/ledger_copy.h"
#include "store/disk_payloads.h"

namespace headwater {

// For one thread at a time. After a failure, it is of no more use.
class StripeCopy {
 public:
  // These count checkpoints of one stripe. A copy leaves the first free, for the machine's own
  // stripe. It drops kept versions below the second, which leaves the machine's other copies room
  // for their chains, and takes them only above the third.
  static constexpr std::uint64_t kFreeBesideChain = 3;
  static constexpr std::uint64_t kFreeBesideHistory = 12;
  static constexpr std::uint64_t kFreeToTakeHistory = 24;
  // New steps wait for no more of a checkpoint than this, and one shard.
  static constexpr std::uint64_t kBytesAtOnce = std::uint64_t{256} << 20U;

  using FreeBytes = std::function<std::uint64_t()>;

  // Goes on from what the folder holds. `owner` is as for the stripe's store on this machine.
  static Result<std::unique_ptr<StripeCopy>> Open(FileSystem& files, const Path& folder,
                                                  const DiskOwner& owner, FreeBytes free);

  // Drops what the holder's list has made needless, and says what to take next.
  std::vector<Gap> Plan(const CopyList& list);
  // Seals a payload that is whole, and checks it against the holder's digest.
  Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes);
  // Drops the kept versions if room is short. Fails if the whole copy must go.
  Status LeaveRoom();
  // Checks the next part of its payloads on the disk, and drops a damaged one, which the next plan
  // takes again. Returns how long to rest.
  Duration Scrub();
  // Gives a closed store what it lacks, and deletes nothing there.
  Status MoveInto(const Path& store);

  // Whether it has held all of some chain since it was opened.
  [[nodiscard]] bool has_chain() const { return !whole_chain_.empty(); }
  // Null unless it is of stripe 0.
  [[nodiscard]] LedgerCopy* ledger() { return ledger_.get(); }

 private:
  StripeCopy(FileSystem& files, const Path& folder, const DiskOwner& owner, FreeBytes free);

  [[nodiscard]] bool Holds(const OfferedPayload& payload) const;
  [[nodiscard]] bool HasRoomFor(std::uint64_t checkpoints) const;
  void Prune(bool with_history);

  FileSystem& files_;
  const Path folder_;
  const DiskOwner owner_;
  const FreeBytes free_;
  DiskPayloads payloads_;
  std::unique_ptr<LedgerCopy> ledger_;
  std::map<Digest, StoredPayload> stored_;
  CopyList list_;
  std::map<Digest, Digest> digests_;  // Of all that is listed, by name.
  // The last chain that it held, and the steps since. These stay while the next checkpoint comes.
  std::set<Digest> whole_chain_;
  Digest scrubbed_;  // The payload that was last checked, and where to go on in it.
  std::uint64_t scrub_from_ = 0;
};

}  // namespace headwater
