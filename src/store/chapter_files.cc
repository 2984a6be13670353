#include "store/chapter_files.h"

#include <fmt/format.h>

#include <charconv>

#include "base/try.h"
#include "store/storage.h"

namespace headwater {
namespace {

constexpr std::size_t kReadAheadBytes = std::size_t{256} << 10;

std::string NameOf(std::uint64_t chapter) { return fmt::format("{:06}.hw", chapter); }

}  // namespace

Result<std::set<std::uint64_t>> ChapterFiles::List() const {
  std::set<std::uint64_t> chapters;
  const auto names = files_.List(folder_);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return chapters;
  HW_TRY(names);
  for (const std::string& name : *names) {
    std::uint64_t chapter = 0;
    std::from_chars(name.data(), name.data() + name.size(), chapter);
    if (name == NameOf(chapter)) chapters.insert(chapter);
  }
  return chapters;
}

Result<std::vector<std::string>> ChapterFiles::Read(std::uint64_t chapter,
                                                    RecordReader::Cache cache) const {
  auto reader = RecordReader::Open(files_, folder_ / NameOf(chapter), kLedgerKind, cache);
  HW_TRY(reader);
  reader->ReadAhead(kReadAheadBytes);
  std::vector<std::string> entries(kChapterEntries);
  while (const std::optional<Record> record = reader->Next()) {
    const std::uint64_t place = record->header.tag - chapter * kChapterEntries - 1;
    if (place < kChapterEntries) entries[place] = TextOf(record->body);
  }
  return entries;
}

Status ChapterFiles::Write(std::uint64_t chapter, std::span<const std::string> entries) {
  Bytes bytes = Preamble(kLedgerKind);
  std::uint64_t index = chapter * kChapterEntries;
  for (const std::string& entry : entries)
    AppendRecord(kLedgerKind, ++index, AsBytes(entry), bytes);
  if (!made_folder_) {
    // Never its parents: they would be missing because the disk is no longer mounted.
    HW_TRY(files_.MakeFolder(folder_));
    HW_TRY(files_.SyncFolder(folder_.parent_path()));
  }
  Status written = ReplaceFile(files_, folder_ / NameOf(chapter), bytes);
  made_folder_ = written.ok();
  return written;
}

Status ChapterFiles::Sync() { return files_.SyncFolder(folder_); }

}  // namespace headwater
