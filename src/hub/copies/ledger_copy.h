// The ledger in a copy of stripe 0. It has chosen entries alone, and none of the head's promises.
#pragma once

#include <memory>
#include <span>

#include "ledger/ledger.h"
#include "store/ledger_file.h"

namespace headwater {

class LedgerCopy {
 public:
  // Fails with kCorrupt if the folder has a ledger that it can't go on from.
  static Result<std::unique_ptr<LedgerCopy>> Open(FileSystem& files, const Path& folder,
                                                  const DiskOwner& owner);

  // Durable on success. Fails with kCorrupt if they don't follow from its last entry.
  Status Append(std::span<const std::string> manifests);
  // Puts it in the place of a store's ledger, if that is a shorter one of the same history. The
  // store must be closed, and keeps its acceptor's record. The copy is of no use afterwards.
  Status MoveInto(const Path& store);
  // Checks the next chapter on the disk. Fails with kCorrupt if that is damaged.
  Status Scrub() {
    if (file_.Scrub().entries.empty()) return {};
    return Error{ErrorCode::kCorrupt, "its ledger is damaged"};
  }

  [[nodiscard]] std::uint64_t size() const { return ledger_.size(); }
  // Whether it is empty, or has this first entry.
  [[nodiscard]] bool MayBeginWith(const std::string& manifest) const;

 private:
  LedgerCopy(FileSystem& files, const Path& folder, const DiskOwner& owner)
      : files_(files), folder_(folder), owner_(owner), file_(files, folder, owner) {}

  FileSystem& files_;
  Path folder_;
  DiskOwner owner_;
  LedgerFile file_;
  Ledger ledger_;
};

}  // namespace headwater
