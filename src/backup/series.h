// The backups of one run on one shelf. Each has a folder of its own, and no backup is ever changed.
#pragma once

#include <string>
#include <vector>

#include "backup/backup.h"
#include "net/identity.h"

namespace headwater {

std::string BackupFolderName(std::uint64_t version, WallTime begun_at);

// The shelf as it was when it was listed. The shelf must outlive it.
class Series {
 public:
  static Result<Series> List(Shelf& shelf);

  // The shelf itself if that is one backup, and else the newest one that was finished.
  [[nodiscard]] Result<ShelvedBackup> OpenNewest() const;
  // Adds to an error in that backup that there is an older one.
  [[nodiscard]] Error OfferOlder(const Error& error) const;

  // Fails if the shelf has the backups of another run.
  [[nodiscard]] Status CheckIsOf(const Digest& history) const;
  // Fails if it has that version with other bars or quarantines, from a longer ledger. The new
  // backup would pass for the newer one.
  [[nodiscard]] Status CheckHasNoLater(const proto::Backup& draft) const;
  [[nodiscard]] Status CheckIsWhole(const std::string& folder) const;
  [[nodiscard]] Status Remove(const std::string& folder) const;
  // The backups that were begun before that time, and never finished.
  [[nodiscard]] std::vector<std::string> Abandoned(WallTime before) const;
  // The run's backups that are older than its newest `keep` whole ones, but for the folder
  // `spared`.
  [[nodiscard]] std::vector<std::string> Surplus(const Digest& history, std::size_t keep,
                                                 const std::string& spared) const;

 private:
  struct Folder {
    std::uint64_t version = 0;
    std::string begun_at;  // As in its name.
    std::string name;
    bool finished = false;  // False only if a whole listing of the folder has no record.

    auto operator<=>(const Folder&) const = default;
  };

  Series(Shelf& shelf, Shelf::Sizes sizes);
  [[nodiscard]] std::vector<std::string> Finished() const;

  Shelf* shelf_;
  Shelf::Sizes sizes_;
  std::vector<Folder> folders_;  // Newest first.
};

}  // namespace headwater
