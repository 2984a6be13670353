#include "global/stripe/checkpointer.h"

#include <algorithm>
#include <bit>

namespace headwater {
namespace {

constexpr Duration kRestAfterFailure = std::chrono::seconds(1);

}  // namespace

// With many bits a value, a few steps are more to fetch than a checkpoint. A power of two keeps the
// schedule steady while the steps' size varies.
std::uint64_t StepsWorthACheckpoint(std::uint64_t values, std::uint64_t step_bytes) {
  const std::uint64_t checkpoint_bytes = ShardBytes(values, Vectors::kBoth);
  return std::bit_ceil(2 * checkpoint_bytes / std::max<std::uint64_t>(step_bytes, 1));
}

Checkpointer::Checkpointer(const StripeContext& context, Archive& archive, const Chain& chain,
                           VersionSource& source)
    : context_(context), archive_(archive), chain_(chain), source_(source) {}

void Checkpointer::Advance(const Held& model) {
  if (model.version == 0) return;
  const bool restored = context_.book.at(model.version).restores != 0;
  if (!restored && OnSchedule(model.version) && (!due_ || due_->version != model.version))
    due_ = model;
  if (writing_ || archive_.failing() || context_.now() < begin_at_) return;
  const bool has_own = restored || HasWhole(model.version, model.version);
  if (!has_own && (distrusts_disk_ || !chain_.Rebuilds(model.version))) {
    if (!AwaitsSeal()) Begin(model, /*from_memory=*/true);
    return;
  }
  for (auto reason = turns_.begin(); reason != turns_.end(); ++reason) {
    if (const std::optional<Held> due = DueFor(*reason, model.version)) {
      std::rotate(reason, reason + 1, turns_.end());
      return Begin(*due, /*from_memory=*/false);
    }
  }
}

std::optional<Checkpointer::Held> Checkpointer::DueFor(Reason reason, std::uint64_t newest) const {
  if (reason == Reason::kSchedule) {
    const bool is_due = due_ && !HasWhole(due_->version, newest) && chain_.Rebuilds(due_->version);
    return is_due ? due_ : std::nullopt;
  }
  const std::optional<std::uint64_t> kept = chain_.NextToKeep(reason == Reason::kProtected);
  if (!kept || *kept > newest) return std::nullopt;
  return due_ && due_->version == *kept ? *due_ : Held{.version = *kept};
}

void Checkpointer::Forget() {
  due_.reset();
  if (writing_) GiveUp();
}

void Checkpointer::ListInUse(std::vector<Digest>& names) const {
  if (writing_) names.push_back(writing_->id.name);
}

bool Checkpointer::OnSchedule(std::uint64_t version) const {
  const std::uint64_t worth = StepsWorthACheckpoint(context_.book.layout()->values(),
                                                    context_.book.at(version).sealed.bytes);
  return version % context_.config.checkpoint_every == 0 || version % worth == 0;
}

bool Checkpointer::HasWhole(std::uint64_t first, std::uint64_t last) const {
  return std::ranges::any_of(archive_.entries(), [&](const auto& named) {
    const Archive::Entry& entry = named.second;
    return entry.id.kind == PayloadKind::kCheckpoint && entry.missing == 0 &&
           entry.id.version >= first && entry.id.version <= last;
  });
}

bool Checkpointer::AwaitsSeal() const {
  return std::ranges::any_of(archive_.entries(), [](const auto& named) {
    const Archive::Entry& entry = named.second;
    return entry.id.kind == PayloadKind::kCheckpoint && entry.missing == 0 && !entry.sealed;
  });
}

void Checkpointer::Begin(const Held& due, bool from_memory) {
  const PayloadId id = context_.book.Checkpoint(due.version);
  archive_.Abandon(id.name);
  distrusts_disk_ = false;
  writing_ =
      std::make_shared<const Writing>(Writing{id, due, *source_.Open(due.version), from_memory});
  WriteFrom(0);
}

void Checkpointer::WriteFrom(std::uint32_t first, std::vector<BothDigests> expected) {
  const Held& held = writing_->held;
  for (std::size_t shard = first; shard < held.shard_digests.size(); ++shard)
    expected.push_back({held.shard_digests[shard], held.momentum_digests[shard]});
  source_.Read(writing_->recipe, first, Vectors::kBoth,
               [this, writing = writing_, first,
                expected = std::move(expected)](const Result<Shards>& shards) {
                 if (writing != writing_) return;
                 shards.ok() ? Check(first, *shards, expected) : GiveUp();
               });
}

// The check waits behind the earlier shards' writes, so that only two reads are ever in memory.
void Checkpointer::Check(std::uint32_t first, const Shards& shards,
                         const std::vector<BothDigests>& expected) {
  context_.jobs.Run(
      Queue::kCheckpoints,
      [shards] {
        std::vector<BothDigests> found;
        for (const Blob& both : shards) found.push_back(DigestsOfHalves(*both));
        return found;
      },
      [this, writing = writing_, first, shards, expected](const std::vector<BothDigests>& found) {
        if (writing != writing_) return;
        if (expected.empty()) return WriteFrom(first, found);
        if (std::ranges::equal(found, std::span(expected).first(found.size())))
          return Write(first, shards, found);
        context_.log.error("two computations of version {} gave different values. Check the memory",
                           writing->id.version);
        distrusts_disk_ = !writing->held.shard_digests.empty();
        GiveUp();
      });
}

void Checkpointer::Write(std::uint32_t first, const Shards& shards,
                         const std::vector<BothDigests>& digests) {
  const PayloadId id = writing_->id;
  // The archive drops a payload that the disk refuses a part of.
  if (first > 0 && archive_.Find(id.name) == nullptr) return GiveUp();
  std::uint32_t next = first;
  for (const Blob& bytes : shards) {
    const auto still_right = [right = digests[next - first]](ByteView both) {
      return DigestsOfHalves(both) == right;
    };
    archive_.Add(id, next++, bytes, Archive::Source::kVouched, still_right);
  }
  if (next < id.shards) return WriteFrom(next);
  writing_.reset();
  context_.wake();
}

void Checkpointer::GiveUp() {
  archive_.Abandon(std::exchange(writing_, nullptr)->id.name);
  begin_at_ = context_.now() + kRestAfterFailure;
  context_.wake();
}

}  // namespace headwater
