// Records what one hub tells a reader.
#pragma once

#include <filesystem>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "headwater/reader.h"
#include "record/record.h"

namespace headwater::lab {

// Records each change of the hub's newest version, its ledger and its leader, and each second
// the bytes of its control traffic.
class Observer {
 public:
  explicit Observer(const Record& record) : record_(record) {}

  void Poll(Reader& reader);

 private:
  Status PollVersion(Reader& reader);
  Status PollLedger(Reader& reader);
  Status PollLeader(Reader& reader);

  const Record& record_;
  std::optional<bool> up_;
  std::optional<Version> version_;
  Json leader_;
  Instant control_at_;
  std::vector<std::size_t> entry_hashes_;  // Of each entry's line, by index - 1.
  std::uint64_t next_index_ = 1;
};

struct SnapshotSettings {
  std::string folder;
  double every_s = 0;  // Negative saves none but the last.
  std::string tensor;  // Empty means all.
};

class Snapshots {
 public:
  Snapshots(SnapshotSettings settings, const Record& record)
      : settings_(std::move(settings)), record_(record) {}

  // Both fail only on this side's own mistakes. A hub that doesn't answer is no failure.
  Status SaveIfDue(Reader& reader, Instant now);
  Status SaveIfNew(Reader& reader, Instant now);

  [[nodiscard]] bool lacks_the_only_one() const { return settings_.every_s < 0 && !saved_; }

 private:
  [[nodiscard]] Status Write(const Model& model, const std::filesystem::path& path) const;

  SnapshotSettings settings_;
  const Record& record_;
  std::optional<Version> saved_;
  Instant saved_at_;
};

// Records the verdict on each delta in `ids`.
Status LookUp(std::istream& ids, Reader& reader, const Record& record);

}  // namespace headwater::lab
