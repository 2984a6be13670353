// One backup as it is stored: parts with the values, and then a record. See
// docs/internals/formats.md.
#pragma once

#include <string>
#include <vector>

#include "backup/shelf.h"
#include "base/digest.h"
#include "config/config.h"
#include "proto/backup.pb.h"

namespace headwater {

inline constexpr const char* kBackupRecordFile = "backup.hw";

std::string PartFile(std::uint32_t part);
// Of weights and momentum.
inline std::uint64_t BackupBytes(std::uint64_t values) { return 2 * sizeof(float) * values; }

// Takes the bytes of consecutive shards, in pieces of any size.
class ShardDigester {
 public:
  // `layout` must outlive it.
  ShardDigester(const Layout& layout, std::uint64_t first_shard)
      : layout_(layout), first_shard_(first_shard) {}

  // Requires that the model has so many more.
  void Add(ByteView bytes);
  // Of those that are complete.
  [[nodiscard]] std::vector<proto::Backup::Shard> shards() const;

 private:
  const Layout& layout_;
  std::uint64_t first_shard_;
  std::vector<Digest> halves_;
  std::uint64_t in_half_ = 0;  // Bytes.
  Digester digester_;
};

// That of the version, which covers only the weights.
Digest VersionDigestOf(const proto::Backup& record);

// A record that has passed its checks.
struct Backup {
  static Bytes Encode(const proto::Backup& record);
  // The error goes after the file's name.
  static Result<Backup> Decode(ByteView file);

  [[nodiscard]] const proto::Legacy& legacy() const { return record.start().legacy(); }
  [[nodiscard]] Range ShardsOf(std::uint32_t part) const {
    return layout.StripeShards(part, record.parts());
  }
  [[nodiscard]] std::uint64_t BytesOf(std::uint32_t part) const {
    return BackupBytes(layout.StripeValues(part, record.parts()).count);
  }

  proto::Backup record;
  Layout layout;
  ClusterConfig config;  // Of the run that was backed up.
};

// A backup on a shelf, which must outlive it.
class ShelvedBackup {
 public:
  // Reads the record in `folder`, which is empty for the shelf's top. `sizes` are the shelf's.
  static Result<ShelvedBackup> Open(Shelf& shelf, const Shelf::Sizes& sizes,
                                    const std::string& folder);

  // Fails unless all parts are there, with the right sizes.
  [[nodiscard]] Status CheckSizes() const;
  // Passes on the bytes of these shards. They are right only if it succeeds.
  [[nodiscard]] Status Read(Range shards, const ByteSink& take) const;

  [[nodiscard]] const Backup* operator->() const { return &backup_; }
  [[nodiscard]] const Bytes& record_file() const { return record_file_; }
  [[nodiscard]] std::string path() const { return shelf_->PathOf(folder_); }

 private:
  ShelvedBackup(Shelf& shelf, Path folder, Shelf::Sizes sizes, Bytes record_file, Backup backup);
  [[nodiscard]] Status CheckSize(std::uint32_t part) const;
  [[nodiscard]] Status ReadPart(std::uint32_t part, Range shards, const ByteSink& take) const;

  Shelf* shelf_;
  Path folder_;
  Shelf::Sizes sizes_;
  Bytes record_file_;
  Backup backup_;
};

}  // namespace headwater
