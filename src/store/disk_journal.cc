#include "store/disk_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kFirstPause = std::chrono::milliseconds(10);
constexpr Duration kLongestPause = std::chrono::seconds(1);

}  // namespace

// A counter one write behind still vouches: that write never returned, so no one was told of it,
// and it holds everything before it.
DiskTrust TrustOf(const DiskHead& head, std::optional<std::uint64_t> counter) {
  if (head.standing == DiskStanding::kFormatted) return DiskTrust::kFormatted;
  if (head.standing != DiskStanding::kInUse) return DiskTrust::kNone;
  const bool matches = counter != 0 && (counter == head.stamp || counter == head.previous_stamp);
  return matches ? DiskTrust::kCurrent : DiskTrust::kMaybeOld;
}

JournalContents ContentsOf(JournalScan scan, DiskTrust trust) {
  return {.trust = trust,
          .manifests = std::move(scan.ledger.manifests),
          .acceptor = trust == DiskTrust::kNone ? "" : std::move(scan.acceptor),
          .fsynced_entries = scan.head.entries,
          .salvaged = std::move(scan.ledger.salvaged),
          .damage = std::move(scan.damage),
          .snapshot = std::move(scan.ledger.snapshot),
          .chapters = std::move(scan.ledger.chapters),
          .lost_chapters = std::move(scan.ledger.lost)};
}

DiskJournal::DiskJournal(FileSystem& files, Path folder, DiskOwner owner, const Path& runtime_dir)
    : files_(files),
      folder_(std::move(folder)),
      owner_(std::move(owner)),
      counter_(runtime_dir / kCounterFile),
      shown_(runtime_dir / kShownFile),
      ledger_(files, folder_, owner_) {}

Status DiskJournal::Format() {
  head_ = {.standing = DiskStanding::kFormatted};
  HW_TRY(ledger_.Rewrite({}));
  return WriteHead();
}

Result<JournalContents> DiskJournal::Resume(JournalScan scan) {
  const std::optional<Counter> counter = ReadCounter(files_, counter_);
  const DiskTrust trust =
      TrustOf(scan.head, counter ? std::optional(counter->value) : std::nullopt);
  head_ = scan.head;
  if (trust != DiskTrust::kNone) acceptor_ = scan.acceptor;
  // A worker's journal only names its owner. It keeps its format, since its head may refuse an
  // upgrade, and the earlier release must then find all of the hub's disks as it left them.
  if (owner_.stripe != 0 && scan.ledger.earlier_format && scan.damage.empty() &&
      scan.ledger.owner == owner_) {
    return ContentsOf(std::move(scan), trust);
  }

  // A stamp that doesn't match goes, or a later swap of disks could make it match.
  const std::uint64_t had = counter ? ValueOf<std::uint64_t>(counter->detail).value_or(0) : 0;
  const bool old_copy = trust == DiskTrust::kMaybeOld && had > head_.entries;
  if (trust != DiskTrust::kCurrent) {
    HW_TRY(old_copy ? WriteCounter(files_, counter_, 0, ViewOf(had)) : files_.Remove(counter_));
    HW_TRY(files_.Remove(shown_));
  }
  counting_ = trust == DiskTrust::kCurrent || trust == DiskTrust::kFormatted;

  // Entries that the head doesn't count may be pages that a failed fsync left in the cache, so they
  // are written again. A ledger that has lost entries stays as it is until one is to be added.
  HW_TRY(ledger_.Open(scan.ledger, head_.entries));
  if (ledger_.size() > head_.entries ||
      (!ledger_.appendable() && ledger_.size() == head_.entries && scan.ledger.salvaged.empty())) {
    HW_TRY(ledger_.Rewrite({}));
  }
  // The head is always written again, since its rename may not be durable. It keeps its stamp if it
  // can, since the other machines that may have to vouch for it can't be told a new one yet.
  const bool grown = ledger_.size() > head_.entries;
  head_.entries = std::max(head_.entries, ledger_.size());
  if (trust != DiskTrust::kMaybeOld && (trust != DiskTrust::kCurrent || grown)) Restamp();
  HW_TRY(WriteHead());
  JournalContents contents = ContentsOf(std::move(scan), trust);
  contents.old_copy = old_copy;
  contents.read_back = std::bind_front(&LedgerFile::Read, &ledger_);
  if (const std::optional<Counter> shown = ReadCounter(files_, shown_)) {
    if (const auto digest = ValueOf<Digest>(shown->detail))
      contents.shown = {shown->value, *digest};
  }
  return contents;
}

void DiskJournal::AppendManifests(std::span<const std::string> manifests) {
  if (manifests.empty()) return;
  Persist([&] { return ledger_.Append(manifests); });
  head_.entries = std::max(head_.entries, ledger_.size());
  Commit(/*binds=*/false);
}

Status DiskJournal::SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) {
  return ledger_.SaveChapter(chapter, entries);
}

Status DiskJournal::SaveSnapshot(const LedgerSnapshot& snapshot) {
  HW_TRY(ledger_.SaveSnapshot(snapshot));
  if (snapshot.index <= head_.entries) return {};
  head_.entries = snapshot.index;
  Commit();
  return {};
}

void DiskJournal::SaveAcceptor(const std::string& record, bool recovered) {
  TakeAcceptor(record, recovered);
  Commit();
}

void DiskJournal::SaveVote(const std::string& record) {
  TakeAcceptor(record, /*recovered=*/true);
  Commit(/*binds=*/false);
}

void DiskJournal::TakeAcceptor(const std::string& record, bool recovered) {
  acceptor_ = record;
  counting_ = counting_ || recovered;
  if (recovered || head_.standing == DiskStanding::kFormatted) {
    head_.standing = DiskStanding::kInUse;
  }
}

void DiskJournal::NoteShown(const Version& version) {
  Persist([&] { return WriteCounter(files_, shown_, version.number, ViewOf(version.digest)); });
}

std::string DiskJournal::trouble() const {
  const std::scoped_lock lock(trouble_mutex_);
  return trouble_;
}

JournalDamage DiskJournal::Scrub() {
  const Path path = folder_ / kAcceptorFile;
  auto reader = RecordReader::Open(files_, path, kAcceptorKind, RecordReader::Cache::kBypass);
  if (!reader.ok() || reader->StartsWith(AcceptorFile(owner_, head_, acceptor_))) {
    return ledger_.Scrub();
  }
  Persist([this] { return WriteHead(); });
  return {.repaired = std::string(kAcceptorFile)};
}

void DiskJournal::Mend(const LedgerEntries& entries) {
  Persist([&] { return ledger_.Mend(entries); });
}

bool DiskJournal::HasStamp(std::uint64_t stamp) const {
  return TrustOf(head_, stamp) == DiskTrust::kCurrent;
}

void DiskJournal::SetWitness(Witness witness) {
  witness_ = std::move(witness);
  witness_(counting_ ? head_.stamp : 0, /*binds=*/true);
}

void DiskJournal::Commit(bool binds) {
  Restamp();
  Persist([this] { return WriteHead(); });
  witness_(counting_ ? head_.stamp : 0, binds);
}

void DiskJournal::Restamp() { head_.previous_stamp = std::exchange(head_.stamp, RandomNonce()); }

Status DiskJournal::WriteHead() {
  HW_TRY(ReplaceFile(files_, folder_ / kAcceptorFile, AcceptorFile(owner_, head_, acceptor_)));
  return counting_ ? WriteCounter(files_, counter_, head_.stamp, ViewOf(head_.entries)) : Status();
}

void DiskJournal::Persist(const std::function<Status()>& write) {
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    const Status status = write();
    {
      const std::scoped_lock lock(trouble_mutex_);
      trouble_ = status.ok() ? "" : status.error().message;
    }
    if (status.ok()) return;
    if (!retrying_) throw WriteAbandoned();
    if (pause < kLongestPause) {
      spdlog::error("{}; this hub waits until its disk takes writes", status.error().message);
    }
    files_.Pause(pause);
  }
}

}  // namespace headwater
