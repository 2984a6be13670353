#include "store/file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <thread>

#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

ErrorCode CodeOf(int number) {
  if (number == ENOENT) return ErrorCode::kNotFound;
  const bool shortage = number == EMFILE || number == ENFILE || number == ENOMEM;
  return shortage ? ErrorCode::kUnavailable : ErrorCode::kIo;
}

Error Failure(std::string_view action, const Path& path, int number = errno) {
  return {CodeOf(number), fmt::format("can't {} {}: {}", action, path.string(),
                                      std::generic_category().message(number))};
}

Status Check(int result, std::string_view action, const Path& path) {
  return result < 0 ? Failure(action, path) : Status();
}

int OpenDescriptor(const Path& path, int flags) {
  return static_cast<int>(
      TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)));
}

class RealFile final : public File {
 public:
  RealFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}
  RealFile(const RealFile&) = delete;
  RealFile& operator=(const RealFile&) = delete;
  ~RealFile() override { ::close(descriptor_); }

  Result<std::uint64_t> Size() override {
    struct stat facts {};
    HW_TRY(Check(::fstat(descriptor_, &facts), "examine", path_));
    return static_cast<std::uint64_t>(facts.st_size);
  }
  Status Read(std::uint64_t offset, std::span<std::byte> out) override {
    return Move(::pread, "read", offset, out);
  }
  Status Write(std::uint64_t offset, ByteView bytes) override {
    return Move(::pwrite, "write", offset, bytes);
  }
  Status Truncate(std::uint64_t size) override {
    return Check(::ftruncate(descriptor_, static_cast<off_t>(size)), "truncate", path_);
  }
  Status Sync() override { return Check(::fsync(descriptor_), "fsync", path_); }
  Status CheckRoom(std::uint64_t bytes) override {
    struct statvfs disk {};
    HW_TRY(Check(::fstatvfs(descriptor_, &disk), "examine", path_));
    // A tmpfs without a limit has no blocks.
    const std::uint64_t wanted = bytes + JournalReserve(disk.f_blocks * disk.f_frsize);
    if (disk.f_blocks == 0 || disk.f_bavail * disk.f_frsize >= wanted) return {};
    return Failure(fmt::format("keep {} bytes free beside", wanted), path_, ENOSPC);
  }
  void Uncache() override { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

 private:
  template <typename Call, typename Span>
  Status Move(Call call, std::string_view action, std::uint64_t offset, Span bytes) {
    while (!bytes.empty()) {
      const ssize_t moved = TEMP_FAILURE_RETRY(
          call(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (moved <= 0) return Failure(action, path_, moved < 0 ? errno : ENODATA);
      offset += moved;
      bytes = bytes.subspan(moved);
    }
    return {};
  }

  int descriptor_;
  Path path_;
};

class RealFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override {
    const int flags = (mode == OpenMode::kRead ? O_RDONLY : O_WRONLY) |
                      (mode == OpenMode::kCreate ? O_CREAT | O_TRUNC | O_NOFOLLOW : 0);
    const int descriptor = OpenDescriptor(path, flags);
    if (descriptor < 0) return Failure("open", path);
    return std::unique_ptr<File>(std::make_unique<RealFile>(descriptor, path));
  }
  Status Rename(const Path& from, const Path& to) override {
    return Check(::rename(from.c_str(), to.c_str()), "rename", from);
  }
  Status Remove(const Path& path) override {
    if (::unlink(path.c_str()) < 0 && errno != ENOENT) return Failure("remove", path);
    return {};
  }
  Status MakeFolder(const Path& folder) override {
    if (::mkdir(folder.c_str(), 0755) < 0 && errno != EEXIST) return Failure("make", folder);
    return {};
  }
  Status SyncFolder(const Path& folder) override {
    auto file = Open(folder, OpenMode::kRead);
    HW_TRY(file);
    return (*file)->Sync();
  }
  Result<std::vector<std::string>> List(const Path& folder) override {
    std::vector<std::string> names;
    std::error_code failure;
    for (std::filesystem::directory_iterator entry(folder, failure);
         !failure && entry != end(entry); entry.increment(failure)) {
      names.push_back(entry->path().filename());
    }
    if (failure) return Failure("list", folder, failure.value());
    return names;
  }
  Result<std::unique_ptr<File>> Lock(const Path& folder, bool shared) override {
    const int descriptor = OpenDescriptor(folder, O_RDONLY | O_DIRECTORY);
    if (descriptor < 0) return Failure("open", folder);
    std::unique_ptr<File> file = std::make_unique<RealFile>(descriptor, folder);
    if (::flock(descriptor, (shared ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) return file;
    if (errno != EWOULDBLOCK) return Failure("lock", folder);
    return Error{ErrorCode::kRefused,
                 fmt::format("another process is using {}; stop it first", folder.string())};
  }
  void Pause(Duration duration) override { std::this_thread::sleep_for(duration); }
};

Path FolderOf(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

// Before the rename, so that no reader and no crash finds the file with other rights.
Status SetReaders(int draft, const Path& path, Readers readers) {
  mode_t mode = S_IRUSR | S_IWUSR | (readers == Readers::kAnyone ? S_IRGRP | S_IROTH : 0);
  if (struct stat before{}; ::lstat(path.c_str(), &before) == 0 && S_ISREG(before.st_mode)) {
    // Any member may set the group, and only root the owner.
    std::ignore = ::fchown(draft, static_cast<uid_t>(-1), before.st_gid);
    std::ignore = ::fchown(draft, before.st_uid, static_cast<gid_t>(-1));
    if (readers == Readers::kAsBefore) mode = before.st_mode & ACCESSPERMS;
  }
  if (mode == (S_IRUSR | S_IWUSR)) return {};
  return Check(::fchmod(draft, mode), "set the mode of", path);
}

Status Commit(FileSystem& files, File& file, Status filled, const Path& draft, const Path& path) {
  Status status = filled.ok() ? file.Sync() : std::move(filled);
  if (status.ok()) status = files.Rename(draft, path);
  if (status.ok()) return files.SyncFolder(FolderOf(path));
  std::ignore = files.Remove(draft);
  return status;
}

constexpr std::string_view kDraftPrefix = ".headwater-";
constexpr std::string_view kDraftSuffix = ".new";

// A writer locks its draft as soon as it has made it, so an old one that is free has none any more.
void RemoveOrphanedDrafts(const Path& folder) {
  constexpr std::time_t kOldS = 60;
  const auto names = FileSystem::Real().List(folder);
  if (!names.ok()) return;
  for (const std::string& name : *names) {
    if (!name.starts_with(kDraftPrefix) || !name.ends_with(kDraftSuffix)) continue;
    const int descriptor = OpenDescriptor(folder / name, O_WRONLY | O_NOFOLLOW | O_NONBLOCK);
    if (descriptor < 0) continue;
    const RealFile closer(descriptor, folder / name);
    if (struct stat facts{}; ::fstat(descriptor, &facts) == 0 &&
                             facts.st_mtime + kOldS < std::time(nullptr) &&
                             ::flock(descriptor, LOCK_EX | LOCK_NB) == 0) {
      ::unlink((folder / name).c_str());
    }
  }
}

}  // namespace

FileSystem& FileSystem::Real() {
  static RealFileSystem files;
  return files;
}

Status MakeFolders(FileSystem& files, const Path& folder) {
  if (folder.empty()) return Error{ErrorCode::kInvalid, "a folder's name is empty"};
  if (folder.filename().empty() && folder.has_relative_path()) {
    return MakeFolders(files, folder.parent_path());
  }
  Status made = files.MakeFolder(folder);
  if (!made.ok() && made.error().code == ErrorCode::kNotFound && folder.has_parent_path()) {
    HW_TRY(MakeFolders(files, folder.parent_path()));
    made = files.MakeFolder(folder);
  }
  HW_TRY(made);
  return files.SyncFolder(FolderOf(folder));
}

Result<Bytes> ReadFile(FileSystem& files, const Path& path) {
  const auto file = files.Open(path, OpenMode::kRead);
  HW_TRY(file);
  const auto size = (*file)->Size();
  HW_TRY(size);
  Bytes bytes(*size);
  HW_TRY((*file)->Read(0, bytes));
  return bytes;
}

Status ReplaceFile(FileSystem& files, const Path& path, ByteView bytes) {
  const Path draft = Path(path) += ".new";
  const auto file = files.Open(draft, OpenMode::kCreate);
  HW_TRY(file);
  return Commit(files, **file, (*file)->Write(0, bytes), draft, path);
}

Status PublishFile(const Path& path, Readers readers, ByteView bytes) {
  return PublishFile(path, readers, [&](File& file) { return file.Write(0, bytes); });
}

Status PublishFile(const Path& path, Readers readers, const std::function<Status(File&)>& fill) {
  struct stat target {};
  if (::stat(path.c_str(), &target) == 0 && !S_ISREG(target.st_mode)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is not a regular file; name one that is", path.string())};
  }
  const Path folder = FolderOf(path);
  RemoveOrphanedDrafts(folder);
  const Path draft = folder / fmt::format("{}{:016x}{}", kDraftPrefix, RandomNonce(), kDraftSuffix);
  // A draft without a name goes with its process, however that ends. NFS can't make one.
  int descriptor = OpenDescriptor(folder, O_RDWR | O_TMPFILE);
  const bool nameless = descriptor >= 0;
  if (!nameless) descriptor = OpenDescriptor(draft, O_RDWR | O_CREAT | O_EXCL);
  if (descriptor < 0) return Failure("write", path);
  RealFile file(descriptor, path);
  ::flock(descriptor, LOCK_EX | LOCK_NB);
  Status filled = fill(file);
  if (filled.ok()) filled = SetReaders(descriptor, path, readers);
  // The slow sync comes first, so that it has a name only for a moment.
  if (filled.ok() && nameless) filled = file.Sync();
  if (filled.ok() && nameless) {
    const std::string self = fmt::format("/proc/self/fd/{}", descriptor);
    filled = Check(::linkat(AT_FDCWD, self.c_str(), AT_FDCWD, draft.c_str(), AT_SYMLINK_FOLLOW),
                   "write", path);
  }
  return Commit(FileSystem::Real(), file, filled, draft, path);
}

}  // namespace headwater
