#include "store/records.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

struct StoredPreamble {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t check = 0;  // Tells a damaged version from a later one.
};

std::uint64_t CheckOf(const FileKind& kind, const RecordHeader& header) {
  return DigestOf(ViewOf(header).first(offsetof(RecordHeader, check))).low ^
         DigestOf(AsBytes(kind.magic)).low ^ DigestOf(AsBytes(kind.name)).low;
}

template <typename T>
bool ReadValue(File& file, std::uint64_t offset, T& value) {
  return file.Read(offset, std::as_writable_bytes(std::span(&value, 1))).ok();
}

}  // namespace

RecordHeader RecordHeader::For(const FileKind& kind, std::uint64_t tag, ByteView body) {
  RecordHeader header{.tag = tag, .bytes = body.size(), .digest = DigestOf(body)};
  header.check = CheckOf(kind, header);
  return header;
}

Bytes Preamble(const FileKind& kind, std::uint32_t version) {
  StoredPreamble preamble{.version = version};
  kind.magic.copy(preamble.magic.data(), preamble.magic.size());
  preamble.check = static_cast<std::uint32_t>(
      DigestOf(ViewOf(preamble).first(offsetof(StoredPreamble, check))).low);
  return CopyBytes(ViewOf(preamble));
}

void AppendRecord(const FileKind& kind, std::uint64_t tag, ByteView body, Bytes& out) {
  const RecordHeader header = RecordHeader::For(kind, tag, body);
  for (const ByteView part : {ViewOf(header), body})
    out.insert(out.end(), part.begin(), part.end());
}

Result<RecordReader> RecordReader::Open(FileSystem& files, const Path& path, const FileKind& kind) {
  RecordReader reader;
  reader.kind_ = kind;
  auto file = files.Open(path, OpenMode::kRead);
  if (!file.ok() && file.error().code == ErrorCode::kNotFound) return reader;
  HW_TRY(file);
  reader.file_ = *std::move(file);
  const auto size = reader.file_->Size();
  HW_TRY(size);

  StoredPreamble preamble;
  if (!ReadValue(*reader.file_, 0, preamble) ||
      !std::ranges::equal(ViewOf(preamble), Preamble(kind, preamble.version))) {
    return reader;
  }
  if (preamble.version != kFormatVersion) {
    return Error{ErrorCode::kRefused,
                 fmt::format("{} has format version {}, and this program reads {}; run the "
                             "release of Headwater that wrote it",
                             path.string(), preamble.version, kFormatVersion)};
  }
  reader.size_ = *size;
  reader.offset_ = sizeof(preamble);
  return reader;
}

std::optional<Record> RecordReader::Next() {
  Record record{.body_offset = offset_ + sizeof(RecordHeader)};
  if (record.body_offset > size_ || !ReadValue(*file_, offset_, record.header) ||
      record.header.check != CheckOf(kind_, record.header) ||
      record.header.bytes > size_ - record.body_offset) {
    return std::nullopt;
  }
  offset_ = record.body_offset + record.header.bytes;
  Bytes body(record.header.bytes);
  if (file_->Read(record.body_offset, body).ok() && DigestOf(body) == record.header.digest) {
    record.body = std::move(body);
  }
  return record;
}

std::optional<Bytes> RecordReader::Expect(std::uint64_t tag) {
  std::optional<Record> record = Next();
  if (!record || record->header.tag != tag) return std::nullopt;
  return std::move(record->body);
}

}  // namespace headwater
