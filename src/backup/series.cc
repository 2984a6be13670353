#include "backup/series.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <regex>

#include "base/convert.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr std::string_view kFolderPrefix = "version-";

// These sort as their times do.
std::string StampOf(WallTime time) {
  const auto since = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%Y%m%dT%H%M%S}.{:03}Z", fmt::gmtime(since / 1000), since % 1000);
}

bool IsDamage(const Error& error) {
  return error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kIo;
}

}  // namespace

std::string BackupFolderName(std::uint64_t version, WallTime begun_at) {
  return fmt::format("{}{}-{}", kFolderPrefix, version, StampOf(begun_at));
}

Result<Series> Series::List(Shelf& shelf) {
  Result<Shelf::Sizes> sizes = shelf.List(kFolderPrefix);
  HW_TRY(sizes);
  return Series(shelf, *std::move(sizes));
}

Series::Series(Shelf& shelf, Shelf::Sizes sizes) : shelf_(&shelf), sizes_(std::move(sizes)) {
  const std::regex pattern(R"(^(version-(\d{1,19})-(\d{8}T\d{6}\.\d{3}Z))/)");
  for (const auto& [file, size] : sizes_) {
    std::smatch parts;
    if (!std::regex_search(file, parts, pattern)) continue;
    if (!folders_.empty() && folders_.back().name == parts[1]) continue;
    folders_.push_back(
        {std::stoull(parts[2]), parts[3], parts[1],
         sizes_.contains(parts.str() + kBackupRecordFile) || sizes_.contains(parts.str())});
  }
  std::ranges::sort(folders_, std::greater());
}

std::vector<std::string> Series::Finished() const {
  std::vector<std::string> names;
  for (const Folder& folder : folders_) {
    if (folder.finished) names.push_back(folder.name);
  }
  return names;
}

Result<ShelvedBackup> Series::OpenNewest() const {
  if (sizes_.contains(kBackupRecordFile)) return ShelvedBackup::Open(*shelf_, sizes_, "");
  if (const std::vector<std::string> finished = Finished(); !finished.empty())
    return ShelvedBackup::Open(*shelf_, sizes_, finished.front());
  const bool begun = !folders_.empty() || std::ranges::any_of(sizes_, [](const auto& file) {
    return file.first.starts_with("part-");
  });
  return Error{ErrorCode::kNotFound,
               begun ? fmt::format("{} has only a backup that was cut off: it lacks {}",
                                   shelf_->PathOf(""), kBackupRecordFile)
                     : fmt::format("{} has no backup", shelf_->PathOf(""))};
}

Error Series::OfferOlder(const Error& error) const {
  const std::vector<std::string> finished = Finished();
  if (!IsDamage(error) || finished.size() < 2) return error;
  return {error.code, fmt::format("{}. To take the backup before it, name {}", error.message,
                                  shelf_->PathOf(finished[1]))};
}

// A damaged backup must not keep the run from making a sound one.
Status Series::CheckIsOf(const Digest& history) const {
  if (sizes_.contains(kBackupRecordFile)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is itself a backup; name another target", shelf_->PathOf(""))};
  }
  for (const std::string& folder : Finished()) {
    const Result<ShelvedBackup> backup = ShelvedBackup::Open(*shelf_, sizes_, folder);
    if (!backup.ok() && IsDamage(backup.error())) continue;
    HW_TRY(backup);
    if (FromProto((*backup)->legacy().history()) == history) return {};
    return Error{
        ErrorCode::kRefused,
        fmt::format("{} has the backups of another run, named {:?}. Each run needs a target "
                    "of its own, also one that began from a backup",
                    shelf_->PathOf(""), (*backup)->legacy().run())};
  }
  return {};
}

Status Series::CheckHasNoLater(const proto::Backup& draft) const {
  const auto orders = [](const proto::Backup& record) {
    proto::Manifest only;
    *only.mutable_data() = record.start().data();
    *only.mutable_legacy()->mutable_quarantines() = record.start().legacy().quarantines();
    return only;
  };
  for (const Folder& folder : folders_) {
    if (!folder.finished || folder.version != draft.start().legacy().version().number()) continue;
    const Result<ShelvedBackup> backup = ShelvedBackup::Open(*shelf_, sizes_, folder.name);
    if (!backup.ok() || !backup->CheckSizes().ok() ||
        (*backup)->record.ledger_size() <= draft.ledger_size() ||
        google::protobuf::util::MessageDifferencer::Equals(orders((*backup)->record),
                                                           orders(draft))) {
      continue;
    }
    return Error{ErrorCode::kRefused,
                 fmt::format("{} has this version already, with later bars or quarantines than "
                             "this hub knows of. Use that backup, or name another target",
                             backup->path())};
  }
  return {};
}

Status Series::CheckIsWhole(const std::string& folder) const {
  const Result<ShelvedBackup> backup = ShelvedBackup::Open(*shelf_, sizes_, folder);
  HW_TRY(backup);
  return backup->CheckSizes();
}

std::vector<std::string> Series::Abandoned(WallTime before) const {
  std::vector<std::string> names;
  for (const Folder& folder : folders_) {
    if (!folder.finished && folder.begun_at <= StampOf(before)) names.push_back(folder.name);
  }
  return names;
}

std::vector<std::string> Series::Surplus(const Digest& history, std::size_t keep,
                                         const std::string& spared) const {
  std::vector<std::string> names;
  std::size_t whole = 0;
  for (const std::string& folder : Finished()) {
    const Result<ShelvedBackup> backup = ShelvedBackup::Open(*shelf_, sizes_, folder);
    if (!backup.ok() || FromProto((*backup)->legacy().history()) != history) continue;
    if (whole < keep || folder == spared) {
      whole += backup->CheckSizes().ok() ? 1 : 0;
    } else {
      names.push_back(folder);
    }
  }
  return names;
}

// The record goes first, so that what is left never looks finished.
Status Series::Remove(const std::string& folder) const {
  const std::string record = Path(folder) / kBackupRecordFile;
  if (sizes_.contains(record)) HW_TRY(shelf_->Remove(record));
  for (const auto& [file, size] : sizes_) {
    if (file != record && Path(file).parent_path() == folder) HW_TRY(shelf_->Remove(file));
  }
  return {};
}

}  // namespace headwater
