// A hub's disk: one folder with its journal and its payloads.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/disk_journal.h"
#include "store/disk_payloads.h"
#include "store/file_system.h"
#include "store/storage.h"

namespace headwater {

inline constexpr std::string_view kPayloadFolder = "payloads";

// A stopped hub's disk, as it lies. No hub can start on the folder while this exists.
struct StoppedDisk {
  std::unique_ptr<File> lock;
  DiskOwner owner;
  JournalContents contents;  // Never kCurrent.
  std::unique_ptr<PayloadStore> payloads;
  std::vector<std::string> damage;  // A sentence for each fsynced file that fails its checks.
};

// Holds the folder's lock until it is destroyed.
class Store {
 public:
  // The first boot of a run. Refuses a folder that holds one.
  static Status Format(const Path& data_dir, const DiskOwner& owner,
                       FileSystem& files = FileSystem::Real());

  // Makes both folders if they are missing. Refuses another owner's disk.
  static Result<std::unique_ptr<Store>> Open(const Path& data_dir, const Path& runtime_dir,
                                             const DiskOwner& owner,
                                             FileSystem& files = FileSystem::Real());

  // Writes nothing.
  static Result<StoppedDisk> Inspect(const Path& data_dir, FileSystem& files = FileSystem::Real());
  // The same for a copy of a stripe. Only one of stripe 0 names its own owner.
  static Result<StoppedDisk> InspectCopy(const Path& folder, const std::optional<DiskOwner>& owner);

  DiskJournal& journal() { return journal_; }
  PayloadStore& payloads() { return payloads_; }
  [[nodiscard]] const Path& folder() const { return folder_; }
  // Gives its contents once.
  JournalContents TakeContents() { return std::move(contents_); }

 private:
  Store(FileSystem& files, std::unique_ptr<File> lock, const Path& data_dir, const DiskOwner& owner,
        const Path& runtime_dir);

  Path folder_;
  std::unique_ptr<File> lock_;
  DiskJournal journal_;
  DiskPayloads payloads_;
  JournalContents contents_;
};

}  // namespace headwater
