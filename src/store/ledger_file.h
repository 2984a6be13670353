// The file of chosen manifests. Damage costs it only the entries that were hit.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/disk_owner.h"
#include "store/storage.h"

namespace headwater {

inline constexpr std::string_view kLedgerFile = "ledger.hw";

struct LedgerScan {
  bool exists = false;
  std::optional<DiskOwner> owner;
  bool damaged_start = false;          // In the preamble or the owner.
  bool damaged_entries = false;        // Before the last good one.
  std::vector<std::string> manifests;  // From the first, up to any that is lost.
  LedgerEntries salvaged;              // The good ones after that.
  std::vector<std::uint64_t> offsets;  // Where each block of entries begins.
  std::uint64_t end = 0;               // Where the last good record ends.
  Status unread;                       // A read that failed.
};

// Changes nothing on the disk.
Result<LedgerScan> ScanLedger(FileSystem& files, const Path& folder);

class LedgerFile {
 public:
  LedgerFile(FileSystem& files, const Path& folder, DiskOwner owner);

  // Goes on with the file as it was found. It stays open, so that no read needs a descriptor.
  // `fsynced` entries were once written to it.
  Status Open(const LedgerScan& scan, std::uint64_t fsynced);
  // Replaces the file with one that has its good entries and these. If that would drop an entry
  // which only couldn't be read, the file stays, and these wait in memory for the next try. It
  // then fails unless they only stand in for fsynced ones.
  Status Rewrite(const LedgerEntries& more);
  // Durable on success. After a failure, call it again with the same manifests.
  Status Append(std::span<const std::string> manifests);

  // An entry that is damaged comes back empty.
  std::vector<std::string> Read(std::uint64_t first_index, std::uint64_t count);
  // Checks the next block of entries on the disk itself.
  JournalDamage Scrub();

  // How many entries it has had with no gap.
  [[nodiscard]] std::uint64_t size() const { return size_; }
  // Whether it is of this format and owner, with no damage among its records.
  [[nodiscard]] bool appendable() const { return appendable_; }

 private:
  void Note(std::uint64_t index, std::uint64_t offset);
  std::vector<std::string> Regain(RecordReader& reader) const;

  FileSystem& files_;
  Path path_;
  DiskOwner owner_;
  RecordReader reader_;
  std::vector<std::uint64_t> offsets_;
  std::uint64_t size_ = 0;
  std::uint64_t last_index_ = 0;  // More than `size_` if there is a gap.
  std::uint64_t end_ = 0;
  std::uint64_t fsynced_ = 0;  // At the start.
  bool unread_ = false;        // Whether a read failed then.
  LedgerEntries waiting_;      // Good copies that are not yet in the file.
  bool appendable_ = false;
  std::uint64_t scrub_block_ = 0;
};

}  // namespace headwater
