#include "observer/observer.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <sstream>
#include <utility>

#include "base/try.h"
#include "client/reader/entry_json.h"

namespace headwater::lab {
namespace {

constexpr std::uint32_t kEntriesAtOnce = 256;

Result<DeltaId> ParseDeltaId(const std::string& text) {
  DeltaId delta;
  char slash = 0;
  std::istringstream(text) >> delta.region >> slash >> delta.incarnation >> slash >> delta.sequence;
  if (delta.Text() != text) {
    return Error{ErrorCode::kInvalid, "\"" + text + "\" is not a delta id, such as 2/1/57"};
  }
  return delta;
}

}  // namespace

void Observer::Poll(Reader& reader) {
  Status status = PollVersion(reader);
  if (status.ok()) status = PollLedger(reader);
  if (status.ok()) status = PollLeader(reader);
  if (status.ok()) return;
  if (std::exchange(up_, false) != false) {
    record_.Write("down", {{"error", status.error().message}});
  }
  // A restarted hub may tell another story, and the checker must hear it.
  next_index_ = 1;
}

Status Observer::PollVersion(Reader& reader) {
  const auto newest = reader.Newest();
  HW_TRY(newest);
  if (std::exchange(up_, true) != true) record_.Write("up");
  if (std::exchange(version_, *newest) != *newest) record_.Write("version", WithVersion(*newest));
  return {};
}

Status Observer::PollLedger(Reader& reader) {
  while (true) {
    const auto entries = reader.Entries(next_index_, kEntriesAtOnce);
    HW_TRY(entries);
    if (entries->empty()) return {};
    for (const LedgerEntry& entry : *entries) {
      const Json line = Json::parse(EntryJson(entry));
      const std::size_t hash = std::hash<Json>()(line);
      if (entry_hashes_.size() < next_index_) entry_hashes_.emplace_back();
      if (std::exchange(entry_hashes_[next_index_ - 1], hash) != hash) record_.Write("entry", line);
      ++next_index_;
    }
  }
}

Status Observer::PollLeader(Reader& reader) {
  const auto status = reader.StatusJson();
  HW_TRY(status);
  const Json hub = Json::parse(*status);
  const Json leader = hub.value("leader", Json());
  if (std::exchange(leader_, leader) != leader) record_.Write("leader", {{"leader", leader}});
  if (const Instant now = Clock::now(); now >= control_at_) {
    control_at_ = now + std::chrono::seconds(1);
    record_.Write("control", {{"bytes_out", hub.value("control_bytes_out", Json())},
                              {"bytes_in", hub.value("control_bytes_in", Json())}});
  }
  return {};
}

Status Snapshots::SaveIfDue(Reader& reader, Instant now) {
  if (settings_.every_s < 0 || (saved_ && ToSeconds(now - saved_at_) < settings_.every_s)) {
    return {};
  }
  return SaveIfNew(reader, now);
}

Status Snapshots::SaveIfNew(Reader& reader, Instant now) {
  const auto newest = reader.Newest();
  if (!newest.ok() || *newest == saved_) return {};
  const auto model =
      reader.ReadTensors(std::nullopt, [this](const std::vector<TensorSpec>& tensors) {
        std::vector<bool> wanted(tensors.size());
        std::transform(
            tensors.begin(), tensors.end(), wanted.begin(),
            [this](const TensorSpec& tensor) { return tensor.name.starts_with(settings_.tensor); });
        return wanted;
      });
  if (!model.ok()) {
    if (model.error().code == ErrorCode::kCorrupt) return model.error();
    spdlog::warn("a snapshot failed: {}", model.error().message);
    return {};
  }
  const auto path =
      std::filesystem::path(settings_.folder) / (std::to_string(model->version.number) + ".f32");
  HW_TRY(Write(*model, path));
  record_.Write("snapshot", WithVersion(model->version, {{"file", path.string()}}));
  saved_ = model->version;
  saved_at_ = now;
  return {};
}

Status Snapshots::Write(const Model& model, const std::filesystem::path& path) const {
  std::filesystem::create_directories(settings_.folder);
  // Observers of several hubs may share a folder.
  const std::string partial = path.string() + "." + std::to_string(::getpid()) + ".part";
  std::ofstream out(partial, std::ios::binary);
  for (const std::span<const float> values : model.values) {
    out.write(reinterpret_cast<const char*>(values.data()),
              static_cast<std::streamsize>(values.size_bytes()));
  }
  const bool empty = out.tellp() == 0;
  out.close();
  if (!out) return Error{ErrorCode::kIo, "cannot write " + partial};
  if (empty) {
    std::filesystem::remove(partial);
    return Error{ErrorCode::kInvalid, "the model has no tensor named " + settings_.tensor};
  }
  std::filesystem::rename(partial, path);
  return {};
}

Status LookUp(std::istream& ids, Reader& reader, const Record& record) {
  for (std::string text; ids >> text;) {
    const auto delta = ParseDeltaId(text);
    HW_TRY(delta);
    const auto verdict = reader.Lookup(*delta);
    HW_TRY(verdict);
    record.Write("lookup", {{"delta", text}, {"verdict", VerdictName(*verdict)}});
  }
  return {};
}

}  // namespace headwater::lab
