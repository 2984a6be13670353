// The part of Ledger that makes and takes snapshots, and files chapters.
#include <algorithm>

#include "base/check.h"
#include "base/digest.h"
#include "base/pack.h"
#include "base/try.h"
#include "ledger/ledger.h"

namespace headwater {

inline HW_FIELDS(Digest, a, b);
inline HW_FIELDS(DeltaId, a, b, c);
inline HW_FIELDS(Restore, a, b, c);
inline HW_FIELDS(Progress, a, b, c, d, e, f);
inline HW_FIELDS(Outage, a, b, c);
inline HW_FIELDS(Throughput, a, b, c);
inline HW_FIELDS(Precedent, a, b, c);
inline HW_FIELDS(Vitals, a, b, c, d, e, f);
inline HW_FIELDS(Account, a, b, c, d);
inline HW_FIELDS(TallyReader::Row, a, b, c, d, e, f, g, h);
inline HW_FIELDS(RegionStanding, a, b, c, d);
inline HW_FIELDS(LedgerTip, a, b, c, d, e, f, g, h, i, j);

void Ledger::MakeSnapshot() {
  std::erase_if(landmarks_,
                [this](const auto& each) { return !IsLandmark(each.second.version.value()); });
  const std::vector packed(recent_.cend() - static_cast<std::ptrdiff_t>(packed_entries()),
                           recent_.cend());
  snapshot_ = {size(), Pack(kSnapshotForm, state_, packed, landmarks_)};
}

Status Ledger::TakeSnapshot(const std::string& snapshot) {
  std::uint32_t form = 0;
  if (!snapshot.starts_with(Pack(kSnapshotForm, chapter_entries())) ||
      !Unpack(snapshot, form, state_, recent_, landmarks_)) {
    return Error{ErrorCode::kInvalid, "the ledger's snapshot is another release's"};
  }
  TakeModel();
  snapshot_ = {size(), snapshot};
  filed_snapshot_ = size();
  filed_chapters_ = size() / chapter_entries();
  return {};
}

Status Ledger::Resume(const JournalContents& contents) {
  HW_CHECK(size() == 0);
  state_.chapter_entries = contents.chapter_entries;
  if (contents.snapshot.index > 0) HW_TRY(TakeSnapshot(contents.snapshot.bytes));
  for (std::uint64_t chapter = 0; chapter < filed_chapters_; ++chapter) {
    if (!contents.chapters.contains(chapter)) lacked_.insert(chapter);
  }
  HW_TRY(Load(contents.manifests, contents.read_back));
  while (filed_chapters_ < size() / chapter_entries() &&
         contents.chapters.contains(filed_chapters_))
    ++filed_chapters_;
  return {};
}

Status Ledger::File(LedgerShelf& shelf) {
  if (filed_snapshot_ == snapshot_.index) return {};
  for (; filed_chapters_ < snapshot_.index / chapter_entries(); ++filed_chapters_)
    HW_TRY(Fill(filed_chapters_, ReadChapter(filed_chapters_), shelf));
  HW_TRY(shelf.SaveSnapshot(snapshot_));
  filed_snapshot_ = snapshot_.index;
  return {};
}

Status Ledger::SkipTo(const std::string& snapshot, LedgerShelf& shelf) {
  Ledger next(chapter_entries());
  next.layout_ = layout_;
  HW_TRY(next.TakeSnapshot(snapshot));
  for (const Entry& entry : next.recent_) {
    const Status understood = CheckUnderstood(ManifestOf(entry.manifest));
    if (!understood.ok()) return Error{ErrorCode::kInvalid, understood.error().message};
  }
  if (next.size() <= size()) return Error{ErrorCode::kRefused, "the snapshot is no longer ahead"};
  HW_TRY(shelf.SaveSnapshot(next.snapshot_));
  next.source_ = source_;
  next.lacked_ = lacked_;
  for (std::uint64_t chapter = filed_chapters_; chapter < next.filed_chapters_; ++chapter)
    next.lacked_.insert(chapter);
  *this = std::move(next);
  return {};
}

Status Ledger::Fill(std::uint64_t chapter, std::span<const std::string> entries,
                    LedgerShelf& shelf) {
  if (!IsChapter(chapter, entries))
    return Error{ErrorCode::kInvalid, "a chapter of the ledger fails its digest"};
  HW_TRY(shelf.SaveChapter(chapter, entries));
  lacked_.erase(chapter);
  std::erase_if(unreadable_, [&](LedgerIndex index) { return ChapterOf(index) == chapter; });
  return {};
}

bool Ledger::IsChapter(std::uint64_t chapter, std::span<const std::string> entries) const {
  Digest digest;
  for (const std::string& entry : entries) digest = Chained(digest, DigestOf(AsBytes(entry)));
  return digest == state_.chapters.at(chapter).digest;
}

std::vector<std::string> Ledger::ReadChapter(std::uint64_t chapter) const {
  const std::uint64_t first = chapter * chapter_entries() + 1;
  std::vector<std::string> entries(chapter_entries());
  if (source_ && size() - first >= recent_.size()) {
    entries = source_(first, chapter_entries());
    // A file that has strayed from another history has good checksums.
    if (std::ranges::count(entries, "") == 0 && !IsChapter(chapter, entries))
      std::ranges::fill(entries, "");
  }
  for (std::uint64_t place = 0; place < entries.size(); ++place) {
    if (const Entry* entry = InMemory(first + place)) entries[place] = entry->manifest;
  }
  return entries;
}

}  // namespace headwater
