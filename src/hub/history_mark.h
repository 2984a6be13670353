// The history that a machine last served. It is kept outside the data folder, so that a disk from
// before the run was started over is known as such when it is put back, even during a cut.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "store/file_system.h"

namespace headwater {

// The low half of Ledger::origin, or zero.
inline std::uint64_t ReadHistoryMark(const Path& file) {
  std::uint64_t origin = 0;
  std::ifstream(file) >> std::hex >> origin;
  return origin;
}

// A machine whose DIR is read-only does without.
inline void WriteHistoryMark(const Path& file, std::uint64_t origin) {
  if (ReadHistoryMark(file) == origin) return;
  Status written = MakeFolders(FileSystem::Real(), file.parent_path());
  if (written.ok())
    written = PublishFile(file, Readers::kAnyone, AsBytes(fmt::format("{:016x}\n", origin)));
  if (!written.ok())
    spdlog::info("only the disk names the run's history: {}", written.error().message);
}

}  // namespace headwater
