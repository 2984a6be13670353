#include "global/stripe/combiner.h"

#include <algorithm>

#include "base/convert.h"
#include "base/digest.h"
#include "global/leader/open_cut.h"
#include "global/leader/rests.h"

namespace headwater {
namespace {

constexpr Duration kQuietBeforeRepair = std::chrono::milliseconds(1500);
constexpr std::ptrdiff_t kMostDeltasOfRegion = 4;
// A hub that is further behind than this fetches what it lacks, so that no queue grows for it.
constexpr std::uint64_t kVersionsBroadcast = 2;

}  // namespace

Combiner::Combiner(const StripeContext& context, Archive& archive)
    : context_(context), archive_(archive), flows_(kMaxRegions) {}

void Combiner::OnAgenda(const proto::Agenda& agenda) {
  // The noise of the steps that a restore has undone needs no cancelling.
  if (agenda.restored_at() != agenda_.restored_at()) KeepRestsOf({});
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
  // The rests of abandoned steps go before their replacements are mixed.
  RetireTasks();
  for (auto& [name, task] : tasks_) {
    for (std::uint32_t shard = 0; shard < task.step.shards; ++shard) MixIfReady(task, shard);
  }
}

void Combiner::Retire() {
  for (const auto& [name, task] : tasks_) {
    if (task.open && !task.cut.proposed()) CancelSlices(name);
  }
}

// Whether the leader has given up this step, or another was chosen in its place.
bool Combiner::Lost(const PayloadId& step) const {
  const StepBook& book = context_.book;
  if (step.version <= book.version())
    return !book.Has(step.version) || book.at(step.version).name != step.name;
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

void Combiner::OnPiece(RegionId from, const DeltaId& delta, std::uint32_t shard, Blob bytes) {
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  if (delta.region != from || !layout || shard >= layout->shards()) return;
  if (context_.book.Judged(NeededUntil(delta))) return;
  // A hub sends its deltas in order. So a later one, which may take long, must not hide a loss.
  if (!LacksPiecesBefore(delta)) flows_[from].pieces_at = context_.now();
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
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  std::vector shares(task.cut.shares().begin(), task.cut.shares().end());
  context_.jobs.Run(
      Queue::kCombine,
      [this, shard, layout, range = layout->shard(shard),
       codec = CodecOf(task.cut, SeedOf({task.step.name.high, task.step.name.low})),
       pieces = std::move(pieces), shares = std::move(shares),
       closing = task.cut.rule().closing()] {
        if (layout->holds_buffers(shard)) {
          return SliceMixer::MixBuffers(layout->PickedIn(range), pieces, shares);
        }
        return mixer_.Mix(shard, range.count, codec, pieces, shares, {layout->seams(), range.first},
                          closing);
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
    KeepRestsOf(lost ? std::vector<std::uint32_t>() : OwnShards());
    return true;
  });
}

std::vector<std::uint32_t> Combiner::OwnShards() const {
  std::vector<std::uint32_t> shards;
  for (int shard = 0; shard < agenda_.owners_size(); ++shard) {
    if (agenda_.owners(shard) == context_.self) shards.push_back(shard);
  }
  return shards;
}

void Combiner::KeepRestsOf(std::vector<std::uint32_t> shards) {
  context_.jobs.Run(Queue::kCombine,
                    [this, shards = std::move(shards)] { mixer_.KeepRestsOf(shards); });
}

void Combiner::Advance(const std::vector<Digest>& needed) {
  const std::optional<std::uint64_t> newest = context_.book.version();
  if (!newest) return;
  RetireTasks();
  while (!broadcasts_.empty() && broadcasts_.begin()->first + kVersionsBroadcast <= *newest) {
    CancelSlices(broadcasts_.begin()->second);
    broadcasts_.erase(broadcasts_.begin());
  }
  std::erase_if(pieces_, [this](const auto& entry) {
    return context_.book.Judged(NeededUntil(entry.first));
  });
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

bool Combiner::LacksPiecesBefore(const DeltaId& delta) const {
  const DeltaId earlier{delta.region, delta.incarnation, delta.sequence - 1};
  const proto::Cut* cut = CutHolding(agenda_, earlier);
  return cut != nullptr && !cut->proposed() && !MissingPieces(earlier, cut->owners()).empty();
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
    // Pieces come before their slices, and the link brings the two together at an even pace.
    const auto owned = static_cast<double>(std::ranges::count(task.cut.owners(), context_.self));
    double missing = entry->missing;
    for (const proto::DeltaId& delta : task.cut.deltas()) {
      missing += static_cast<double>(MissingPieces(FromProto(delta), task.cut.owners()).size());
    }
    const double arrived = entry->id.shards + owned * task.cut.deltas_size() - missing;
    return ToSeconds(context_.now() - task.began_at) * missing / std::max(1.0, arrived);
  }
  return std::nullopt;
}

}  // namespace headwater
