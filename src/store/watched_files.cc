#include "store/watched_files.h"

#include <algorithm>

#include "base/try.h"

namespace headwater {

template <typename Call>
auto WatchedFiles::Watch(const Path& folder, const Call& call) {
  std::unique_lock lock(mutex_);
  const auto under_way = calls_.insert(Clock::now());
  lock.unlock();
  auto result = call();
  lock.lock();
  calls_.erase(under_way);
  if (!result.ok() && result.error().code == ErrorCode::kIo) {
    ++failures_;
    const Instant now = Clock::now();
    Failures& failures = failing_.try_emplace(folder / "", Failures{now, now}).first->second;
    failures = {now - failures.last < kFailureLasts ? failures.first : now, now,
                result.error().message};
  }
  return result;
}

template <typename Call>
Status WatchedFiles::Meter(std::uint64_t syncs_bytes, const Call& call) {
  meter_->OnCall(Clock::now());
  Status status = call();
  meter_->OnReturn(Clock::now(), status.ok() ? syncs_bytes : 0);
  return status;
}

class WatchedFiles::WatchedFile final : public File {
 public:
  WatchedFile(WatchedFiles& watch, Path folder, std::unique_ptr<File> file)
      : watch_(watch), folder_(std::move(folder)), file_(std::move(file)) {}

  Result<std::uint64_t> Size() override {
    return watch_.Watch(folder_, [&] { return file_->Size(); });
  }
  Status Read(std::uint64_t offset, std::span<std::byte> out) override {
    return Transfer([&] { return file_->Read(offset, out); });
  }
  Status Write(std::uint64_t offset, ByteView bytes) override {
    unsynced_ += bytes.size();
    return Transfer([&] { return watch_.Meter(0, [&] { return file_->Write(offset, bytes); }); });
  }
  Status Truncate(std::uint64_t size) override {
    return watch_.Watch(folder_, [&] { return file_->Truncate(size); });
  }
  Status Sync() override {
    return Transfer(
        [&] { return watch_.Meter(unsynced_.exchange(0), [&] { return file_->Sync(); }); });
  }
  Status CheckRoom(std::uint64_t bytes) override {
    return watch_.Watch(folder_, [&] { return file_->CheckRoom(bytes); });
  }
  void Uncache() override { file_->Uncache(); }

 private:
  template <typename Call>
  Status Transfer(const Call& call) {
    Status status = watch_.Watch(folder_, call);
    if (!status.ok()) watch_.transfer_failed_ = true;
    return status;
  }

  WatchedFiles& watch_;
  Path folder_;
  std::unique_ptr<File> file_;
  std::atomic<std::uint64_t> unsynced_ = 0;
};

std::optional<Instant> WatchedFiles::trouble_since(Instant now) const {
  const std::scoped_lock lock(mutex_);
  std::optional<Instant> since;
  if (!calls_.empty()) since = *calls_.begin();
  for (const auto& [folder, failures] : failing_) {
    if (now - failures.last >= kFailureLasts) continue;
    since = std::min(since.value_or(failures.first), failures.first);
  }
  return since;
}

Duration WatchedFiles::quickest_sync() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::min(syncs_);
}

std::string WatchedFiles::LastingFailure(Instant now, Duration at_least) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [folder, failures] : failing_) {
    if (now - failures.last < kFailureLasts && failures.last - failures.first >= at_least)
      return failures.message;
  }
  return "";
}

Result<std::unique_ptr<File>> WatchedFiles::Open(const Path& path, OpenMode mode) {
  auto file = Watch(path.parent_path(), [&] { return files_.Open(path, mode); });
  HW_TRY(file);
  return std::unique_ptr<File>(
      std::make_unique<WatchedFile>(*this, path.parent_path(), *std::move(file)));
}

Status WatchedFiles::Rename(const Path& from, const Path& to) {
  return Watch(to.parent_path(), [&] { return files_.Rename(from, to); });
}

Status WatchedFiles::Remove(const Path& path) {
  return Watch(path.parent_path(), [&] { return files_.Remove(path); });
}

Status WatchedFiles::MakeFolder(const Path& folder) {
  return Watch(folder.parent_path(), [&] { return files_.MakeFolder(folder); });
}

// Every durable write of the store ends with this call.
Status WatchedFiles::SyncFolder(const Path& folder) {
  const Instant began = Clock::now();
  HW_TRY(Watch(folder, [&] { return Meter(0, [&] { return files_.SyncFolder(folder); }); }));
  const std::scoped_lock lock(mutex_);
  *std::shift_left(syncs_.begin(), syncs_.end(), 1) = Clock::now() - began;
  failing_.erase(folder / "");
  return {};
}

Result<std::vector<std::string>> WatchedFiles::List(const Path& folder) {
  return Watch(folder, [&] { return files_.List(folder); });
}

Result<std::unique_ptr<File>> WatchedFiles::Lock(const Path& folder, bool shared) {
  return Watch(folder, [&] { return files_.Lock(folder, shared); });
}

}  // namespace headwater
