// The framing of every stored file: a preamble, then checksummed records. See
// docs/internals/formats.md.
#pragma once

#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>

#include "base/bytes.h"
#include "headwater/types.h"
#include "store/file_system.h"

namespace headwater {

inline constexpr std::uint32_t kFormatVersion = 6;  // Files of every earlier one are read too.

// It enters each record's check, so that a record which strays into another file is invalid there.
struct FileKind {
  std::string_view magic;  // Eight characters.
  std::string name;        // Tells apart files with the same magic.
};

inline const FileKind kLedgerKind{"HWLEDGER"};
inline const FileKind kAcceptorKind{"HWACCEPT"};
inline const FileKind kCounterKind{"HWCOUNTR"};
inline FileKind PayloadFileKind(const Path& path) { return {"HWPAYLOD", path.stem()}; }

// Entries and shards are tagged with their numbers, so other tags count down: -1, -2 and so on.
constexpr std::uint64_t TagFromTop(std::uint64_t place) { return std::uint64_t{0} - place; }

// Comes before each record's body.
struct RecordHeader {
  std::uint64_t tag = 0;  // What the body is. Each kind of file has its own tags.
  std::uint64_t bytes = 0;
  Digest digest;            // Of the body.
  std::uint64_t check = 0;  // Of the fields above, so that a wrong length is never followed.

  static RecordHeader For(const FileKind& kind, std::uint64_t tag, ByteView body);
};

template <typename T>
requires std::has_unique_object_representations_v<T> ByteView ViewOf(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
requires std::has_unique_object_representations_v<T> std::optional<T> ValueOf(ByteView bytes) {
  if (bytes.size() != sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

Bytes Preamble(const FileKind& kind, std::uint32_t version = kFormatVersion);
void AppendRecord(const FileKind& kind, std::uint64_t tag, ByteView body, Bytes& out);

struct Record {
  RecordHeader header;
  std::uint64_t offset = 0;  // Of the header.
  Bytes body;
};

// The first good body of each tag.
using Records = std::map<std::uint64_t, Bytes>;

template <typename T>
std::optional<T> ValueOf(const Records& records, std::uint64_t tag) {
  return records.contains(tag) ? ValueOf<T>(records.at(tag)) : std::nullopt;
}

// Reads a file's good records in order, and passes over any damage. A missing file has none.
class RecordReader {
 public:
  enum class Cache { kUse, kBypass };

  // Fails if the file can't be opened, or is of a later format.
  static Result<RecordReader> Open(FileSystem& files, const Path& path, const FileKind& kind,
                                   Cache cache = Cache::kUse);

  // Gives nothing at the end. A body of over `most_bytes` is left unread and unchecked.
  std::optional<Record> Next(std::uint64_t most_bytes = UINT64_MAX);
  Records Rest();
  // Whether it has passed over any bytes since this was last asked.
  bool TakeDamage() { return std::exchange(damaged_, false); }
  // The first read that failed since Open or Seek. What it passed over may then be sound, and only
  // a whole copy may take its place.
  [[nodiscard]] const Status& unread() const { return unread_; }
  [[nodiscard]] bool StartsWith(ByteView bytes);

  // Goes on from the record at `offset`, or from the first, and sees what was appended since.
  Status Seek(std::uint64_t offset);
  // Reads this much at once. For small records, which then cost no system call each.
  void ReadAhead(std::size_t bytes) { ahead_bytes_ = bytes; }

  [[nodiscard]] bool exists() const { return file_ != nullptr; }
  // Zero if the preamble is damaged.
  [[nodiscard]] std::uint32_t version() const { return version_; }
  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  bool ReadFromFile(std::uint64_t offset, std::span<std::byte> out);
  bool Read(std::uint64_t offset, std::span<std::byte> out);
  [[nodiscard]] bool Fits(const RecordHeader& header, std::uint64_t offset) const;
  // The offset of the first good header after `offset_`, or else the file's size.
  std::uint64_t FindHeader();

  FileKind kind_;
  std::unique_ptr<File> file_;
  std::uint32_t version_ = 0;
  std::uint64_t size_ = 0;
  std::uint64_t offset_ = 0;
  bool damaged_ = false;
  Status unread_;
  std::size_t ahead_bytes_ = 0;
  std::uint64_t ahead_offset_ = 0;
  Bytes ahead_;
};

}  // namespace headwater
