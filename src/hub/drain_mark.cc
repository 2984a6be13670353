#include "hub/drain_mark.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <utility>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::string_view kFile = "drained";

void WarnOf(const Status& status) {
  if (!status.ok()) spdlog::warn("{}", status.error().message);
}

}  // namespace

DrainMark::DrainMark(Path runtime_dir) : runtime_dir_(std::move(runtime_dir)) {
  const Result<Bytes> found = ReadFile(FileSystem::Real(), runtime_dir_ / kFile);
  drained_ = found.ok() || found.error().code != ErrorCode::kNotFound;
  const std::string text = found.ok() ? TextOf(*found) : "";
  std::from_chars(text.data(), text.data() + text.size(), latest_);
  if (latest_ == 0) return;
  ++latest_;  // Each start may be granted one, even if it doesn't live to hear of it.
  WarnOf(Write());
}

void DrainMark::Remove(const Path& runtime_dir) {
  WarnOf(FileSystem::Real().Remove(runtime_dir / kFile));
}

bool DrainMark::drained() const {
  const std::scoped_lock lock(mutex_);
  return drained_;
}

Status DrainMark::Set(bool drained) {
  const std::scoped_lock lock(mutex_);
  // A word that comes before the grant is this head's own, whoever was there before it.
  if (!granted_) latest_ = 0;
  if (retired_ || (drained == drained_ && granted_)) return {};
  drained_ = drained;
  Status written = Write();
  if (!written.ok()) drained_ = !drained;
  return written;
}

void DrainMark::Retire() {
  const std::scoped_lock lock(mutex_);
  retired_ = true;
  drained_ = false;
  WarnOf(Write());
}

bool DrainMark::EndsWith(std::uint64_t incarnation) {
  const std::scoped_lock lock(mutex_);
  if (incarnation == 0 || (granted_ && incarnation == latest_)) return false;
  const bool ends = !std::exchange(granted_, true) && latest_ != 0 && incarnation > latest_;
  latest_ = incarnation;
  if (!drained_) return false;
  drained_ = !ends;
  WarnOf(Write());
  return ends;
}

Status DrainMark::Write() const {
  FileSystem& memory = FileSystem::Real();
  if (!drained_) return memory.Remove(runtime_dir_ / kFile);
  HW_TRY(MakeFolders(memory, runtime_dir_));
  return ReplaceFile(memory, runtime_dir_ / kFile, AsBytes(std::to_string(latest_)));
}

}  // namespace headwater
