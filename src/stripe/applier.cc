#include "stripe/applier.h"

#include <algorithm>
#include <bit>

namespace headwater {
namespace {

constexpr std::size_t kDigestsKept = 16;
constexpr Duration kReadAgain = std::chrono::seconds(1);

// With many bits a value, a few steps are more to fetch than a checkpoint. A power of two keeps the
// schedule steady while the steps' size varies.
std::uint64_t StepsWorthACheckpoint(const Layout& layout, const proto::PayloadRef& step) {
  const std::uint64_t checkpoint_bytes = 2 * sizeof(float) * layout.values();
  return std::bit_ceil(2 * checkpoint_bytes / std::max<std::uint64_t>(step.bytes(), 1));
}

}  // namespace

Applier::Applier(const Context& context, Archive& archive, const Chain& chain,
                 std::function<void()> on_applied)
    : context_(context), archive_(archive), chain_(chain), on_applied_(std::move(on_applied)) {}

void Applier::Advance() {
  const std::optional<std::uint64_t> newest = context_.ledger.version();
  if (busy_ || !newest || context_.now() < read_at_) return;
  CheckpointIfDue();
  if (busy_) return;
  const std::vector<std::uint64_t> checkpoints = chain_.Checkpoints();
  if (!checkpoints.empty() && checkpoints.back() >= next_step()) {
    Move(CheckpointId(context_.ledger, checkpoints.back()));
  } else if (next_step() <= *newest && chain_.HoldsStep(next_step())) {
    Move(chain_.Step(next_step()).id);
  }
}

void Applier::Move(const PayloadId& payload) {
  const Ledger& ledger = context_.ledger;
  busy_ = true;
  context_.workers.Run(
      Queue::kModel,
      [this, payload, layout = ledger.layout(),
       rule = ledger.at(ledger.IndexOf(payload.version)).rule()]() -> Result<Version> {
        // All of it is read first, so that a bad shard leaves the model as it was.
        const Result<Shards> shards = ReadPayload(archive_.store(), payload);
        if (!shards.ok()) return shards.error();
        if (payload.kind == PayloadKind::kStep && payload.version > 0) {
          model_.Apply(*shards, rule);
        } else if (Status loaded = model_.Load(layout, payload.version, *shards); !loaded.ok()) {
          return loaded.error();
        }
        return model_.version().value();
      },
      [this, payload](const Result<Version>& version) {
        busy_ = false;
        context_.wake();
        // This may be the only copy, so it is never dropped for a failure that passes.
        if (!version.ok() && version.error().code == ErrorCode::kUnavailable) {
          context_.log.error("{}; trying again", version.error().message);
          read_at_ = context_.now() + kReadAgain;
          return;
        }
        if (!version.ok()) {
          context_.log.error("can't read a payload of version {}, and will get it again: {}",
                             payload.version, version.error().message);
          archive_.Drop(payload.name);
          return;
        }
        applied_ = *version;
        if (!trusted_through_) trusted_through_ = version->number;
        recent_digests_[version->number] = version->digest;
        if (recent_digests_.size() > kDigestsKept) recent_digests_.erase(recent_digests_.begin());
        on_applied_();
      });
}

// All hubs checkpoint the same versions, so that one can be fetched from all of them at once. A hub
// that has lost an earlier payload checkpoints at once, which makes that payload needless.
void Applier::CheckpointIfDue() {
  if (!applied_ || applied_->number == 0 || archive_.failing()) return;
  const std::uint64_t version = applied_->number;
  const bool on_schedule =
      version % context_.config.checkpoint_every == 0 ||
      version % StepsWorthACheckpoint(*context_.ledger.layout(), chain_.Step(version).payload) == 0;
  if (!on_schedule && chain_.Rebuilds(version)) return;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.id.kind != PayloadKind::kCheckpoint || entry.missing > 0) continue;
    if (entry.id.version == version || (!entry.sealed && !on_schedule)) return;
  }
  busy_ = true;
  context_.workers.Run(
      Queue::kModel, [this] { return model_.Checkpoint(); },
      [this, id = CheckpointId(context_.ledger, version)](const Shards& shards) {
        busy_ = false;
        archive_.Drop(id.name);
        archive_.AddAll(id, shards);
        context_.wake();
      });
}

void Applier::Compare(const Version& agreed) {
  const auto own = recent_digests_.find(agreed.number);
  if (busy_ || own == recent_digests_.end()) return;
  if (own->second == agreed.digest) {
    trusted_through_ = agreed.number;
    rebuilding_ = false;
    return;
  }
  context_.log.error("version {} is {} here but {} on a majority; rebuilding it", agreed.number,
                     own->second.Hex(), agreed.digest.Hex());
  // If replaying from a trusted checkpoint didn't help, that checkpoint is wrong too.
  const std::uint64_t keep_through = rebuilding_ ? 0 : trusted_through_.value_or(0);
  std::vector<Digest> suspect;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.id.kind == PayloadKind::kCheckpoint && entry.id.version > keep_through) {
      suspect.push_back(name);
    }
  }
  for (const Digest& name : suspect) archive_.Drop(name);
  rebuilding_ = true;
  applied_.reset();
  recent_digests_.clear();
}

}  // namespace headwater
