#include "store/ledger_file.h"

#include <algorithm>
#include <utility>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kBlockEntries = 256;
constexpr std::size_t kReadAheadBytes = std::size_t{256} << 10;

// An entry's tag is its index. The other tags count down from the top.
bool IsEntry(std::uint64_t tag) { return tag != 0 && tag < (std::uint64_t{1} << 40U); }

std::uint64_t BlockOf(std::uint64_t index) { return (index - 1) / kBlockEntries; }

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

}  // namespace

Result<LedgerScan> ScanLedger(FileSystem& files, const Path& folder) {
  auto reader = RecordReader::Open(files, folder / kLedgerFile, kLedgerKind);
  HW_TRY(reader);
  reader->ReadAhead(kReadAheadBytes);
  LedgerScan scan{.exists = reader->exists()};
  Records start;
  while (std::optional<Record> record = reader->Next()) {
    const std::uint64_t tag = record->header.tag;
    if (reader->TakeDamage()) (IsEntry(tag) ? scan.damaged_entries : scan.damaged_start) = true;
    scan.end = reader->offset();
    if (!IsEntry(tag)) {
      start.try_emplace(tag, std::move(record->body));
      continue;
    }
    if (scan.offsets.size() <= BlockOf(tag)) scan.offsets.resize(BlockOf(tag) + 1, record->offset);
    if (tag == scan.manifests.size() + 1) {
      scan.manifests.push_back(TextOf(record->body));
    } else {
      scan.damaged_entries = true;
      scan.salvaged.try_emplace(tag, TextOf(record->body));
    }
  }
  std::erase_if(scan.salvaged,
                [&](const auto& entry) { return entry.first <= scan.manifests.size(); });
  scan.unread = reader->unread();
  scan.owner = DiskOwner::From(start);
  scan.damaged_start |= scan.exists && !scan.owner;
  return scan;
}

LedgerFile::LedgerFile(FileSystem& files, const Path& folder, DiskOwner owner)
    : files_(files), path_(folder / kLedgerFile), owner_(std::move(owner)) {}

Status LedgerFile::Open(const LedgerScan& scan, std::uint64_t fsynced) {
  auto reader = RecordReader::Open(files_, path_, kLedgerKind);
  HW_TRY(reader);
  reader_ = *std::move(reader);
  reader_.ReadAhead(kReadAheadBytes);
  offsets_ = scan.offsets;
  size_ = scan.manifests.size();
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

Status LedgerFile::Rewrite(const LedgerEntries& more) {
  LedgerEntries entries = more;
  entries.insert(waiting_.begin(), waiting_.end());
  if (reader_.exists()) HW_TRY(reader_.Seek(0));
  while (const std::optional<Record> record = reader_.Next()) {
    if (IsEntry(record->header.tag)) entries.try_emplace(record->header.tag, TextOf(record->body));
  }
  const std::uint64_t had = std::max(fsynced_, size_);
  if (!reader_.unread().ok() &&
      std::cmp_less(std::distance(entries.begin(), entries.upper_bound(had)), had)) {
    if (more.empty() || more.rbegin()->first > had) return reader_.unread();
    waiting_.insert(more.begin(), more.end());
    return {};
  }
  LedgerFile next(files_, path_.parent_path(), owner_);
  Bytes bytes = FileStart(kLedgerKind, owner_);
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

std::vector<std::string> LedgerFile::Read(std::uint64_t first_index, std::uint64_t count) {
  std::vector<std::string> manifests =
      BlockOf(first_index) < offsets_.size()
          ? ReadEntries(reader_, offsets_[BlockOf(first_index)], first_index, count)
          : std::vector<std::string>(count);
  for (auto copy = waiting_.lower_bound(first_index);
       copy != waiting_.end() && copy->first < first_index + count; ++copy) {
    manifests[copy->first - first_index] = copy->second;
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
  const std::uint64_t first_index = scrub_block_ * kBlockEntries + 1;
  const std::uint64_t count = std::min(kBlockEntries, size_ + 1 - first_index);
  JournalDamage damage;
  if (scrub_block_ == 0) {
    const Bytes start = FileStart(kLedgerKind, owner_);
    if (appendable_ && !reader->StartsWith(start) && Rewrite({}).ok()) {
      damage.repaired = "the start of " + std::string(kLedgerFile);
      return damage;
    }
  }
  reader->ReadAhead(kReadAheadBytes);
  if (unread_ && size_ < fsynced_) damage.regained = Regain(*reader);
  const std::uint64_t offset = scrub_block_ < offsets_.size() ? offsets_[scrub_block_] : end_;
  const std::vector<std::string> manifests = ReadEntries(*reader, offset, first_index, count);
  for (std::uint64_t at = 0; at < count; ++at) {
    if (manifests[at].empty()) damage.entries.push_back(first_index + at);
  }
  scrub_block_ = first_index + count > size_ ? 0 : scrub_block_ + 1;
  return damage;
}

}  // namespace headwater
