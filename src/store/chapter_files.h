// The ledger's older entries, in one file for each chapter.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/records.h"

namespace headwater {

inline constexpr std::string_view kChapterFolder = "chapters";

class ChapterFiles {
 public:
  ChapterFiles(FileSystem& files, const Path& data_dir)
      : files_(files), folder_(data_dir / kChapterFolder) {}

  [[nodiscard]] Result<std::set<std::uint64_t>> List() const;
  // An entry that is damaged or missing comes back empty.
  [[nodiscard]] Result<std::vector<std::string>> Read(
      std::uint64_t chapter, RecordReader::Cache cache = RecordReader::Cache::kUse) const;
  // Durable on success.
  Status Write(std::uint64_t chapter, std::span<const std::string> entries);
  // Makes durable the names that an earlier process left.
  Status Sync();

 private:
  FileSystem& files_;
  Path folder_;
  bool made_folder_ = false;
};

}  // namespace headwater
