// What the global tier asks of a disk. Store provides it over a folder.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

// Serialized manifests, by index.
using LedgerEntries = std::map<std::uint64_t, std::string>;

// The ledger is stored, checked and copied in chapters of so many entries, numbered from 0.
inline constexpr std::uint64_t kChapterEntries = 1024;
// A snapshot of another form is ignored, and made again from the entries.
inline constexpr std::uint32_t kSnapshotForm = 10;

// All that follows from the entries up to `index`, which ends a chapter.
struct LedgerSnapshot {
  std::uint64_t index = 0;  // Zero if there is none.
  std::string bytes;
};

// Where a ledger puts what a start need not read. Each call is durable if it succeeds.
class LedgerShelf {
 public:
  virtual ~LedgerShelf() = default;

  virtual Status SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) = 0;
  // If it is beyond the stored entries, the next one to be appended follows the snapshot.
  virtual Status SaveSnapshot(const LedgerSnapshot& snapshot) = 0;
};

// What a scrub of a Journal found.
struct JournalDamage {
  std::vector<std::uint64_t> entries;  // Of the ledger. Each needs a good copy.
  std::string repaired;                // Names anything that needed none.
  // The entries next after the ledger's last, which the start couldn't read and the scrub could.
  std::vector<std::string> regained;
};

// The small records of agreement. A write returns only once it is durable. If the disk is full or
// failing it keeps trying, so that the hub pauses rather than makes a false promise.
class Journal : public LedgerShelf {
 public:
  virtual void AppendManifests(std::span<const std::string> manifests) = 0;
  // Replaces the acceptor's record. `recovered` says that the disk holds all that its hub has
  // promised. From the first such call on, the disk no longer counts as empty, and each call also
  // advances the counter that proves it current after a restart on the same boot.
  virtual void SaveAcceptor(const std::string& record, bool recovered) = 0;
  // The same at a replica that has recovered, but the caller waits for the disk's witnesses itself.
  virtual void SaveVote(const std::string& record) { SaveAcceptor(record, /*recovered=*/true); }

  // Call before a version is shown to anyone. It lasts as long as the disk is proven current.
  virtual void NoteShown(const Version& version) = 0;

  // Checks the next few records on the disk. Calls go round the whole journal.
  virtual JournalDamage Scrub() = 0;
  // Puts good copies in the place of damaged entries.
  virtual void Mend(const LedgerEntries& entries) = 0;
};

enum class DiskTrust {
  kNone,       // Empty, or without its acceptor's record. It counts as no reply in recovery.
  kFormatted,  // Explicitly formatted for a new run, and its acceptor was never saved.
  kMaybeOld,   // Valid, but it may be an old copy.
  kCurrent,    // Proven by the counter to be as the last recovered process left it.
};

// Gives `count` manifests that a Journal holds, and an empty text for each that is damaged. For the
// thread that writes to that Journal.
using ManifestSource =
    std::function<std::vector<std::string>(std::uint64_t first_index, std::uint64_t count)>;

// What a Journal held at the start, fsynced again.
struct JournalContents {
  DiskTrust trust = DiskTrust::kNone;
  std::vector<std::string> manifests;  // From the snapshot on, up to any that is lost.
  std::string acceptor;                // Empty if there is none.
  ManifestSource read_back;            // Covers later manifests too. May be empty.
  // With damage, the ledger has been longer than that, and may have good entries further on.
  std::uint64_t fsynced_entries = 0;
  LedgerEntries salvaged;
  std::vector<std::string> damage;  // A sentence for each file that failed its checks.
  std::optional<Version> shown;     // The last that was noted, if the disk is current.
  bool old_copy = false;            // A machine's memory has a longer ledger for this disk.
  LedgerSnapshot snapshot;
  std::set<std::uint64_t> chapters;  // On the shelf. Those before the snapshot are unchecked.
  std::uint64_t chapter_entries = kChapterEntries;
  std::set<std::uint64_t> lost_chapters;  // Gone from the shelf, unlike those that were skipped.
};

enum class PayloadKind : std::uint8_t {
  kStep = 1,        // Makes `version` from the one before. For version 0, the raw weights.
  kCheckpoint = 2,  // Each shard holds that range's raw weights, then its raw momentum.
};

struct PayloadId {
  Digest name;  // Unique.
  PayloadKind kind = PayloadKind::kStep;
  std::uint64_t version = 0;
  std::uint32_t shards = 0;
};

struct SealedPayload {
  Digest digest;  // DigestOfParts of each shard's DigestOf.
  std::uint64_t bytes = 0;
};

struct StoredPayload {
  PayloadId id;
  std::vector<bool> present;  // For each shard.
  std::optional<SealedPayload> sealed;
  // It was sealed, and has failed a check. Its present shards are still durable.
  bool damaged = false;
  // Reads failed, so a later Recheck may find more shards.
  bool unread = false;
};

struct Scrubbed {
  std::uint64_t bytes = 0;
  std::uint64_t next = 0;  // Where to go on. Zero at the end.
};

// Steps and checkpoints, which arrive shard by shard in any order. Safe to call from any thread.
class PayloadStore {
 public:
  virtual ~PayloadStore() = default;

  // What was found at the start. Each listed shard passed its checksum, and each sealed payload
  // was fsynced again.
  virtual std::vector<StoredPayload> List() = 0;
  // Adds a shard, not yet durably. Does nothing if it is there already. kNotFound says that the
  // payloads' folder was deleted, and has been made again.
  virtual Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) = 0;
  // Makes a payload that has all its shards durable. After a failure, Recheck it.
  virtual Result<SealedPayload> Seal(const Digest& name) = 0;
  // Works before Seal too. Fails with kNotFound, or with kCorrupt if the checksum is wrong.
  // kUnavailable says nothing about the payload.
  virtual Result<Bytes> Get(const Digest& name, std::uint32_t shard) = 0;
  virtual void Remove(const Digest& name) = 0;

  // Checks some of a sealed payload on the disk itself, first from zero. Fails as Get does.
  virtual Result<Scrubbed> Scrub(const Digest& name, std::uint64_t from) = 0;
  // Forgets what is not durable, and reads the rest again. Empty if there is no such payload. Put
  // and Seal then repair it, and its good shards stay durable meanwhile.
  virtual std::optional<StoredPayload> Recheck(const Digest& name) = 0;
  // Removes a payload that seems to be wrong, but keeps its bytes for the operator until
  // ClearAside.
  virtual void SetAside(const Digest& name) = 0;
  virtual void ClearAside() = 0;
};

}  // namespace headwater
