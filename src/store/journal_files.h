// The contents of the acceptor file and the same-boot counter, and what a folder's journal holds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/ledger_file.h"

namespace headwater {

inline constexpr std::string_view kAcceptorFile = "acceptor.hw";
inline constexpr std::string_view kCounterFile = "counter.hw";
// A counter with the newest version that the hub has shown, and its digest.
inline constexpr std::string_view kShownFile = "shown.hw";
// At a worker: a counter with the stamp of its head's journal, and that head's machine.
inline constexpr std::string_view kWitnessFile = "witness.hw";

enum class DiskStanding : std::uint64_t {
  kUntrusted = 1,  // Its acceptor's record was lost, and no process has recovered on it since.
  kFormatted = 2,
  kInUse = 3,
};

// Replaced with the acceptor's record by every write of the journal.
struct DiskHead {
  DiskStanding standing = DiskStanding::kUntrusted;
  // How many entries of the ledger were fsynced. Bad bytes after them are a torn write, and bad
  // bytes among them are damage.
  std::uint64_t entries = 0;
  // Random for each write, so that no other history of this disk reaches the same value.
  std::uint64_t stamp = 0;
  std::uint64_t previous_stamp = 0;
};

struct JournalScan {
  std::optional<DiskOwner> owner;  // The acceptor file's, or else the ledger's.
  DiskHead head;
  std::string acceptor;
  LedgerScan ledger;
  std::vector<std::string> damage;
  // A failed read, if it hides the acceptor's record or how long the ledger is. No other hub has a
  // copy of those, so nothing may then be written.
  Status unread;
};

// Changes nothing on the disk.
Result<JournalScan> ScanJournal(FileSystem& files, const Path& folder,
                                ScanFrom from = ScanFrom::kFirstEntry);
// That of a folder's acceptor file, without reading the ledger.
Result<std::optional<DiskOwner>> ReadOwner(FileSystem& files, const Path& folder);

Bytes AcceptorFile(const DiskOwner& owner, const DiskHead& head, const std::string& acceptor,
                   std::uint32_t version = kFormatVersion);

struct Counter {
  std::uint64_t value = 0;
  Bytes detail;  // A second record, which some of these files have.
};

// Empty unless it was written since this machine booted.
std::optional<Counter> ReadCounter(FileSystem& files, const Path& path);
// If that fails, the file is removed, since an old value would vouch for an old state.
Status WriteCounter(FileSystem& files, const Path& path, std::uint64_t value, ByteView detail = {});

}  // namespace headwater
