// The chosen manifests on a disk: a file with a snapshot and the entries after it, and the chapters
// before that. Damage costs them only the entries that were hit.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/chapter_files.h"
#include "store/disk_owner.h"
#include "store/storage.h"

namespace headwater {

inline constexpr std::string_view kLedgerFile = "ledger.hw";

struct LedgerScan {
  bool exists = false;
  bool earlier_format = false;
  std::optional<DiskOwner> owner;
  bool damaged_start = false;          // In the preamble or the owner.
  bool damaged_entries = false;        // Before the last good one.
  std::vector<std::string> manifests;  // From the snapshot on, up to any that is lost.
  LedgerEntries salvaged;              // The good ones after that.
  std::vector<std::uint64_t> offsets;  // Where each block of entries begins.
  std::uint64_t end = 0;               // Where the last good record ends.
  Status unread;                       // A read that failed.
  LedgerSnapshot snapshot;
  bool lost_snapshot = false;
  bool needs_old_snapshot = false;  // Only one of another release's form gets past a lost entry.
  std::set<std::uint64_t>
      chapters;  // Those before the snapshot that have a file, and whole later ones.
  // The chapters that the hub passed over with a peer's snapshot. Some may have come since. Any
  // other before the snapshot that has no file is lost.
  std::set<std::uint64_t> skipped;
  std::set<std::uint64_t> lost;
  bool has_entries = false;  // Of any index.

  [[nodiscard]] std::uint64_t size() const { return snapshot.index + manifests.size(); }
};

enum class ScanFrom { kFirstEntry, kSnapshot };

// Changes nothing on the disk. Chapters beyond `fsynced` entries are left from another life of the
// folder.
Result<LedgerScan> ScanLedger(FileSystem& files, const Path& folder,
                              ScanFrom from = ScanFrom::kFirstEntry,
                              std::uint64_t fsynced = UINT64_MAX);

class LedgerFile final : public LedgerShelf {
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
  Status SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) override;
  Status SaveSnapshot(const LedgerSnapshot& snapshot) override;
  // As Rewrite. A chapter that is then whole gets a new file.
  Status Mend(const LedgerEntries& entries);

  // An entry that is damaged comes back empty.
  std::vector<std::string> Read(std::uint64_t first_index, std::uint64_t count);
  // Checks the next chapter on the disk itself.
  JournalDamage Scrub();

  // How many entries it has had with no gap.
  [[nodiscard]] std::uint64_t size() const { return size_; }
  // Whether it is of this format and owner, with no damage among its records.
  [[nodiscard]] bool appendable() const { return appendable_; }

 private:
  [[nodiscard]] Bytes Start() const;
  [[nodiscard]] bool IsShelved(std::uint64_t index) const;
  // Whether these entries and the chapters leave no gap up to `last`.
  [[nodiscard]] bool Covers(const LedgerEntries& entries, std::uint64_t last) const;
  void Note(std::uint64_t index, std::uint64_t offset);
  std::vector<std::string> Regain(RecordReader& reader) const;

  FileSystem& files_;
  Path path_;
  DiskOwner owner_;
  ChapterFiles chapters_;
  LedgerSnapshot snapshot_;
  std::set<std::uint64_t> skipped_;  // As of the snapshot. Some may have come since.
  // Chapters whose files were lately seen whole. Only their entries may leave this file.
  std::set<std::uint64_t> whole_;
  RecordReader reader_;
  std::vector<std::uint64_t> offsets_;
  std::uint64_t size_ = 0;
  std::uint64_t last_index_ = 0;  // More than `size_` if there is a gap.
  std::uint64_t end_ = 0;
  std::uint64_t fsynced_ = 0;  // At the start.
  bool unread_ = false;        // Whether a read failed then.
  LedgerEntries waiting_;      // Good copies that are not yet in the file.
  bool appendable_ = false;
  std::uint64_t scrub_chapter_ = 0;
};

}  // namespace headwater
