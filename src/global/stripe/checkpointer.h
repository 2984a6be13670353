// Writes this stripe's checkpoints, a few shards at a time, while versions go on.
#pragma once

#include <optional>
#include <vector>

#include "global/stripe/version_source.h"

namespace headwater {

// A checkpoint comes at each multiple of this, and of checkpoint_every.
std::uint64_t StepsWorthACheckpoint(std::uint64_t values, std::uint64_t step_bytes);

// All hubs checkpoint the same versions, so that one can be fetched from all of them at once. A hub
// that has lost an earlier payload checkpoints at once, which makes that payload needless.
class Checkpointer {
 public:
  struct Held {
    std::uint64_t version = 0;
    // Empty for an older version that is to be kept. Each shard is then made twice.
    std::vector<Digest> shard_digests;
    std::vector<Digest> momentum_digests;
  };

  Checkpointer(const StripeContext& context, Archive& archive, const Chain& chain,
               VersionSource& source);

  // Call at each version that the model comes to, and now and then while it rests there.
  void Advance(const Held& model);
  // The versions that the model has held are no longer trusted.
  void Forget();

  // Whether the model must stay where it is, as the disk can't stand in for it.
  [[nodiscard]] bool needs_model() const { return writing_ && writing_->from_memory; }
  // Adds the name of the checkpoint that is being written.
  void ListInUse(std::vector<Digest>& names) const;

 private:
  enum class Reason { kProtected, kSchedule, kHistory };

  struct Writing {
    PayloadId id;
    Held held;
    std::shared_ptr<const VersionSource::Recipe> recipe;
    bool from_memory = false;
  };

  [[nodiscard]] std::optional<Held> DueFor(Reason reason, std::uint64_t newest) const;
  [[nodiscard]] bool OnSchedule(std::uint64_t version) const;
  // Whether a checkpoint from `first` to `last` has all its shards, and is sealed or will be.
  [[nodiscard]] bool HasWhole(std::uint64_t first, std::uint64_t last) const;
  [[nodiscard]] bool AwaitsSeal() const;
  void Begin(const Held& due, bool from_memory);
  // `expected` begins with that shard. If it is empty, a first read gives it.
  void WriteFrom(std::uint32_t first, std::vector<BothDigests> expected = {});
  void Check(std::uint32_t first, const Shards& shards, const std::vector<BothDigests>& expected);
  void Write(std::uint32_t first, const Shards& shards, const std::vector<BothDigests>& digests);
  void GiveUp();

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;
  VersionSource& source_;

  std::optional<Held> due_;  // The newest version on the schedule.
  // On a slow disk the schedule always has one due, so whichever has waited longest goes next.
  std::vector<Reason> turns_{Reason::kProtected, Reason::kSchedule, Reason::kHistory};
  std::shared_ptr<const Writing> writing_;
  bool distrusts_disk_ = false;
  Instant begin_at_;
};

}  // namespace headwater
