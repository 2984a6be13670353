// The history that a machine last served. It is kept outside the data folder, so that a disk from
// before the run was started over is known as such when it is put back, even during a cut.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "global/head/serving.h"
#include "store/file_system.h"

namespace headwater {

// The low half of Ledger::origin.
inline std::uint64_t ReadHistoryMark(const Path& file) {
  std::uint64_t origin = 0;
  std::ifstream(file) >> std::hex >> origin;
  return origin == 0 ? Serving::kUnnoted : origin;
}

// DIR may be read-only but for the file's folder, which the package or `format` makes. A machine
// that lacks the folder does without.
inline void WriteHistoryMark(const Path& file, std::uint64_t origin) {
  std::error_code ignored;
  if (!std::filesystem::is_directory(file.parent_path(), ignored)) return;
  if (ReadHistoryMark(file) == origin) return;
  const Status written =
      PublishFile(file, Readers::kAnyone, AsBytes(fmt::format("{:016x}\n", origin)));
  if (!written.ok())
    spdlog::info("only the disk names the run's history: {}", written.error().message);
}

}  // namespace headwater
