#include "backup/backup.h"

#include <fmt/format.h>

#include <cmath>

#include "base/convert.h"
#include "base/recipe.h"
#include "base/try.h"
#include "models/companion_files.h"
#include "store/records.h"

namespace headwater {
namespace {

const FileKind kBackupKind{"HWBACKUP"};
constexpr std::uint64_t kRecordTag = 1;
// Protobuf reads no more.
constexpr std::uint64_t kMostRecordBytes = std::uint64_t{1} << 31;

Error Corrupt(std::string message) { return {ErrorCode::kCorrupt, std::move(message)}; }

Bytes Framed(ByteView body, std::uint32_t format) {
  Bytes file = Preamble(kBackupKind, format);
  AppendRecord(kBackupKind, kRecordTag, body, file);
  return file;
}

Result<ByteView> BodyOf(ByteView file) {
  const std::size_t magic = kBackupKind.magic.size();
  const std::size_t preamble = Preamble(kBackupKind).size();
  if (file.size() < preamble + sizeof(RecordHeader)) return Corrupt("is cut short");
  if (TextOf(file.first(magic)) != kBackupKind.magic) return Corrupt("is no backup of Headwater");
  const auto format = ValueOf<std::uint32_t>(file.subspan(magic, sizeof(std::uint32_t))).value();
  if (format > kFormatVersion &&
      std::ranges::equal(file.first(preamble), Preamble(kBackupKind, format))) {
    return Error{ErrorCode::kRefused,
                 fmt::format("has format version {}, and this program reads up to {}; use the "
                             "release of Headwater that wrote it",
                             format, kFormatVersion)};
  }
  const ByteView body = file.subspan(preamble + sizeof(RecordHeader));
  if (std::ranges::equal(file, Framed(body, format))) return body;
  return Corrupt("is damaged: it doesn't match its digest");
}

// It becomes the ledger's entry for version 0.
bool MayStartARun(proto::Manifest start) {
  const proto::Progress& progress = start.legacy().progress();
  if (!start.has_legacy() || progress.steps() < 0 ||
      !std::isfinite(progress.steps() + progress.undone_steps() + start.rule().look_ahead())) {
    return false;
  }
  if (!CheckRecipe(start.recipe()).ok()) return false;
  start.clear_recipe();
  start.clear_legacy();
  start.clear_rule();
  start.clear_drift();
  start.clear_constants();
  start.clear_data();
  return start.ByteSizeLong() == 0;
}

// Those of format 4 may be hidden.
bool HasPlainName(const proto::Backup::File& file) {
  const Path name(file.name());
  return IsCompanionName(name) || (name.has_extension() && name.filename() == name);
}

Result<std::uint64_t> SizeOf(const Shelf& shelf, const Shelf::Sizes& sizes, const Path& name) {
  for (const Path& listed : {name, name.parent_path() / ""}) {
    if (const auto found = sizes.find(listed); found != sizes.end()) return found->second;
  }
  return Corrupt(shelf.PathOf(name) + " is missing");
}

}  // namespace

std::string PartFile(std::uint32_t part) { return fmt::format("part-{}", part); }

void ShardDigester::Add(ByteView bytes) {
  while (!bytes.empty()) {
    const auto shard = static_cast<std::uint32_t>(first_shard_ + halves_.size() / 2);
    const std::uint64_t half = layout_.shard(shard).count * sizeof(float);
    const std::size_t count = std::min(bytes.size(), half - in_half_);
    digester_.Add(bytes.first(count));
    bytes = bytes.subspan(count);
    in_half_ = (in_half_ + count) % half;
    if (in_half_ == 0) halves_.push_back(digester_.Finish());
  }
}

std::vector<proto::Backup::Shard> ShardDigester::shards() const {
  std::vector<proto::Backup::Shard> shards(halves_.size() / 2);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    *shards[shard].mutable_weights() = ToProto(halves_[2 * shard]);
    *shards[shard].mutable_momentum() = ToProto(halves_[2 * shard + 1]);
  }
  return shards;
}

Digest VersionDigestOf(const proto::Backup& record) {
  std::vector<Digest> weights;
  for (const proto::Backup::Shard& shard : record.shards())
    weights.push_back(FromProto(shard.weights()));
  return DigestOfParts(weights);
}

Bytes Backup::Encode(const proto::Backup& record) {
  return Framed(AsBytes(record.SerializeAsString()), kFormatVersion);
}

Result<Backup> Backup::Decode(ByteView file) {
  const Result<ByteView> body = BodyOf(file);
  HW_TRY(body);
  proto::Backup record;
  if (!record.ParseFromArray(body->data(), static_cast<int>(body->size())) ||
      !MayStartARun(record.start()) || !std::ranges::all_of(record.model_files(), HasPlainName)) {
    return Corrupt("is malformed");
  }
  Result<Layout> layout = Layout::Of(FromProto(record.model()));
  if (!layout.ok()) return Corrupt("has a bad model: " + layout.error().message);
  if (std::cmp_not_equal(record.shards_size(), layout->shards()) || record.parts() == 0 ||
      !layout->FitsStripes(record.parts()).ok() ||
      VersionDigestOf(record) != FromProto(record.start().legacy().version().digest())) {
    return Corrupt("lists shards that aren't its version's");
  }
  Result<ClusterConfig> config = ParseClusterConfig(record.cluster_file(), "its cluster file");
  if (!config.ok()) return Corrupt("is malformed: " + config.error().message);
  return Backup{std::move(record), *std::move(layout), *std::move(config)};
}

ShelvedBackup::ShelvedBackup(Shelf& shelf, Path folder, Shelf::Sizes sizes, Bytes record_file,
                             Backup backup)
    : shelf_(&shelf),
      folder_(std::move(folder)),
      sizes_(std::move(sizes)),
      record_file_(std::move(record_file)),
      backup_(std::move(backup)) {}

Result<ShelvedBackup> ShelvedBackup::Open(Shelf& shelf, const Shelf::Sizes& sizes,
                                          const std::string& folder) {
  const std::string name = Path(folder) / kBackupRecordFile;
  const Result<std::uint64_t> size = SizeOf(shelf, sizes, name);
  HW_TRY(size);
  if (*size >= kMostRecordBytes) return Corrupt(shelf.PathOf(name) + " is far too large");
  Bytes file;
  HW_TRY(shelf.Get(name, {0, *size}, [&](ByteView piece) {
    file.insert(file.end(), piece.begin(), piece.end());
    return Status();
  }));
  Result<Backup> backup = Backup::Decode(file);
  if (!backup.ok())
    return Error{backup.error().code, shelf.PathOf(name) + " " + backup.error().message};
  return ShelvedBackup(shelf, folder, sizes, std::move(file), *std::move(backup));
}

Status ShelvedBackup::CheckSizes() const {
  for (std::uint32_t part = 0; part < backup_.record.parts(); ++part) HW_TRY(CheckSize(part));
  return {};
}

Status ShelvedBackup::CheckSize(std::uint32_t part) const {
  const std::string name = folder_ / PartFile(part);
  const Result<std::uint64_t> size = SizeOf(*shelf_, sizes_, name);
  HW_TRY(size);
  if (*size == backup_.BytesOf(part)) return {};
  return Corrupt(fmt::format("{} has {} bytes, and should have {}", shelf_->PathOf(name), *size,
                             backup_.BytesOf(part)));
}

Status ShelvedBackup::Read(Range shards, const ByteSink& take) const {
  for (std::uint32_t part = 0; part < backup_.record.parts(); ++part) {
    const std::uint64_t first = std::max(shards.first, backup_.ShardsOf(part).first);
    const std::uint64_t end = std::min(shards.end(), backup_.ShardsOf(part).end());
    if (first < end) HW_TRY(ReadPart(part, {first, end - first}, take));
  }
  return {};
}

Status ShelvedBackup::ReadPart(std::uint32_t part, Range shards, const ByteSink& take) const {
  HW_TRY(CheckSize(part));
  const Layout& layout = backup_.layout;
  const std::uint64_t begins = layout.StripeValues(part, backup_.record.parts()).first;
  const std::uint64_t first = layout.shard(static_cast<std::uint32_t>(shards.first)).first;
  const std::uint64_t end = layout.shard(static_cast<std::uint32_t>(shards.end() - 1)).end();
  const std::string name = folder_ / PartFile(part);
  ShardDigester digester(layout, shards.first);
  HW_TRY(shelf_->Get(name, {BackupBytes(first - begins), BackupBytes(end - first)},
                     [&](ByteView piece) {
                       digester.Add(piece);
                       return take(piece);
                     }));
  auto shard = static_cast<int>(shards.first);
  for (const proto::Backup::Shard& found : digester.shards()) {
    if (found.SerializeAsString() != backup_.record.shards(shard).SerializeAsString()) {
      return Corrupt(fmt::format("{} is damaged: shard {} doesn't match its digest",
                                 shelf_->PathOf(name), shard));
    }
    ++shard;
  }
  return {};
}

}  // namespace headwater
