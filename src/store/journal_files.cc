#include "store/journal_files.h"

#include <fmt/format.h>

#include <fstream>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kHeadTag = TagFromTop(4);
constexpr std::uint64_t kAcceptorTag = TagFromTop(5);
constexpr std::uint64_t kSpacerTag = TagFromTop(7);
constexpr std::size_t kSectorBytes = 4096;

// Returns whether it has the head and the acceptor's record.
Result<bool> ScanAcceptor(FileSystem& files, const Path& folder, JournalScan& scan) {
  auto reader = RecordReader::Open(files, folder / kAcceptorFile, kAcceptorKind);
  HW_TRY(reader);
  const Records records = reader->Rest();
  scan.owner = DiskOwner::From(records);
  const auto head = ValueOf<DiskHead>(records, kHeadTag);
  if (!scan.owner || !head || !records.contains(kAcceptorTag)) {
    if (reader->exists()) scan.damage.push_back(fmt::format("{} is unreadable", kAcceptorFile));
    scan.unread = reader->unread();
    return false;
  }
  scan.head = *head;
  scan.acceptor = TextOf(records.at(kAcceptorTag));
  if (reader->version() != 1 &&
      !reader->StartsWith(AcceptorFile(*scan.owner, scan.head, scan.acceptor, reader->version()))) {
    scan.damage.push_back(fmt::format("one of the two copies in {} is damaged", kAcceptorFile));
  }
  return true;
}

void NameLedgerDamage(JournalScan& scan) {
  const LedgerScan& ledger = scan.ledger;
  if (!ledger.unread.ok()) scan.damage.push_back(ledger.unread.error().message);
  if (ledger.damaged_start || (!ledger.exists && scan.head.standing != DiskStanding::kUntrusted)) {
    scan.damage.push_back(fmt::format("{} is missing, or its start is damaged", kLedgerFile));
  }
  if (ledger.lost_snapshot)
    scan.damage.push_back(fmt::format("the snapshot in {} is damaged", kLedgerFile));
  const std::uint64_t entries =
      std::max(scan.head.entries, ledger.salvaged.empty() ? 0 : ledger.salvaged.rbegin()->first);
  const std::uint64_t good = ledger.size() + ledger.salvaged.size();
  if (good >= entries) return;
  scan.damage.push_back(fmt::format("{} has lost {} of its {} entries, from entry {} on",
                                    kLedgerFile, entries - good, entries, ledger.size() + 1));
}

// Keeps a runtime folder that outlives a reboot, against advice, from vouching for a disk.
const std::string& BootId() {
  static const std::string kBootId = [] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return kBootId;
}

}  // namespace

Result<std::optional<DiskOwner>> ReadOwner(FileSystem& files, const Path& folder) {
  JournalScan scan;
  HW_TRY(ScanAcceptor(files, folder, scan));
  HW_TRY(scan.unread);
  return scan.owner;
}

Result<JournalScan> ScanJournal(FileSystem& files, const Path& folder, ScanFrom from) {
  JournalScan scan;
  const Result<bool> has_head = ScanAcceptor(files, folder, scan);
  HW_TRY(has_head);
  auto ledger = ScanLedger(files, folder, from, *has_head ? scan.head.entries : UINT64_MAX);
  HW_TRY(ledger);
  scan.ledger = *std::move(ledger);
  if (!scan.owner) scan.owner = scan.ledger.owner;
  if (!*has_head && scan.unread.ok()) scan.unread = scan.ledger.unread;
  // The ledger file is made first, so an empty one alone is a start that was cut short.
  if (!*has_head && scan.damage.empty() && scan.ledger.has_entries) {
    scan.damage.push_back(fmt::format("{} is missing", kAcceptorFile));
  }
  // A write that never returned may have left gaps, which cost nothing that was fsynced.
  if (*has_head && scan.ledger.size() >= scan.head.entries) {
    scan.ledger.salvaged.clear();
  }
  NameLedgerDamage(scan);
  return scan;
}

// No other hub has a copy of a promise, so the file has two, on different sectors.
Bytes AcceptorFile(const DiskOwner& owner, const DiskHead& head, const std::string& acceptor,
                   std::uint32_t version) {
  Bytes copy;
  owner.AppendTo(kAcceptorKind, copy);
  AppendRecord(kAcceptorKind, kHeadTag, ViewOf(head), copy);
  AppendRecord(kAcceptorKind, kAcceptorTag, AsBytes(acceptor), copy);
  Bytes out = Preamble(kAcceptorKind, version);
  out.insert(out.end(), copy.begin(), copy.end());
  const std::size_t to_next_sector = kSectorBytes - out.size() % kSectorBytes;
  AppendRecord(kAcceptorKind, kSpacerTag, Bytes(to_next_sector, std::byte{0}), out);
  out.insert(out.end(), copy.begin(), copy.end());
  return out;
}

std::optional<Counter> ReadCounter(FileSystem& files, const Path& path) {
  auto reader = RecordReader::Open(files, path, kCounterKind);
  if (!reader.ok()) return std::nullopt;
  const std::optional<Record> record = reader->Next();
  if (!record || TextOf(record->body) != BootId()) return std::nullopt;
  return Counter{record->header.tag, reader->Next().value_or(Record()).body};
}

Status WriteCounter(FileSystem& files, const Path& path, std::uint64_t value, ByteView detail) {
  Bytes out = Preamble(kCounterKind);
  AppendRecord(kCounterKind, value, AsBytes(BootId()), out);
  if (!detail.empty()) AppendRecord(kCounterKind, 0, detail, out);
  return ReplaceFile(files, path, out).ok() ? Status() : files.Remove(path);
}

}  // namespace headwater
