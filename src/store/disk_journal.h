// The Journal on a folder.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <string>

#include "store/journal_files.h"
#include "store/storage.h"

namespace headwater {

DiskTrust TrustOf(const DiskHead& head, std::optional<std::uint64_t> counter);
// With no way to read entries back.
JournalContents ContentsOf(JournalScan scan, DiskTrust trust);

// Thrown out of a write that was given up. Its caller may not go on as if it were durable, and a
// return value could be ignored.
struct WriteAbandoned : std::exception {};

// A write goes to the ledger, then to the acceptor file, then to the counter, and returns only
// after all three. For one thread at a time.
class DiskJournal final : public Journal {
 public:
  DiskJournal(FileSystem& files, Path folder, DiskOwner owner, const Path& runtime_dir);

  // Makes the folder a new run's.
  Status Format();
  // Judges what `scan` found, and goes on from there. It drops no good entry.
  Result<JournalContents> Resume(JournalScan scan);

  void AppendManifests(std::span<const std::string> manifests) override;
  Status SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) override;
  Status SaveSnapshot(const LedgerSnapshot& snapshot) override;
  void SaveAcceptor(const std::string& record, bool recovered) override;
  void SaveVote(const std::string& record) override;
  void NoteShown(const Version& version) override;
  JournalDamage Scrub() override;
  void Mend(const LedgerEntries& entries) override;

  // Whether a counter with this stamp would prove the disk current.
  [[nodiscard]] bool HasStamp(std::uint64_t stamp) const;
  // How many entries of the ledger the disk has fsynced.
  [[nodiscard]] std::uint64_t entries() const { return head_.entries; }
  // Other machines have proved it current.
  void TrustAsCurrent() { counting_ = true; }
  // `witness` is called now, and before each later write returns, with what the counter holds, or
  // with zero if the disk isn't known to be current. The write `binds` the replica unless it only
  // adds entries that are chosen already, or a vote that doesn't count yet. `witness` may throw
  // WriteAbandoned.
  using Witness = std::function<void(std::uint64_t stamp, bool binds)>;
  void SetWitness(Witness witness);

  // These two are for any thread.
  // Why the disk refuses the write that is under way. Empty if it doesn't.
  [[nodiscard]] std::string trouble() const;
  // From now on, a write that the disk refuses throws WriteAbandoned.
  void StopRetrying() { retrying_ = false; }

 private:
  void TakeAcceptor(const std::string& record, bool recovered);
  void Restamp();
  void Commit(bool binds = true);
  Status WriteHead();
  void Persist(const std::function<Status()>& write);

  FileSystem& files_;
  Path folder_;
  DiskOwner owner_;
  Path counter_;
  Path shown_;

  DiskHead head_;
  std::string acceptor_;
  LedgerFile ledger_;
  bool counting_ = false;  // Whether the counter vouches for this disk.
  Witness witness_ = [](std::uint64_t, bool) {};

  std::atomic<bool> retrying_ = true;
  mutable std::mutex trouble_mutex_;
  std::string trouble_;
};

}  // namespace headwater
