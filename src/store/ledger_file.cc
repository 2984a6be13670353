#include "store/ledger_file.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kBlockEntries = 256;
constexpr std::size_t kReadAheadBytes = std::size_t{256} << 10;

constexpr std::uint64_t kLabelTag = TagFromTop(20);
constexpr std::uint64_t kSnapshotTag = TagFromTop(21);
constexpr std::uint64_t kSkippedTag = TagFromTop(22);

struct SnapshotLabel {
  std::uint64_t index = 0;
  std::uint64_t form = kSnapshotForm;
};

// An entry's tag is its index. The other tags count down from the top.
bool IsEntry(std::uint64_t tag) { return tag != 0 && tag < (std::uint64_t{1} << 40U); }

std::uint64_t BlockOf(std::uint64_t index) { return (index - 1) / kBlockEntries; }

std::uint64_t ChapterOf(std::uint64_t index) { return (index - 1) / kChapterEntries; }

std::vector<std::string> ReadEntries(RecordReader& reader, std::uint64_t offset,
                                     std::uint64_t first_index, std::uint64_t count) {
  std::vector<std::string> manifests(count);
  if (!reader.exists() || !reader.Seek(offset).ok()) return manifests;
  while (const std::optional<Record> record = reader.Next()) {
    const std::uint64_t index = record->header.tag;
    if (!IsEntry(index) || index < first_index) continue;
    if (index < first_index + count) manifests[index - first_index] = TextOf(record->body);
    if (index + 1 >= first_index + count) break;
  }
  return manifests;
}

void FillGaps(std::span<std::string> entries, std::span<std::string> others) {
  for (std::size_t at = 0; at < std::min(entries.size(), others.size()); ++at) {
    if (entries[at].empty()) entries[at] = std::move(others[at]);
  }
}

// Adds the chapters between the scan's snapshot and `last` to its salvaged entries.
Status ScanChapters(const ChapterFiles& files, std::uint64_t last, LedgerScan& scan) {
  const auto listed = files.List();
  HW_TRY(listed);
  scan.has_entries |= !listed->empty();
  for (const std::uint64_t chapter : *listed) {
    if (chapter >= last / kChapterEntries) break;
    bool whole = true;
    if (std::uint64_t index = chapter * kChapterEntries; index >= scan.snapshot.index) {
      const auto entries = files.Read(chapter);
      HW_TRY(entries);
      for (const std::string& entry : *entries) {
        ++index;
        whole &= !entry.empty() && scan.salvaged.try_emplace(index, entry).first->second == entry;
      }
    }
    if (whole) scan.chapters.insert(chapter);
  }
  return {};
}

std::set<std::uint64_t> SkippedIn(const Records& start) {
  if (!start.contains(kSkippedTag)) return {};
  const Bytes& bytes = start.at(kSkippedTag);
  std::vector<std::uint64_t> chapters(bytes.size() / sizeof(std::uint64_t));
  if (!chapters.empty())
    std::memcpy(chapters.data(), bytes.data(), std::span(chapters).size_bytes());
  return {chapters.begin(), chapters.end()};
}

}  // namespace

Result<LedgerScan> ScanLedger(FileSystem& files, const Path& folder, ScanFrom from,
                              std::uint64_t fsynced) {
  auto reader = RecordReader::Open(files, folder / kLedgerFile, kLedgerKind);
  HW_TRY(reader);
  reader->ReadAhead(kReadAheadBytes);
  LedgerScan scan{.exists = reader->exists(), .earlier_format = reader->version() < kFormatVersion};
  Records start;
  std::uint64_t last = 0;
  while (std::optional<Record> record = reader->Next()) {
    const std::uint64_t tag = record->header.tag;
    if (reader->TakeDamage()) (IsEntry(tag) ? scan.damaged_entries : scan.damaged_start) = true;
    scan.end = reader->offset();
    if (!IsEntry(tag)) {
      start.try_emplace(tag, std::move(record->body));
      continue;
    }
    if (scan.offsets.size() <= BlockOf(tag)) scan.offsets.resize(BlockOf(tag) + 1, record->offset);
    scan.damaged_entries |= std::exchange(last, tag) >= tag;
    scan.salvaged.try_emplace(scan.salvaged.end(), tag, TextOf(record->body));
  }
  const std::optional<SnapshotLabel> label = ValueOf<SnapshotLabel>(start, kLabelTag);
  scan.lost_snapshot = label.has_value() != start.contains(kSnapshotTag);
  scan.has_entries = last > 0 || label;
  if (from == ScanFrom::kSnapshot && label && !scan.lost_snapshot && label->form == kSnapshotForm)
    scan.snapshot = {label->index, TextOf(start.at(kSnapshotTag))};
  HW_TRY(ScanChapters({files, folder}, std::max(fsynced, label ? label->index : 0), scan));
  scan.salvaged.erase(scan.salvaged.begin(), scan.salvaged.upper_bound(scan.size()));
  while (auto entry = scan.salvaged.extract(scan.size() + 1))
    scan.manifests.push_back(std::move(entry.mapped()));
  scan.damaged_entries |= !scan.salvaged.empty() || scan.lost_snapshot;
  scan.needs_old_snapshot =
      label && !scan.lost_snapshot && label->form != kSnapshotForm && scan.size() < label->index;
  scan.unread = reader->unread();
  scan.owner = DiskOwner::From(start);
  scan.damaged_start |= scan.exists && !scan.owner;
  scan.skipped = SkippedIn(start);
  for (std::uint64_t chapter = 0; chapter < scan.snapshot.index / kChapterEntries; ++chapter) {
    if (scan.chapters.contains(chapter) || scan.skipped.contains(chapter)) continue;
    // The damage may have hit the list.
    (scan.damaged_start || !scan.unread.ok() ? scan.skipped : scan.lost).insert(chapter);
  }
  return scan;
}

LedgerFile::LedgerFile(FileSystem& files, const Path& folder, DiskOwner owner)
    : files_(files),
      path_(folder / kLedgerFile),
      owner_(std::move(owner)),
      chapters_(files, folder) {}

Status LedgerFile::Open(const LedgerScan& scan, std::uint64_t fsynced) {
  auto reader = RecordReader::Open(files_, path_, kLedgerKind);
  HW_TRY(reader);
  reader_ = *std::move(reader);
  reader_.ReadAhead(kReadAheadBytes);
  offsets_ = scan.offsets;
  snapshot_ = scan.snapshot;
  if (snapshot_.index > 0) skipped_ = scan.skipped;
  if (!scan.chapters.empty()) HW_TRY(chapters_.Sync());
  whole_ = {scan.chapters.lower_bound(snapshot_.index / kChapterEntries), scan.chapters.end()};
  size_ = scan.size();
  last_index_ = scan.salvaged.empty() ? size_ : scan.salvaged.rbegin()->first;
  end_ = scan.end;
  fsynced_ = fsynced;
  unread_ = !scan.unread.ok();
  appendable_ = scan.owner == owner_ && reader_.version() == kFormatVersion && !unread_ &&
                !scan.damaged_start && !scan.damaged_entries;
  return {};
}

void LedgerFile::Note(std::uint64_t index, std::uint64_t offset) {
  if (offsets_.size() <= BlockOf(index)) offsets_.resize(BlockOf(index) + 1, offset);
  if (index == size_ + 1) ++size_;
  last_index_ = index;
}

Bytes LedgerFile::Start() const {
  Bytes bytes = FileStart(kLedgerKind, owner_);
  if (snapshot_.index == 0) return bytes;
  AppendRecord(kLedgerKind, kLabelTag, ViewOf(SnapshotLabel{snapshot_.index}), bytes);
  if (const std::vector skipped(skipped_.begin(), skipped_.end()); !skipped.empty())
    AppendRecord(kLedgerKind, kSkippedTag, std::as_bytes(std::span(skipped)), bytes);
  AppendRecord(kLedgerKind, kSnapshotTag, AsBytes(snapshot_.bytes), bytes);
  return bytes;
}

bool LedgerFile::IsShelved(std::uint64_t index) const {
  return index <= snapshot_.index && whole_.contains(ChapterOf(index));
}

bool LedgerFile::Covers(const LedgerEntries& entries, std::uint64_t last) const {
  for (std::uint64_t index = snapshot_.index + 1; index <= last; ++index) {
    if (!entries.contains(index) && !whole_.contains(ChapterOf(index))) return false;
  }
  return true;
}

Status LedgerFile::Rewrite(const LedgerEntries& more) {
  LedgerEntries entries = more;
  entries.insert(waiting_.begin(), waiting_.end());
  if (reader_.exists()) HW_TRY(reader_.Seek(0));
  while (const std::optional<Record> record = reader_.Next()) {
    const std::uint64_t tag = record->header.tag;
    if (IsEntry(tag) && !IsShelved(tag)) entries.try_emplace(tag, TextOf(record->body));
  }
  const std::uint64_t had = std::max(fsynced_, size_);
  if (!reader_.unread().ok() && !Covers(entries, had)) {
    if (more.empty() || more.rbegin()->first > had) return reader_.unread();
    waiting_.insert(more.begin(), more.end());
    return {};
  }
  LedgerFile next(files_, path_.parent_path(), owner_);
  Bytes bytes = Start();
  for (const auto& [index, manifest] : entries) {
    next.Note(index, bytes.size());
    AppendRecord(kLedgerKind, index, AsBytes(manifest), bytes);
  }
  // If this fails after the rename, the old offsets no longer fit the file.
  appendable_ = false;
  HW_TRY(ReplaceFile(files_, path_, bytes));
  auto reader = RecordReader::Open(files_, path_, kLedgerKind);
  HW_TRY(reader);
  reader_ = *std::move(reader);
  reader_.ReadAhead(kReadAheadBytes);
  offsets_ = std::move(next.offsets_);
  last_index_ = std::max(next.last_index_, size_);
  end_ = bytes.size();
  appendable_ = true;
  unread_ = false;
  waiting_.clear();
  return {};
}

Status LedgerFile::Append(std::span<const std::string> manifests) {
  const auto file = files_.Open(path_, OpenMode::kWrite);
  const bool gone = !file.ok() && file.error().code == ErrorCode::kNotFound;
  if (gone || !appendable_ || last_index_ > size_) {
    LedgerEntries more;
    for (const std::string& manifest : manifests) more[size_ + more.size() + 1] = manifest;
    HW_TRY(Rewrite(more));
    size_ += manifests.size();
    return {};
  }
  HW_TRY(file);
  Bytes bytes;
  for (std::size_t at = 0; at < manifests.size(); ++at) {
    AppendRecord(kLedgerKind, size_ + at + 1, AsBytes(manifests[at]), bytes);
  }
  // Truncating drops a torn tail, and any pages that a failed fsync left looking clean.
  HW_TRY((*file)->Truncate(end_));
  HW_TRY((*file)->Write(end_, bytes));
  HW_TRY((*file)->Sync());
  for (const std::string& manifest : manifests) {
    Note(size_ + 1, end_);
    end_ += sizeof(RecordHeader) + manifest.size();
  }
  return {};
}

Status LedgerFile::SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) {
  HW_TRY(chapters_.Write(chapter, entries));
  whole_.insert(chapter);
  return {};
}

Status LedgerFile::SaveSnapshot(const LedgerSnapshot& snapshot) {
  const auto shelved = chapters_.List();
  HW_TRY(shelved);
  std::set<std::uint64_t> skipped = skipped_;
  for (std::uint64_t chapter = snapshot_.index / kChapterEntries;
       chapter < snapshot.index / kChapterEntries; ++chapter)
    skipped.insert(chapter);
  std::erase_if(skipped, [&](std::uint64_t chapter) { return shelved->contains(chapter); });
  skipped_.swap(skipped);
  LedgerSnapshot before = std::exchange(snapshot_, snapshot);
  if (Status written = Rewrite({}); !written.ok()) {
    skipped_.swap(skipped);
    snapshot_ = std::move(before);
    return written;
  }
  size_ = std::max(size_, snapshot.index);
  whole_.erase(whole_.begin(), whole_.lower_bound(snapshot.index / kChapterEntries));
  return {};
}

Status LedgerFile::Mend(const LedgerEntries& entries) {
  std::set<std::uint64_t> chapters;
  for (const auto& [index, entry] : entries) {
    if (index <= snapshot_.index) chapters.insert(ChapterOf(index));
  }
  for (const std::uint64_t chapter : chapters) whole_.erase(chapter);
  HW_TRY(Rewrite(entries));
  for (const std::uint64_t chapter : chapters) {
    const std::vector<std::string> all = Read(chapter * kChapterEntries + 1, kChapterEntries);
    if (std::ranges::count(all, "") == 0) HW_TRY(SaveChapter(chapter, all));
  }
  return {};
}

std::vector<std::string> LedgerFile::Read(std::uint64_t first_index, std::uint64_t count) {
  std::vector<std::string> manifests =
      BlockOf(first_index) < offsets_.size()
          ? ReadEntries(reader_, offsets_[BlockOf(first_index)], first_index, count)
          : std::vector<std::string>(count);
  for (auto copy = waiting_.lower_bound(first_index);
       copy != waiting_.end() && copy->first < first_index + count; ++copy) {
    manifests[copy->first - first_index] = copy->second;
  }
  for (std::uint64_t at = 0; at < count; ++at) {
    if (!manifests[at].empty()) continue;
    auto shelved = chapters_.Read(ChapterOf(first_index + at));
    const std::uint64_t place = (first_index + at - 1) % kChapterEntries;
    if (shelved.ok())
      FillGaps(std::span(manifests).subspan(at), std::span(*shelved).subspan(place));
    at += kChapterEntries - 1 - place;
  }
  return manifests;
}

std::vector<std::string> LedgerFile::Regain(RecordReader& reader) const {
  std::vector<std::string> manifests = ReadEntries(reader, 0, size_ + 1, fsynced_ - size_);
  manifests.erase(std::ranges::find(manifests, ""), manifests.end());
  return manifests;
}

// It opens the file by its name, and so also notices one that was deleted or replaced.
JournalDamage LedgerFile::Scrub() {
  auto reader = RecordReader::Open(files_, path_, kLedgerKind, RecordReader::Cache::kBypass);
  if (!reader.ok()) return {};
  const std::uint64_t first_index = scrub_chapter_ * kChapterEntries + 1;
  const std::uint64_t count = std::min(kChapterEntries, size_ + 1 - first_index);
  JournalDamage damage;
  if (scrub_chapter_ == 0 && appendable_ && !reader->StartsWith(Start()) && Rewrite({}).ok()) {
    damage.repaired = "the start of " + std::string(kLedgerFile);
    return damage;
  }
  reader->ReadAhead(kReadAheadBytes);
  if (unread_ && size_ < fsynced_) damage.regained = Regain(*reader);
  const std::uint64_t block = BlockOf(first_index);
  const std::uint64_t offset = block < offsets_.size() ? offsets_[block] : end_;
  std::vector<std::string> manifests = ReadEntries(*reader, offset, first_index, count);
  if (count == kChapterEntries) {
    auto shelved = chapters_.Read(scrub_chapter_, RecordReader::Cache::kBypass);
    if (!shelved.ok() && shelved.error().code == ErrorCode::kUnavailable) return damage;
    if (shelved.ok() && first_index < snapshot_.index && std::ranges::count(*shelved, "") == 0)
      whole_.insert(scrub_chapter_);
    if (shelved.ok()) FillGaps(manifests, *shelved);
  }
  for (std::uint64_t at = 0; at < count; ++at) {
    if (manifests[at].empty()) damage.entries.push_back(first_index + at);
  }
  scrub_chapter_ = first_index + count > size_ ? 0 : scrub_chapter_ + 1;
  return damage;
}

}  // namespace headwater
