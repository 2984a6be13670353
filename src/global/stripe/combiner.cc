#include "global/stripe/combiner.h"

#include <algorithm>

#include "base/convert.h"
#include "base/digest.h"
#include "global/leader/open_cut.h"
#include "numeric/residual.h"
#include "work/lateness.h"

namespace headwater {
namespace {

constexpr Duration kQuietBeforeRepair = std::chrono::milliseconds(1500);
constexpr std::ptrdiff_t kMostDeltasOfRegion = 4;
// A hub that is further behind than this fetches what it lacks, so that no queue grows for it.
constexpr std::uint64_t kVersionsBroadcast = 2;

}  // namespace

Combiner::Combiner(const StripeContext& context, Archive& archive, ResidualKeeper& keeper)
    : context_(context), archive_(archive), keeper_(keeper), flows_(kMaxRegions) {}

void Combiner::OnAgenda(const proto::Agenda& agenda) {
  // What the codec held back of the steps before a restore must not follow it.
  if (agenda.restored_at() != agenda_.restored_at()) {
    context_.jobs.Run(Queue::kCombine, [this, shards = std::exchange(residuals_, {})] {
      mixer_ = SliceMixer();
      for (const auto& [shard, version] : shards) keeper_.Release(shard);
    });
  }
  for (const RegionId region : agenda.fetching()) {
    if (GetsSlices(region)) CancelSlicesFor(region);
  }
  agenda_ = agenda;
  for (auto& [name, task] : tasks_) task.open = false;
  for (const proto::Cut& cut : agenda.cuts()) {
    const Digest name = StepName(agenda.ballot(), cut.serial());
    const auto [found, added] = tasks_.try_emplace(name);
    Task& task = found->second;
    task.open = true;
    if (!added) continue;
    const auto shards = static_cast<std::uint32_t>(cut.owners_size());
    task = {cut, {name, PayloadKind::kStep, cut.version(), shards}, {}, context_.now()};
    for (const RegionId owner : cut.owners()) {
      task.mixed.push_back(cut.proposed() || owner != context_.self);
    }
  }
  // Residuals of abandoned steps go back before their replacements are mixed.
  RetireTasks();
  for (auto& [name, task] : tasks_) {
    for (std::uint32_t shard = 0; shard < task.step.shards; ++shard) MixIfReady(task, shard);
  }
}

// Whether the leader has given up this step, or another was chosen in its place.
bool Combiner::Lost(const PayloadId& step) const {
  const StepBook& book = context_.book;
  if (step.version <= book.version()) return book.at(step.version).name != step.name;
  const auto task = tasks_.find(step.name);
  return step.version > agenda_.chosen_version() && (task == tasks_.end() || !task->second.open) &&
         step.name <= StepName(agenda_.ballot(), agenda_.last_serial());
}

bool Combiner::GetsSlices(RegionId region) const {
  return std::ranges::count(agenda_.far_behind(), region) == 0 &&
         std::ranges::count(agenda_.fetching(), region) == 0;
}

void Combiner::CancelSlices(const Digest& step) {
  for (RegionId to = 0; to < context_.regions(); ++to) context_.wan.Cancel(SliceGroup(step, to));
}

void Combiner::CancelSlicesFor(RegionId to) {
  for (const auto& [version, step] : broadcasts_) context_.wan.Cancel(SliceGroup(step, to));
  for (const auto& [step, task] : tasks_) context_.wan.Cancel(SliceGroup(step, to));
}

void Combiner::OnPiece(RegionId from, const DeltaId& delta, std::uint32_t shard, Blob bytes,
                       std::uint64_t handover) {
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  if (delta.region != from || !layout || shard >= layout->shards()) return;
  if (delta.incarnation == kResidualIncarnation) {
    const std::uint64_t id = handover != 0 ? handover : DigestOf(*bytes).low + shard;
    return OnResidual(from, {id, shard, delta.sequence}, std::move(bytes));
  }
  if (context_.book.Judged(delta)) return;
  flows_[from].pieces_at = context_.now();
  pieces_[delta].try_emplace(shard, std::move(bytes));
  const auto oldest = pieces_.lower_bound({from, 0, 0});
  if (std::distance(oldest, pieces_.lower_bound({from + 1, 0, 0})) > kMostDeltasOfRegion) {
    pieces_.erase(oldest);
  }
  for (auto& [name, task] : tasks_) MixIfReady(task, shard);
}

void Combiner::OnSlice(RegionId from, const PayloadId& step, std::uint32_t shard, Blob bytes) {
  flows_[from].slices_at = context_.now();
  if (step.kind != PayloadKind::kStep || step.version == 0 || Lost(step)) return;
  archive_.Add(step, shard, std::move(bytes), Archive::Source::kOwner);
}

Blob Combiner::Piece(const DeltaId& delta, std::uint32_t shard) const {
  const auto pieces = pieces_.find(delta);
  if (pieces == pieces_.end()) return nullptr;
  const auto piece = pieces->second.find(shard);
  return piece == pieces->second.end() ? nullptr : piece->second;
}

void Combiner::MixIfReady(Task& task, std::uint32_t shard) {
  if (!task.open || task.mixed[shard]) return;
  Shards pieces;
  for (const proto::DeltaId& delta : task.cut.deltas()) {
    pieces.push_back(Piece(FromProto(delta), shard));
    if (!pieces.back()) return;
  }
  task.mixed[shard] = true;
  residuals_[shard] = task.step.version;
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  std::vector shares(task.cut.shares().begin(), task.cut.shares().end());
  for (const std::uint32_t index : task.cut.old_buffers()) {
    if (layout->holds_buffers(shard) && index < shares.size()) shares[index] = 0;
  }
  context_.jobs.Run(
      Queue::kCombine,
      [this, step = task.step, shard, layout, range = layout->shard(shard),
       codec = CodecOf(task.cut), pieces = std::move(pieces), shares = std::move(shares)] {
        if (layout->holds_buffers(shard)) {
          return SliceMixer::MixBuffers(layout->PickedIn(range), pieces, shares);
        }
        const Seams seams{layout->seams(), range.first};
        auto mixed = mixer_.Mix(step.name, shard, range.count, codec, pieces, shares, seams);
        if (mixed.slice) {
          keeper_.KeepMixed(step.name, step.version, shard,
                            HoldsWorkBack(codec.bits) ? mixer_.Residual(shard, seams) : nullptr);
        }
        return mixed;
      },
      [this, step = task.step.name, shard](const auto& mixed) { OnMixed(step, shard, mixed); });
}

void Combiner::OnMixed(const Digest& step, std::uint32_t shard, const SliceMixer::Mixed& mixed) {
  const auto found = tasks_.find(step);
  if (found == tasks_.end()) return;
  Task& task = found->second;
  if (!mixed.slice) {
    const DeltaId delta = FromProto(task.cut.deltas(static_cast<int>(mixed.bad_piece)));
    context_.log.error("a piece of delta {} doesn't decode; asking for it again", delta.Text());
    pieces_[delta].erase(shard);
    task.mixed[shard] = false;
    return;
  }
  archive_.Add(task.step, shard, mixed.slice, Archive::Source::kMixed);
  for (RegionId peer = 0; peer < context_.regions(); ++peer) {
    if (peer == context_.self || !GetsSlices(peer)) continue;
    context_.wan.Send(peer, ShardParcel(peer, task.step, shard, mixed.slice, /*fetched=*/false));
  }
}

void Combiner::RetireTasks() {
  std::erase_if(tasks_, [this](const auto& named) {
    const Task& task = named.second;
    const bool lost = Lost(task.step);
    if (!lost && !(task.step.version <= context_.book.version() && !task.open)) return false;
    if (lost) {
      CancelSlices(task.step.name);
    } else {
      broadcasts_[task.step.version] = task.step.name;
    }
    context_.jobs.Run(Queue::kCombine, [this, step = task.step.name, lost] {
      mixer_.Settle(step, !lost);
      keeper_.Settle(step, !lost);
    });
    return true;
  });
  if (succession_ && agenda_.ballot() != 0) Succeed(*std::exchange(succession_, std::nullopt));
  HandOver();
}

// The hub that is to have the shard's residual now.
RegionId Combiner::Heir(std::uint32_t shard) const {
  const auto index = static_cast<int>(shard);
  const auto is_mixed_here = [&](const auto& task) {
    return task.second.cut.owners(index) == context_.self;
  };
  if (index >= agenda_.owners_size() || agenda_.owners(index) >= context_.regions() ||
      std::ranges::any_of(tasks_, is_mixed_here)) {
    return context_.self;
  }
  return agenda_.owners(index);
}

// A residual is more than noise. A slice can be just the largest piece, coded again, which leaves
// all of a small region's delta behind. So it follows its shard to the next owner.
void Combiner::HandOver() {
  std::erase_if(residuals_, [this](const auto& entry) {
    const std::uint32_t shard = entry.first;
    const RegionId heir = Heir(shard);
    if (heir == context_.self) return false;
    // A step that was abandoned has left nothing.
    const std::uint64_t version =
        std::min(entry.second, std::max(context_.book.version().value(), agenda_.chosen_version()));
    context_.jobs.Run(
        Queue::kCombine,
        [this, shard, heir, version, counts = StillCounts(version), serial = handovers_.NewSerial(),
         layout = context_.book.layout()] {
          const Blob residual =
              mixer_.Release(shard, {layout->seams(), layout->shard(shard).first});
          if (!residual || !counts) {
            keeper_.Release(shard);
            return std::pair<Handover, Blob>();
          }
          const Handover handover{DigestOf(*residual).low + serial, shard, version};
          keeper_.KeepSent(handover, heir, *residual);
          return std::pair(handover, residual);
        },
        [this, heir](const std::pair<Handover, Blob>& released) {
          const auto& [handover, residual] = released;
          if (residual) handovers_.Send(handover, heir, residual, OrderOfResidual(handover.shard));
        });
    return true;
  });
}

std::uint64_t Combiner::OrderOfResidual(std::uint32_t shard) const {
  return ParcelOrder(agenda_.next_version(), shard, /*piece=*/true);
}

// What the model is owed of the region's deltas joins E too.
void Combiner::Succeed(const proto::Succession& succession) {
  handovers_.OnSuccession(succession.incarnation());
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  for (const ResidualLabel& label : keeper_.FindOwed(context_.book, succession)) {
    const auto take = [this, label] { return keeper_.Take(label); };
    if (!StillCounts(label.version) || !layout || label.shard >= layout->shards()) {
      keeper_.Discard(label);
    } else if (label.kind != ResidualLabel::Kind::kSent) {
      Inherit(label.version, label.shard, label.weight, take);
    } else {
      context_.jobs.Run(Queue::kCombine, take, [this, label](const Blob& residual) {
        const auto heir = static_cast<RegionId>(label.source.low);
        if (!residual || heir >= context_.regions()) return;
        handovers_.Resume(HandoverOf(label), heir, residual, OrderOfResidual(label.shard));
      });
    }
  }
}

void Combiner::OnResidual(RegionId from, const Handover& handover, Blob bytes) {
  if (!handovers_.OnArrival(from, handover)) return;
  if (StillCounts(handover.version)) {
    Inherit(handover.version, handover.shard, 1, [this, handover, bytes = std::move(bytes)] {
      keeper_.KeepArrived(handover, *bytes);
      return bytes;
    });
  }
  context_.jobs.Post(
      Queue::kCombine, [] {}, [this, from, id = handover.id] { handovers_.OnKept(from, id); });
}

// What is left of a version must not follow a restore, or come later than any work may. Until then
// it counts in full, since the ledger has given its deltas their shares.
bool Combiner::StillCounts(std::uint64_t version) const {
  return version > agenda_.restored_at() &&
         !TooOld(version, agenda_.chosen_version(), context_.config.max_staleness);
}

// If the shard is another hub's, it is passed on.
void Combiner::Inherit(std::uint64_t version, std::uint32_t shard, double weight,
                       std::function<Blob()> fetch) {
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  context_.log.debug("shard {} comes with what was held back of version {}", shard, version);
  residuals_[shard] = std::max(residuals_[shard], version);
  context_.jobs.Run(Queue::kCombine, [this, shard, weight, layout, fetch = std::move(fetch)] {
    const Blob bytes = fetch();
    if (!bytes) return;
    mixer_.Inherit(shard, layout->shard(shard).count, *bytes, static_cast<float>(weight));
  });
}

void Combiner::Advance(const std::vector<Digest>& needed) {
  const std::optional<std::uint64_t> newest = context_.book.version();
  if (!newest) return;
  RetireTasks();
  handovers_.Advance(std::bind_front(&Combiner::StillCounts, this));
  while (!broadcasts_.empty() && broadcasts_.begin()->first + kVersionsBroadcast <= *newest) {
    CancelSlices(broadcasts_.begin()->second);
    broadcasts_.erase(broadcasts_.begin());
  }
  std::erase_if(pieces_, [this](const auto& entry) { return context_.book.Judged(entry.first); });
  std::vector<Digest> lost;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.id.kind == PayloadKind::kStep && entry.id.version > *newest && Lost(entry.id) &&
        std::ranges::count(needed, name) == 0) {
      lost.push_back(name);
    }
  }
  for (const Digest& name : lost) archive_.Drop(name);
  Repair();
}

template <typename Owners>
std::vector<std::uint32_t> Combiner::MissingPieces(const DeltaId& delta,
                                                   const Owners& owners) const {
  std::vector<std::uint32_t> missing;
  std::uint32_t shard = 0;
  for (const RegionId owner : owners) {
    if (owner == context_.self && !Piece(delta, shard)) missing.push_back(shard);
    ++shard;
  }
  return missing;
}

std::vector<std::vector<std::uint32_t>> Combiner::MissingSlices(const Task& task) const {
  // An owner may be a region that this hub has yet to hear of.
  std::vector<std::vector<std::uint32_t>> by_owner(
      std::max(context_.regions(), std::ranges::max(task.cut.owners()) + 1));
  const Archive::Entry* entry = archive_.Find(task.step.name);
  for (std::uint32_t shard = 0; shard < task.step.shards; ++shard) {
    if (entry == nullptr || !entry->present[shard]) {
      by_owner[task.cut.owners(static_cast<int>(shard))].push_back(shard);
    }
  }
  return by_owner;
}

// Parcels are lost only when a connection breaks, so a hub that owes some and has gone quiet is
// asked again. It ignores the request for those that are still on their way.
void Combiner::Repair() {
  const Instant now = context_.now();
  const std::vector<Flow> before = flows_;
  const auto quiet = [now](Instant at) { return now - at > kQuietBeforeRepair; };
  const auto want_pieces = [&](const proto::DeltaId& delta, const auto& owners) {
    if (delta.region() == context_.self || !quiet(before[delta.region()].pieces_at)) return;
    const std::vector<std::uint32_t> missing = MissingPieces(FromProto(delta), owners);
    if (missing.empty()) return;
    proto::HubMessage request;
    *request.mutable_want_pieces()->mutable_delta() = delta;
    request.mutable_want_pieces()->mutable_shards()->Add(missing.begin(), missing.end());
    context_.Send(delta.region(), request);
    flows_[delta.region()].pieces_at = now;
  };
  for (const proto::DeltaId& delta : agenda_.late()) {
    if (!context_.book.Judged(FromProto(delta))) {
      want_pieces(delta, agenda_.owners());
    }
  }
  for (const auto& [name, task] : tasks_) {
    if (!task.open || !quiet(task.began_at) || task.step.version <= context_.book.version())
      continue;
    for (const proto::DeltaId& delta : task.cut.deltas()) want_pieces(delta, task.cut.owners());
    if (!GetsSlices(context_.self)) continue;
    const auto by_owner = MissingSlices(task);
    for (RegionId owner = 0; owner < context_.regions(); ++owner) {
      if (owner == context_.self || by_owner[owner].empty() || !quiet(before[owner].slices_at))
        continue;
      proto::HubMessage request;
      *request.mutable_want_shards()->mutable_name() = ToProto(name);
      request.mutable_want_shards()->mutable_shards()->Add(by_owner[owner].begin(),
                                                           by_owner[owner].end());
      request.mutable_want_shards()->set_live(true);
      context_.Send(owner, request);
      flows_[owner].slices_at = now;
    }
  }
}

void Combiner::Describe(proto::StripeReport& report) const {
  report.set_ballot(agenda_.ballot());
  report.set_hands_over(handovers_.sending());
  if (const std::optional<double> remaining_s = RemainingS(agenda_.next_version() - 1)) {
    report.set_arriving_version(agenda_.next_version() - 1);
    report.set_remaining_s(static_cast<float>(*remaining_s));
  }
  for (const auto& [name, task] : tasks_) {
    if (!task.open) continue;
    proto::CutProgress& progress = *report.add_cuts();
    progress.set_serial(task.cut.serial());
    if (const auto stored = archive_.Sealed(name)) *progress.mutable_stored() = *stored;
    for (const proto::DeltaId& delta : task.cut.deltas()) {
      const std::size_t missing = MissingPieces(FromProto(delta), task.cut.owners()).size();
      progress.add_missing_pieces(static_cast<std::uint32_t>(missing));
    }
    for (const auto& missing : MissingSlices(task)) {
      progress.add_missing_slices(static_cast<std::uint32_t>(missing.size()));
    }
  }
  for (const proto::DeltaId& delta : agenda_.late()) {
    if (MissingPieces(FromProto(delta), agenda_.owners()).empty()) *report.add_holds_late() = delta;
  }
}

std::optional<double> Combiner::RemainingS(std::uint64_t version) const {
  for (const auto& [name, task] : tasks_) {
    const Archive::Entry* entry = archive_.Find(name);
    if (!task.open || task.step.version != version || entry == nullptr) continue;
    const double arrived = entry->id.shards - entry->missing;
    return ToSeconds(context_.now() - task.began_at) * entry->missing / std::max(1.0, arrived);
  }
  return std::nullopt;
}

}  // namespace headwater
