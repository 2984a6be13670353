#include "global/stripe/applier.h"

#include <algorithm>

#include "base/convert.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kReadAgain = std::chrono::seconds(1);

bool IsStep(const PayloadId& payload) {
  return payload.kind == PayloadKind::kStep && payload.version > 0;
}

}  // namespace

Applier::Applier(const StripeContext& context, Archive& archive, const Chain& chain,
                 std::shared_ptr<KeptModel> kept)
    : context_(context), archive_(archive), chain_(chain), kept_(std::move(kept)) {}

std::shared_ptr<KeptModel> Applier::TakeModel() {
  if (!origin_) return std::move(kept_);
  if (!held_ && !kept_) return nullptr;  // It was given up.
  return std::make_shared<KeptModel>(KeptModel{std::move(model_), *origin_});
}

bool Applier::KeptFits() const {
  const auto& [version, checkpoint, loaded] = kept_->origin;
  return version <= context_.book.version() && context_.book.at(version).checkpoint == checkpoint;
}

void Applier::MindKept(const proto::Course& course) {
  const KeptModel::Origin origin = kept_->origin;
  if (!KeptFits()) {
    if (!course.ledger_lags()) kept_.reset();
    return;
  }
  if (!course.has_target() || course.target() < origin.version) return;
  busy_ = true;
  context_.jobs.Run(
      Queue::kModel,
      [this, kept = kept_]() -> std::optional<Checkpointer::Held> {
        if (!kept->model.Intact()) return std::nullopt;
        model_ = std::move(kept->model);
        origin_ = kept->origin;
        return {{origin_->version, model_.shard_digests(), model_.momentum_digests()}};
      },
      [this, origin](std::optional<Checkpointer::Held> held) {
        busy_ = false;
        context_.wake();
        kept_.reset();
        if (!held) return Reload(origin.version);
        context_.log.info("it goes on from version {}, which it has in memory", origin.version);
        held_ = std::move(held);
        loaded_ = origin.loaded;
        from_kept_ = true;
      });
}

void Applier::Advance(const proto::Course& course) {
  unproven_from_ =
      course.has_unproven_from() ? std::optional(course.unproven_from()) : std::nullopt;
  if (busy_) return;
  if (std::exchange(rebuilds_, course.rebuilds()) != course.rebuilds()) {
    Distrust(course.trusted_through());
  }
  if (kept_) MindKept(course);
  if (kept_ || context_.now() < read_at_) return;
  if (held_) checkpointer_.Advance(*held_);
  if (checkpointer_.needs_model() || !course.has_target()) return;
  if (const std::optional<PayloadId> payload = NextMove(course.target())) Move(*payload);
}

void Applier::Describe(proto::StripeReport& report) {
  report.set_rebuilds(rebuilds_);
  if (held_) report.set_applied(held_->version);
  report.set_loaded(loaded_);
  report.set_kept_model(from_kept_);
  if (kept_) {
    if (KeptFits()) report.set_next_move(kept_->origin.version);
  } else if (const std::optional<std::uint64_t> newest = context_.book.version()) {
    if (const auto payload = NextMove(*newest)) report.set_next_move(payload->version);
  }
  if (!held_ || std::exchange(reported_, true)) return;
  for (const Digest& digest : held_->shard_digests) *report.add_shard_digests() = ToProto(digest);
  for (const Digest& digest : held_->momentum_digests)
    *report.add_momentum_digests() = ToProto(digest);
}

void Applier::ListInUse(std::vector<Digest>& names) {
  versions_.ListInUse(names);
  checkpointer_.ListInUse(names);
}

std::optional<PayloadId> Applier::NextMove(std::uint64_t limit) const {
  if (next_step() > limit) return std::nullopt;
  std::vector<std::uint64_t> checkpoints = chain_.Checkpoints();
  std::erase_if(checkpoints, [&](std::uint64_t at) {
    return at < next_step() || at > limit ||
           (unproven_from_ && at >= std::max(*unproven_from_, 1UL) &&
            context_.book.at(at).restores == 0 && chain_.HoldsStep(at) && chain_.Rebuilds(at - 1));
  });
  if (!checkpoints.empty()) return context_.book.Checkpoint(checkpoints.back());
  if (chain_.HoldsStep(next_step())) return context_.book.Step(next_step()).id;
  return std::nullopt;
}

void Applier::Move(const PayloadId& payload) {
  busy_ = true;
  // The ledger has the digest of a restore's payload, as it has a step's.
  const StepBook& book = context_.book;
  const bool checked = book.at(payload.version).restores != 0 && !book.LacksDigest(payload.version);
  const std::uint64_t loaded = IsStep(payload) ? loaded_ : checked ? 0 : payload.version;
  const KeptModel::Origin origin{payload.version, book.at(payload.version).checkpoint, loaded};
  const auto intact = std::make_shared<bool>(true);
  context_.jobs.Run(
      Queue::kModel,
      [this, payload, intact, origin,
       sealed = FromProto(archive_.Sealed(payload.name).value().digest()),
       layout = context_.book.layout(),
       rule = context_.book.Rule(payload.version)]() -> Result<Checkpointer::Held> {
        origin_.reset();
        HW_TRY(Take(payload, sealed, layout, rule));
        *intact = model_.version().has_value();
        if (!*intact) return Checkpointer::Held();
        origin_ = origin;
        return Checkpointer::Held{payload.version, model_.shard_digests(),
                                  model_.momentum_digests()};
      },
      [this, payload, intact, loaded](Result<Checkpointer::Held> digests) {
        busy_ = false;
        context_.wake();
        if (!*intact) return Reload(held_.value().version);
        if (digests.ok()) {
          held_ = *std::move(digests);
          loaded_ = loaded;
          reported_ = false;
          return;
        }
        if (!IsStep(payload)) held_.reset();
        if (digests.error().code == ErrorCode::kUnavailable) {
          // This may be the only copy, so it is never dropped for a failure that passes.
          context_.log.error("{}; trying again", digests.error().message);
          read_at_ = context_.now() + kReadAgain;
        } else {
          context_.log.error("can't read a payload of version {}: {}", payload.version,
                             digests.error().message);
          // A payload that passes its checksums and doesn't fit the model is another's.
          digests.error().code == ErrorCode::kInvalid ? archive_.SetAside(payload.name)
                                                      : archive_.Recheck(payload.name);
        }
      });
}

Status Applier::Take(const PayloadId& payload, const Digest& sealed,
                     std::shared_ptr<const Layout> layout, const proto::OuterRule& rule) {
  if (!IsStep(payload)) {
    bool readable = true;
    const auto read = [&](std::uint32_t shard) -> Result<Blob> {
      Result<Bytes> bytes = archive_.store().Get(payload.name, shard);
      readable = bytes.ok();
      HW_TRY(bytes);
      return MakeBlob(*std::move(bytes));
    };
    Status loaded = model_.Load(std::move(layout), payload.version, read, sealed);
    if (loaded.ok() || !readable || loaded.error().code == ErrorCode::kUnavailable) return loaded;
    return Error{ErrorCode::kInvalid, loaded.error().message};
  }
  // All of a step is read first, so that a bad shard leaves the model as it was.
  const Result<Shards> step = ReadPayload(archive_.store(), payload);
  HW_TRY(step);
  model_.Apply(*step, rule, sealed);
  return {};
}

// The checkpoints are sound, since each copy for them was checked.
void Applier::Reload(std::uint64_t version) {
  context_.log.error(
      "the model has changed in this machine's memory since version {}; rebuilding it from the "
      "disk. Check the memory",
      version);
  checkpointer_.Forget();
  held_.reset();
}

void Applier::Distrust(std::uint64_t trusted_through) {
  checkpointer_.Forget();
  std::vector<Digest> suspect;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.id.kind == PayloadKind::kCheckpoint && entry.id.version > trusted_through) {
      suspect.push_back(name);
    }
  }
  for (const Digest& name : suspect) archive_.SetAside(name);
  held_.reset();
  kept_.reset();
  from_kept_ = false;
}

}  // namespace headwater
