// A disk in memory that fails as real ones do.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "store/file_system.h"

namespace headwater {

// Thrown out of a call to the disk, it ends the process that made the call.
struct Crash {};

// A write reaches the platter only by a successful fsync, and a name only by its folder's. A failed
// fsync marks the bytes clean without writing them, as Linux does. For one thread.
class FakeDisk final : public FileSystem {
 public:
  struct Inode {
    Bytes cache;
    std::vector<bool> dirty;
    Bytes platter;
  };
  using Names = std::map<Path, std::shared_ptr<Inode>>;

  explicit FakeDisk(std::uint64_t seed = 1) : random_(seed) {}

  // Asked before each call that changes something. True makes the call fail, and it may throw
  // Crash.
  std::function<bool(std::string_view call)> fails = [](std::string_view) { return false; };

  std::uint64_t capacity = std::uint64_t{1} << 40U;  // Of all files together.

  // Asked before each read, with the name that the file was opened by. True makes it fail.
  using ReadFails = std::function<bool(const Path&, std::uint64_t offset, std::uint64_t bytes)>;
  ReadFails read_fails;

  // Each unsynced name, length and run of bytes survives or not, at random.
  void LosePower() {
    for (const auto& [path, inode] : names_) {
      if (Coin()) synced_names_[path] = inode;
    }
    std::erase_if(synced_names_,
                  [&](const auto& name) { return !names_.contains(name.first) && Coin(); });
    names_.clear();
    for (const auto& [path, inode] : synced_names_) {
      if (Coin()) WriteBack(*inode, /*all=*/false);
      names_[path] = MakeInode(inode->platter);
    }
    synced_names_ = names_;
  }

  // The files under `folder`, and a way to put such a copy in their place.
  [[nodiscard]] std::map<Path, Bytes> Copy(const Path& folder) const {
    std::map<Path, Bytes> copy;
    for (const auto& [path, inode] : names_) {
      if (IsUnder(path, folder)) copy[path] = inode->cache;
    }
    return copy;
  }
  void Restore(const Path& folder, const std::map<Path, Bytes>& copy) {
    for (Names* names : {&names_, &synced_names_}) {
      std::erase_if(*names, [&](const auto& name) { return IsUnder(name.first, folder); });
    }
    for (const auto& [path, bytes] : copy) synced_names_[path] = names_[path] = MakeInode(bytes);
  }
  Bytes& bytes(const Path& path) { return names_.at(path)->cache; }

  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override {
    if (mode == OpenMode::kCreate) {
      if (fails("create")) return Failure();
      names_[path] = MakeInode({});
    }
    if (!names_.contains(path)) return Error{ErrorCode::kNotFound, "no " + path.string()};
    return std::unique_ptr<File>(std::make_unique<FakeFile>(*this, path, names_[path]));
  }
  Status Rename(const Path& from, const Path& to) override {
    if (fails("rename") || !names_.contains(from)) return Failure();
    names_[to] = names_[from];
    names_.erase(from);
    return {};
  }
  Status Remove(const Path& path) override {
    if (fails("remove")) return Failure();
    names_.erase(path);
    return {};
  }
  Status MakeFolder(const Path& /*folder*/) override { return {}; }
  Status SyncFolder(const Path& folder) override {
    if (fails("sync folder")) return Failure();
    const auto inside = [&](const auto& name) { return name.first.parent_path() == folder; };
    std::erase_if(synced_names_, inside);
    std::ranges::copy_if(names_, std::inserter(synced_names_, synced_names_.end()), inside);
    return {};
  }
  Result<std::vector<std::string>> List(const Path& folder) override {
    std::vector<std::string> found;
    for (const auto& [path, inode] : names_) {
      if (path.parent_path() == folder) found.push_back(path.filename());
    }
    return found;
  }
  Result<std::unique_ptr<File>> Lock(const Path& /*folder*/, bool /*shared*/) override {
    return std::unique_ptr<File>();
  }
  void Pause(Duration /*duration*/) override {}

 private:
  class FakeFile final : public File {
   public:
    FakeFile(FakeDisk& disk, Path path, std::shared_ptr<Inode> inode)
        : disk_(disk), path_(std::move(path)), inode_(std::move(inode)) {}

    Result<std::uint64_t> Size() override { return inode_->cache.size(); }
    Status Read(std::uint64_t offset, std::span<std::byte> out) override {
      if (offset + out.size() > inode_->cache.size()) return Failure();
      if (disk_.read_fails && disk_.read_fails(path_, offset, out.size())) return Failure();
      std::ranges::copy(ByteView(inode_->cache).subspan(offset, out.size()), out.begin());
      return {};
    }
    // Part of the bytes land even if the call fails or the process ends in it.
    Status Write(std::uint64_t offset, ByteView bytes) override {
      if (const std::uint64_t end = inode_->cache.size() + disk_.Room();
          offset + bytes.size() > end) {
        if (offset < end) Land(offset, bytes.first(end - offset));
        return Failure();
      }
      Land(offset, bytes.first(disk_.random_() % (bytes.size() + 1)));
      if (disk_.fails("write")) return Failure();
      Land(offset, bytes);
      return {};
    }
    Status Truncate(std::uint64_t size) override {
      if (disk_.fails("truncate")) return Failure();
      Resize(size);
      return {};
    }
    Status Sync() override {
      const bool failed = disk_.fails("sync");
      if (!failed) disk_.WriteBack(*inode_, /*all=*/true);
      inode_->dirty.assign(inode_->cache.size(), false);
      return failed ? Failure() : Status();
    }
    Status CheckRoom(std::uint64_t bytes) override {
      return disk_.Room() >= bytes + JournalReserve(disk_.capacity) ? Status() : Failure();
    }

   private:
    void Resize(std::uint64_t size) {
      inode_->cache.resize(size, std::byte{0});
      inode_->dirty.resize(size, true);
    }
    void Land(std::uint64_t offset, ByteView bytes) {
      Resize(std::max(inode_->cache.size(), offset + bytes.size()));
      for (const std::byte byte : bytes) {
        inode_->cache[offset] = byte;
        inode_->dirty[offset++] = true;
      }
    }

    FakeDisk& disk_;
    Path path_;
    std::shared_ptr<Inode> inode_;
  };

  static Error Failure() { return {ErrorCode::kIo, "an injected failure"}; }
  static bool IsUnder(const Path& path, const Path& folder) {
    return path.string().starts_with(folder.string() + "/");
  }
  static std::shared_ptr<Inode> MakeInode(const Bytes& bytes) {
    return std::make_shared<Inode>(Inode{bytes, std::vector<bool>(bytes.size()), bytes});
  }
  [[nodiscard]] std::uint64_t Room() const {
    std::uint64_t used = 0;
    for (const auto& [path, inode] : names_) used += inode->cache.size();
    return capacity - std::min(capacity, used);
  }
  bool Coin() { return random_() % 2 == 0; }

  void WriteBack(Inode& inode, bool all) {
    constexpr std::size_t kSectorBytes = 32;
    inode.platter.resize(inode.cache.size(), std::byte{0});
    bool written = true;
    for (std::size_t at = 0; at < inode.cache.size(); ++at) {
      if (!all && at % kSectorBytes == 0) written = Coin();
      if (written && inode.dirty[at]) inode.platter[at] = inode.cache[at];
    }
  }

  std::mt19937_64 random_;
  Names names_;
  Names synced_names_;
};

}  // namespace headwater
