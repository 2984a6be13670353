#include "hub/copies/ledger_copy.h"

#include "base/digest.h"
#include "base/try.h"
#include "store/disk_journal.h"

namespace headwater {
namespace {

Status MoveChapters(FileSystem& files, const Path& from, const Path& to) {
  const auto names = files.List(from);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return {};
  HW_TRY(names);
  HW_TRY(MakeFolders(files, to));
  for (const std::string& name : *names) HW_TRY(files.Rename(from / name, to / name));
  return files.SyncFolder(to);
}

}  // namespace

Result<std::unique_ptr<LedgerCopy>> LedgerCopy::Open(FileSystem& files, const Path& folder,
                                                     const DiskOwner& owner) {
  std::unique_ptr<LedgerCopy> copy(new LedgerCopy(files, folder, owner));
  Result<LedgerScan> scan = ScanLedger(files, folder, ScanFrom::kSnapshot);
  HW_TRY(scan);
  HW_TRY(scan->unread);
  const bool damaged = scan->damaged_entries;
  HW_TRY(copy->file_.Open(*scan, 0));
  JournalContents contents = ContentsOf({.ledger = *std::move(scan)}, DiskTrust::kNone);
  contents.read_back = std::bind_front(&LedgerFile::Read, &copy->file_);
  HW_TRY(copy->ledger_.Resume(contents));
  if (damaged || !copy->ledger_.lacked_chapters().empty())
    return Error{ErrorCode::kCorrupt, "its ledger is damaged"};
  // Its last entries may be pages that a failed fsync left in the cache.
  HW_TRY(copy->file_.Rewrite({}));
  return copy;
}

Status LedgerCopy::Append(std::span<const std::string> manifests) {
  if (manifests.empty()) return {};
  LedgerTip tip = ledger_.tip();
  for (const std::string& bytes : manifests) {
    Result<LedgerTip> next = tip.After(ManifestOf(bytes), DigestOf(AsBytes(bytes)));
    if (!next.ok()) return Error{ErrorCode::kCorrupt, next.error().message};
    tip = *std::move(next);
  }
  HW_TRY(file_.Append(manifests));
  HW_TRY(ledger_.Load(manifests, std::bind_front(&LedgerFile::Read, &file_)));
  return ledger_.File(file_);
}

bool LedgerCopy::MayBeginWith(const std::string& manifest) const {
  return size() == 0 || DigestOf(AsBytes(manifest)) == ledger_.origin();
}

// A crash between any two writes leaves what a head leaves that dies while it learns entries.
Status LedgerCopy::MoveInto(const Path& store) {
  Result<JournalScan> scan = ScanJournal(files_, store, ScanFrom::kSnapshot);
  HW_TRY(scan);
  HW_TRY(scan->unread);
  LedgerFile own(files_, store, owner_);
  HW_TRY(own.Open(scan->ledger, scan->head.entries));
  if (!scan->damage.empty() || own.size() >= size() ||
      (own.size() > 0 && file_.Read(own.size(), 1) != own.Read(own.size(), 1))) {
    return {};
  }
  const auto write_head = [&] {
    return ReplaceFile(files_, store / kAcceptorFile,
                       AcceptorFile(scan->owner.value_or(owner_), scan->head, scan->acceptor));
  };
  HW_TRY(write_head());
  HW_TRY(MoveChapters(files_, folder_ / kChapterFolder, store / kChapterFolder));
  HW_TRY(files_.Rename(folder_ / kLedgerFile, store / kLedgerFile));
  HW_TRY(files_.SyncFolder(store));
  scan->head.entries = size();
  return write_head();
}

}  // namespace headwater
