#include "backup/first_backup.h"

#include <fmt/format.h>

#include <cmath>
#include <future>

#include "backup/model_files.h"
#include "backup/series.h"
#include "base/convert.h"
#include "base/try.h"

namespace headwater {
namespace {

Status Copy(const ShelvedBackup& backup, const Path& folder) {
  const std::unique_ptr<Shelf> copy = Shelf::OfFolder(folder);
  HW_TRY(copy->Claim());
  const auto copy_part = [&](std::uint32_t part) {
    return copy->Stream(PartFile(part), backup->BytesOf(part), [&](const ByteSink& write) {
      return backup.Read(backup->ShardsOf(part), write);
    });
  };
  std::vector<std::future<Status>> parts;
  for (std::uint32_t part = 0; part < backup->record.parts(); ++part)
    parts.push_back(std::async(std::launch::async, copy_part, part));
  for (std::future<Status>& part : parts) HW_TRY(part.get());
  HW_TRY(copy->Put(std::string(kClusterFile), AsBytes(backup->record.cluster_file())));
  return copy->Put(kBackupRecordFile, backup.record_file());
}

Result<FirstStripe> ReadStripe(const Path& copy, const ClusterConfig& config, StripeId stripe) {
  const std::unique_ptr<Shelf> shelf = Shelf::OfFolder(copy);
  const Result<Series> series = Series::List(*shelf);
  HW_TRY(series);
  const Result<ShelvedBackup> found = series->OpenNewest();
  HW_TRY(found);
  const ShelvedBackup& backup = *found;
  if (DigestOf(backup.record_file()).Hex() != config.backup) {
    return Error{ErrorCode::kCorrupt,
                 fmt::format("{} is not the backup that the cluster file names", copy.string())};
  }
  const Layout& layout = backup->layout;
  HW_TRY(layout.FitsStripes(config.stripes));
  FirstStripe first;
  std::vector<Digest> digests;
  const Range shards = layout.StripeShards(stripe, config.stripes);
  for (auto shard = static_cast<std::uint32_t>(shards.first); shard < shards.end(); ++shard) {
    Bytes both(BackupBytes(layout.shard(shard).count));
    auto next = both.begin();
    HW_TRY(backup.Read({shard, 1}, [&](ByteView piece) {
      next = std::ranges::copy(piece, next).out;
      return Status();
    }));
    first.payload.push_back(MakeBlob(std::move(both)));
    digests.push_back(
        DigestOf(AsBytes(backup->record.shards(static_cast<int>(shard)).SerializeAsString())));
  }
  first.name = DigestOfParts(digests);
  first.offer.set_shards(layout.shards());
  *first.offer.mutable_model() = backup->record.model();
  *first.offer.mutable_start() = backup->record.start();
  return first;
}

}  // namespace

Status KeepFirstBackup(const ClusterFolder& cluster, const ShelvedBackup& backup,
                       const std::optional<ClusterFolder>& earlier) {
  HW_TRY(backup->layout.FitsStripes(cluster.config.stripes));
  HW_TRY(backup.CheckSizes());
  const Path copy = cluster.dir / kFirstBackupFolder;
  const Path made = !Exists(cluster.dir) ? cluster.dir : !Exists(copy) ? copy : Path();
  if (const Status copied = Copy(backup, copy); !copied.ok()) {
    std::error_code ignored;
    if (!made.empty()) std::filesystem::remove_all(made, ignored);
    return copied.error();
  }
  HW_TRY(KeepModelFiles(cluster, backup->record, earlier));

  const proto::Legacy& legacy = backup->legacy();
  fmt::print("version 0 will be version {} of run {:?}, at step {}, from {}\n",
             legacy.version().number(), legacy.run(), std::llround(legacy.progress().steps()),
             backup.path());
  return {};
}

// A bad copy stops no hub, since the hub can fetch version 0 from another.
GivenWeights FindFirstBackup(const ClusterFolder& cluster) {
  const Path copy = cluster.dir / kFirstBackupFolder;
  if (!Exists(copy / kBackupRecordFile)) return {};
  return {cluster.config.backup, [copy, config = cluster.config](StripeId stripe) {
            return GivenStart{.read_backup = std::bind_front(ReadStripe, copy, config, stripe)};
          }};
}

}  // namespace headwater
