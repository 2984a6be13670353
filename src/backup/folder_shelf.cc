#include <fmt/format.h>
#include <unistd.h>

#include "backup/shelf.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kPieceBytes = 1 << 20;

class FolderShelf final : public Shelf {
 public:
  explicit FolderShelf(const Path& root) : Shelf(root.string()), root_(root) {}

  Result<bool> Claim() override {
    HW_TRY(CheckIsFolder());
    HW_TRY(MakeFolders(files_, root_));
    auto lock = files_.Lock(root_, /*shared=*/false);
    if (!lock.ok() && lock.error().code == ErrorCode::kRefused) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("another process is writing to {}", root_.string())};
    }
    HW_TRY(lock);
    lock_ = *std::move(lock);
    return true;
  }

  Result<Sizes> List(std::string_view folders) override {
    HW_TRY(CheckIsFolder());
    Sizes sizes;
    const auto names = files_.List(root_);
    // To the command, kNotFound means that the hub lacks the version.
    if (!names.ok()) return Error{ErrorCode::kIo, names.error().message};
    for (const std::string& name : *names) {
      if (Result<std::uint64_t> size = SizeOf(name); size.ok() || !name.starts_with(folders)) {
        sizes.emplace(name, std::move(size));
        continue;
      }
      const auto inner = files_.List(root_ / name);
      if (!inner.ok()) {
        sizes.emplace(name + "/", Error{ErrorCode::kIo, inner.error().message});
        continue;
      }
      for (const std::string& each : *inner)
        sizes.emplace(Path(name) / each, SizeOf(Path(name) / each));
      // A process that was killed leaves its folder, though no file.
      if (lock_ && inner->empty()) ::rmdir((root_ / name).c_str());
    }
    return sizes;
  }

  Status Get(const std::string& name, Range bytes, const ByteSink& take) override {
    const auto file = files_.Open(root_ / name, OpenMode::kRead);
    HW_TRY(file);
    Bytes piece;
    for (std::uint64_t at = bytes.first; at < bytes.end(); at += piece.size()) {
      piece.resize(std::min(kPieceBytes, bytes.end() - at));
      HW_TRY((*file)->Read(at, piece));
      HW_TRY(take(piece));
    }
    return {};
  }

  Status Stream(const std::string& name, std::uint64_t bytes,
                const std::function<Status(const ByteSink&)>& fill) override {
    HW_TRY(MakeFolders(files_, (root_ / name).parent_path()));
    return PublishFile(root_ / name, Readers::kAsBefore, [&](File& file) {
      std::uint64_t written = 0;
      return fill([&](ByteView piece) -> Status {
        // A hub may share this disk, so a backup that won't fit ends before the disk is full.
        HW_TRY(file.CheckRoom(bytes - written));
        return file.Write(std::exchange(written, written + piece.size()), piece);
      });
    });
  }

  Status Put(const std::string& name, ByteView bytes) override {
    return Stream(name, bytes.size(), [bytes](const ByteSink& take) { return take(bytes); });
  }

  Status Remove(const std::string& name) override {
    const Path folder = (root_ / name).parent_path();
    HW_TRY(files_.Remove(root_ / name));
    HW_TRY(files_.SyncFolder(folder));
    if (Path(name).has_parent_path()) ::rmdir(folder.c_str());  // It fails until the last file.
    return {};
  }

 private:
  [[nodiscard]] Status CheckIsFolder() const {
    std::error_code error;
    const auto status = std::filesystem::status(root_, error);
    if (error || std::filesystem::is_directory(status)) return {};
    return Error{ErrorCode::kInvalid, fmt::format("{} is not a folder", root_.string())};
  }

  [[nodiscard]] Result<std::uint64_t> SizeOf(const Path& name) const {
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(root_ / name, error);
    if (!error) return size;
    return Error{ErrorCode::kIo,
                 fmt::format("can't examine {}: {}", PathOf(name), error.message())};
  }

  FileSystem& files_ = FileSystem::Real();
  Path root_;
  std::unique_ptr<File> lock_;
};

}  // namespace

std::unique_ptr<Shelf> Shelf::OfFolder(const Path& folder) {
  return std::make_unique<FolderShelf>(folder);
}

Result<std::unique_ptr<Shelf>> Shelf::Open(const std::string& place) {
  if (place.empty()) return Error{ErrorCode::kInvalid, "name a folder, or s3://BUCKET/PATH"};
  if (place.find("://") == std::string::npos) return OfFolder(place);
  return OfBucket(place);
}

}  // namespace headwater
