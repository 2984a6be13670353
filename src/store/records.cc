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

Result<RecordReader> RecordReader::Open(FileSystem& files, const Path& path, const FileKind& kind,
                                        Cache cache) {
  RecordReader reader;
  reader.kind_ = kind;
  auto file = files.Open(path, OpenMode::kRead);
  if (!file.ok() && file.error().code == ErrorCode::kNotFound) return reader;
  HW_TRY(file);
  reader.file_ = *std::move(file);
  if (cache == Cache::kBypass) reader.file_->Uncache();
  HW_TRY(reader.Seek(0));

  StoredPreamble preamble;
  reader.damaged_ = !reader.ReadFromFile(0, std::as_writable_bytes(std::span(&preamble, 1))) ||
                    !std::ranges::equal(ViewOf(preamble), Preamble(kind, preamble.version));
  if (!reader.damaged_) reader.version_ = preamble.version;
  if (reader.version_ <= kFormatVersion) return reader;
  return Error{ErrorCode::kRefused,
               fmt::format("{} has format version {}, and this program reads up to {}; run the "
                           "release of Headwater that wrote it",
                           path.string(), preamble.version, kFormatVersion)};
}

// The cheap tests come first, since a search makes one for each byte.
bool RecordReader::Fits(const RecordHeader& header, std::uint64_t offset) const {
  return header.bytes <= size_ - offset - sizeof(header) && header.digest != Digest() &&
         header.check == CheckOf(kind_, header);
}

std::uint64_t RecordReader::FindHeader() {
  constexpr std::uint64_t kSectorBytes = 4096;
  Bytes window;  // Ends at `end`. It keeps enough of the last sector for a header that spans two.
  for (std::uint64_t end = offset_ + 1; end < size_;) {
    const std::uint64_t count = std::min(size_ - end, kSectorBytes - end % kSectorBytes);
    window.erase(window.begin(), window.end() - std::min<std::ptrdiff_t>(std::ssize(window),
                                                                         sizeof(RecordHeader) - 1));
    window.resize(window.size() + count);
    if (!ReadFromFile(end, std::span(window).last(count))) window.clear();
    end += count;
    for (std::size_t at = 0; at + sizeof(RecordHeader) <= window.size(); ++at) {
      RecordHeader header;
      std::memcpy(&header, &window[at], sizeof(header));
      if (Fits(header, end - window.size() + at)) return end - window.size() + at;
    }
  }
  return size_;
}

// A header that has strayed here may claim good records as its body, so the search for the next
// one never trusts the length of a bad record.
std::optional<Record> RecordReader::Next(std::uint64_t most_bytes) {
  for (; offset_ < size_; offset_ = FindHeader()) {
    Record record{.offset = offset_};
    const std::uint64_t body_offset = offset_ + sizeof(RecordHeader);
    if (body_offset <= size_ &&
        Read(offset_, std::as_writable_bytes(std::span(&record.header, 1))) &&
        Fits(record.header, offset_)) {
      const bool skipped = record.header.bytes > most_bytes;
      if (!skipped) record.body.resize(record.header.bytes);
      if (skipped ||
          (Read(body_offset, record.body) && DigestOf(record.body) == record.header.digest)) {
        offset_ = body_offset + record.header.bytes;
        return record;
      }
    }
    damaged_ = true;
  }
  return std::nullopt;
}

Records RecordReader::Rest() {
  Records records;
  while (std::optional<Record> record = Next()) {
    records.try_emplace(record->header.tag, std::move(record->body));
  }
  return records;
}

bool RecordReader::StartsWith(ByteView bytes) {
  Bytes found(bytes.size());
  return exists() && file_->Read(0, found).ok() && std::ranges::equal(found, bytes);
}

Status RecordReader::Seek(std::uint64_t offset) {
  const auto size = file_->Size();
  HW_TRY(size);
  size_ = *size;
  offset_ = std::max<std::uint64_t>(offset, sizeof(StoredPreamble));
  ahead_.clear();
  unread_ = {};
  return {};
}

// A file that is too short is damaged, which is known without a read.
bool RecordReader::ReadFromFile(std::uint64_t offset, std::span<std::byte> out) {
  if (offset + out.size() > size_) return false;
  const Status read = file_->Read(offset, out);
  if (unread_.ok()) unread_ = read;
  return read.ok();
}

bool RecordReader::Read(std::uint64_t offset, std::span<std::byte> out) {
  if (offset < ahead_offset_ || offset + out.size() > ahead_offset_ + ahead_.size()) {
    if (out.size() >= ahead_bytes_) return ReadFromFile(offset, out);
    ahead_offset_ = offset;
    ahead_.resize(std::min<std::uint64_t>(ahead_bytes_, size_ - offset));
    if (!file_->Read(offset, ahead_).ok()) {
      // A bad sector further on must not cost the records before it.
      ahead_bytes_ = 0;
      ahead_.clear();
      return ReadFromFile(offset, out);
    }
  }
  std::copy_n(ahead_.data() + (offset - ahead_offset_), out.size(), out.data());
  return true;
}

}  // namespace headwater
