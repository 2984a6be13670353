// Tells whether a disk hangs or keeps failing, without touching that disk.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "store/disk_meter.h"
#include "store/file_system.h"

namespace headwater {

// Passes every call on. It must outlive the files that it opens. For any thread.
class WatchedFiles final : public FileSystem {
 public:
  // A folder that is not written again for this long is no longer known to fail.
  static constexpr Duration kFailureLasts = std::chrono::seconds(30);

  // Watches of one disk share its meter.
  explicit WatchedFiles(FileSystem& files,
                        std::shared_ptr<DiskMeter> meter = std::make_shared<DiskMeter>())
      : files_(files), meter_(std::move(meter)) {}

  [[nodiscard]] const std::shared_ptr<DiskMeter>& meter() const { return meter_; }

  // When the oldest trouble began that still lasts: a call that hasn't returned, or failures in a
  // folder where nothing has become durable since.
  [[nodiscard]] std::optional<Instant> trouble_since(Instant now) const;

  // The quickest of the last few syncs of a folder, whose time doesn't grow with what was written.
  [[nodiscard]] Duration quickest_sync() const;

  // The last failure in a folder where they have gone on for `at_least`. Empty if there is none.
  [[nodiscard]] std::string LastingFailure(Instant now, Duration at_least) const;
  // Counts the calls that the disk has refused.
  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  // Whether an open file has refused a read or write since this was last asked. That is the disk's
  // doing, where a file that can't be opened may be a mistake.
  bool TakeFailedTransfer() { return transfer_failed_.exchange(false); }

  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override;
  Status Rename(const Path& from, const Path& to) override;
  Status Remove(const Path& path) override;
  Status MakeFolder(const Path& folder) override;
  Status SyncFolder(const Path& folder) override;
  Result<std::vector<std::string>> List(const Path& folder) override;
  Result<std::unique_ptr<File>> Lock(const Path& folder, bool shared) override;
  void Pause(Duration duration) override { files_.Pause(duration); }

 private:
  class WatchedFile;
  struct Failures {
    Instant first;
    Instant last;
    std::string message;
  };

  template <typename Call>
  auto Watch(const Path& folder, const Call& call);
  template <typename Call>
  Status Meter(std::uint64_t syncs_bytes, const Call& call);

  FileSystem& files_;
  const std::shared_ptr<DiskMeter> meter_;
  std::atomic<bool> transfer_failed_ = false;
  std::atomic<std::uint64_t> failures_ = 0;
  mutable std::mutex mutex_;
  std::multiset<Instant> calls_;  // When each that is under way began.
  std::map<Path, Failures> failing_;
  std::array<Duration, 4> syncs_{};  // The newest last.
};

}  // namespace headwater
