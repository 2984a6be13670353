#include "offline/stripe_replay.h"

#include <fmt/format.h>

#include "base/convert.h"
#include "base/try.h"
#include "ledger/parts.h"
#include "offline/checkpoints.h"

namespace headwater {
namespace {

bool SameBytes(const Shards& left, const Shards& right) {
  return std::ranges::equal(left, right, [](const Blob& a, const Blob& b) { return *a == *b; });
}

Error Corrupt(fmt::format_string<std::uint64_t&> what, std::uint64_t version) {
  return {ErrorCode::kCorrupt, fmt::format(what, version)};
}

}  // namespace

StripeReplay::StripeReplay(const StoppedDisk& disk, const Ledger& ledger)
    : disk_(&disk), ledger_(&ledger) {
  for (const StoredPayload& stored : disk.payloads->List()) {
    if (stored.sealed) Index(stored.id, *stored.sealed);
  }
  if (bases_.empty()) return;
  // From the oldest base that steps join to the newest, so that later ones are checked on the way.
  std::uint64_t first = bases_.rbegin()->first;
  while (steps_.contains(first)) --first;
  versions_ = {bases_.lower_bound(first)->first, 1};
  while (steps_.contains(versions_.end())) ++versions_.count;
}

bool StripeReplay::Rebuilds(std::uint64_t version) const {
  while (!bases_.contains(version) && steps_.contains(version)) --version;
  return bases_.contains(version);
}

StripeReplay StripeReplay::Until(std::uint64_t version) const {
  StripeReplay older = *this;
  const std::uint64_t base = std::prev(bases_.upper_bound(version))->first;
  older.versions_ = {base, version + 1 - base};
  return older;
}

// Skips the steps of abandoned cuts, and those whose entry the ledger lacks.
void StripeReplay::Index(const PayloadId& id, const SealedPayload& sealed) {
  if (ledger_->version() < id.version) return;
  sealed_[id.name] = sealed.digest;
  if (id.kind == PayloadKind::kCheckpoint) {
    if (DiffersFromLedger(*ledger_, disk_->owner, id.version, sealed)) {
      problems_.push_back(
          fmt::format("the checkpoint of version {} is not the one in the ledger", id.version));
      return;
    }
    bases_.emplace(id.version, id);
    // Each restore since has it as its checkpoint too.
    for (const std::uint64_t restore : ledger_->restores()) {
      if (ledger_->ProgressAt(restore)->restore.from == id.version) bases_.emplace(restore, id);
    }
    return;
  }
  const Result<proto::Manifest> maker = ledger_->Read(ledger_->IndexOf(id.version));
  if (!maker.ok()) return;
  const proto::PayloadRef named = PartOf(maker->payload(), disk_->owner.stripe);
  if (FromProto(named.name()) != id.name) return;
  if (FromProto(named.digest()) != sealed.digest) {
    problems_.push_back(
        fmt::format("the step of version {} is not the one in its manifest", id.version));
    return;
  }
  (id.version == 0 ? bases_ : steps_).emplace(id.version, id);
}

proto::Manifest StripeReplay::MakerOf(std::uint64_t version) const {
  return ledger_->at(ledger_->IndexOf(version));
}

Result<Shards> StripeReplay::Read(const PayloadId& id) const {
  Shards shards;
  for (std::uint32_t shard = 0; shard < id.shards; ++shard) {
    auto bytes = disk_->payloads->Get(id.name, shard);
    HW_TRY(bytes);
    shards.push_back(MakeBlob(*std::move(bytes)));
  }
  return shards;
}

Status StripeReplay::Run(const std::function<void(const GlobalModel&)>& show) const {
  if (versions_.count == 0) return {};
  GlobalModel model;
  HW_TRY(Load(model));
  show(model);
  for (std::uint64_t version = versions_.first + 1; version < versions_.end(); ++version) {
    HW_TRY(Apply(version, model));
    HW_TRY(CompareWithCheckpoint(version, model));
    show(model);
  }
  return {};
}

Status StripeReplay::Load(GlobalModel& model) const {
  const DiskOwner& owner = disk_->owner;
  const Layout& whole = *ledger_->layout();
  HW_TRY(whole.FitsStripes(owner.stripes));
  const PayloadId& base = bases_.at(versions_.first);
  const auto shards = Read(base);
  HW_TRY(shards);
  const auto layout = std::make_shared<const Layout>(whole.Stripe(owner.stripe, owner.stripes));
  Status loaded = model.Load(layout, versions_.first, *shards, sealed_.at(base.name));
  if (loaded.ok() || loaded.error().code == ErrorCode::kUnavailable) return loaded;
  return Corrupt("the checkpoint of version {} doesn't fit the model", versions_.first);
}

Status StripeReplay::Apply(std::uint64_t version, GlobalModel& model) const {
  const auto step = Read(steps_.at(version));
  HW_TRY(step);
  const Layout& layout = *model.layout();
  bool fits = step->size() == layout.shards();
  for (std::uint32_t shard = 0; fits && shard < layout.shards(); ++shard) {
    fits = Inspect(*(*step)[shard], layout.shard(shard).count).ok();
  }
  if (!fits) return Corrupt("the step of version {} doesn't fit the model", version);
  if (model.Apply(*step, MakerOf(version).rule(), sealed_.at(steps_.at(version).name))) return {};
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("version {} changed in this machine's memory while it was made", version)};
}

Status StripeReplay::CompareWithCheckpoint(std::uint64_t version, const GlobalModel& model) const {
  if (!bases_.contains(version)) return {};
  const auto stored = Read(bases_.at(version));
  HW_TRY(stored);
  if (SameBytes(*stored, model.Checkpoint())) return {};
  return Corrupt("the checkpoint of version {} differs from what the steps give", version);
}

}  // namespace headwater
