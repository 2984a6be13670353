// The store's only way to the operating system, so that tests can put a failing disk behind it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "headwater/result.h"

namespace headwater {

using Path = std::filesystem::path;

// What payloads leave free on a disk of this size. Without room for its journal, a hub could never
// learn that some of them may go.
constexpr std::uint64_t JournalReserve(std::uint64_t disk_bytes) {
  return std::min(disk_bytes / 32, std::uint64_t{256} << 20U);
}

// Reads and writes move all the bytes asked for, or fail.
class File {
 public:
  virtual ~File() = default;

  virtual Result<std::uint64_t> Size() = 0;
  virtual Status Read(std::uint64_t offset, std::span<std::byte> out) = 0;
  virtual Status Write(std::uint64_t offset, ByteView bytes) = 0;
  virtual Status Truncate(std::uint64_t size) = 0;
  // After a failure, a later success says nothing about earlier writes: write them again.
  virtual Status Sync() = 0;
  // Fails as a full disk does, unless its disk has `bytes` free besides the journal's reserve.
  virtual Status CheckRoom(std::uint64_t bytes) = 0;
  // Makes the next reads of fsynced bytes come from the disk itself.
  virtual void Uncache() {}
};

enum class OpenMode {
  kRead,
  kWrite,   // The file must exist.
  kCreate,  // Makes the file, or empties it. Only its owner may read it.
};

// A missing file or folder gives kNotFound, a shortage of descriptors or memory kUnavailable, and
// any other failure of the disk kIo.
class FileSystem {
 public:
  static FileSystem& Real();

  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) = 0;
  virtual Status Rename(const Path& from, const Path& to) = 0;
  // Succeeds if there is no such file.
  virtual Status Remove(const Path& path) = 0;
  // Succeeds if it exists.
  virtual Status MakeFolder(const Path& folder) = 0;
  virtual Status SyncFolder(const Path& folder) = 0;
  virtual Result<std::vector<std::string>> List(const Path& folder) = 0;
  // Held until the result is destroyed or the process ends. Fails with kRefused if it is taken.
  virtual Result<std::unique_ptr<File>> Lock(const Path& folder, bool shared) = 0;
  // Waits before another try.
  virtual void Pause(Duration duration) = 0;
};

// Makes a folder and its missing parents, durably.
Status MakeFolders(FileSystem& files, const Path& folder);

Result<Bytes> ReadFile(FileSystem& files, const Path& path);

// Durable on success. After a crash, the file has all its old bytes or all the new ones. It is for
// a folder that has one writer, as it always drafts in PATH.new.
Status ReplaceFile(FileSystem& files, const Path& path, ByteView bytes);

enum class Readers {
  kOwner,
  kAsBefore,  // The owner alone, if the file is new.
  kAnyone,
};

// The same on the real file system, for a file that users name or that several processes may write.
// It keeps the old file's owner and group where this user may, and never replaces a device or pipe.
Status PublishFile(const Path& path, Readers readers, ByteView bytes);
Status PublishFile(const Path& path, Readers readers, const std::function<Status(File&)>& fill);

}  // namespace headwater
