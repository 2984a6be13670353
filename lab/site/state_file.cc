#include "site/state_file.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "base/try.h"

namespace headwater::lab {

Status StateFile::Open(const std::string& path) {
  if (path.empty()) return {};
  auto file = OpenFile(path, std::filesystem::exists(path) ? "r+e" : "w+e");
  HW_TRY(file);
  const auto bytes = std::filesystem::file_size(path);
  if (bytes != 0 &&
      (bytes != sizeof state_ || std::fread(&state_, sizeof state_, 1, file->get()) != 1)) {
    return Error{ErrorCode::kInvalid, path + " is not a site's state file: name another"};
  }
  file_ = std::move(*file);
  return {};
}

std::optional<Version> StateFile::newest_seen() const {
  const std::scoped_lock lock(mutex_);
  return state_.has_version != 0 ? std::optional(state_.version) : std::nullopt;
}

std::uint64_t StateFile::steps() const {
  const std::scoped_lock lock(mutex_);
  return state_.steps;
}

void StateFile::See(const Version& version) {
  const std::scoped_lock lock(mutex_);
  if (state_.has_version != 0 && version.number <= state_.version.number) return;
  state_.has_version = 1;
  state_.version = version;
  Save();
}

std::uint64_t StateFile::CountStep(std::uint64_t least) {
  const std::scoped_lock lock(mutex_);
  state_.steps = std::max(state_.steps, least) + 1;
  Save();
  return state_.steps - 1;
}

void StateFile::Save() const {
  if (file_ && ::pwrite(::fileno(file_.get()), &state_, sizeof state_, 0) != sizeof state_) {
    std::perror("cannot write the state file");
    std::_Exit(1);
  }
}

}  // namespace headwater::lab
