#include "global/stripe/scatter.h"

#include <algorithm>

#include "base/convert.h"
#include "global/leader/open_cut.h"
#include "global/leader/rests.h"

namespace headwater {

Scatter::Scatter(const StripeContext& context, Combiner& combiner)
    : context_(context), combiner_(combiner) {}

void Scatter::Add(const DeltaId& delta, std::uint64_t aimed_version, Shards pieces) {
  const std::size_t shards = pieces.size();
  deltas_[delta] = {aimed_version, std::move(pieces), std::vector<std::optional<RegionId>>(shards)};
}

void Scatter::DropJudged() {
  std::erase_if(deltas_, [this](const auto& entry) {
    if (!context_.book.Judged(NeededUntil(entry.first))) return false;
    Cancel(entry.first);
    return true;
  });
}

void Scatter::DropAll() {
  for (const auto& [id, delta] : std::exchange(deltas_, {})) Cancel(id);
}

void Scatter::Cancel(const DeltaId& delta) {
  for (std::uint32_t shard = 0; shard < context_.book.layout()->shards(); ++shard)
    context_.wan.Cancel(PieceGroup(delta.sequence, shard));
}

void Scatter::Follow(const proto::Agenda& agenda) {
  std::uint64_t next_version = agenda.next_version();
  for (auto& [id, delta] : deltas_) {
    delta.follows_agenda = false;
    const proto::Cut* cut = CutHolding(agenda, id);
    if (cut == nullptr && IsRest(id)) continue;
    const auto& owners = cut != nullptr ? cut->owners() : agenda.owners();
    if (std::cmp_not_equal(owners.size(), delta.pieces.size())) continue;
    // It is in a version that this hub has yet to hear of, or is about to be refused.
    if (cut == nullptr && agenda.chosen_version() > context_.book.version()) continue;
    delta.follows_agenda = true;
    // A cut that is made again may take it sooner, or pass it over. Off the beat, a delta gets into
    // a cut only once it has arrived, so it must not give way for ever.
    if (cut != nullptr) {
      Aim(id, delta, cut->version());
    } else if (!agenda.off_beat()) {
      Aim(id, delta, std::max(delta.aimed_version, next_version));
      next_version = delta.aimed_version + 1;
    }
    for (std::uint32_t shard = 0; shard < delta.pieces.size(); ++shard) {
      const RegionId owner = owners[static_cast<int>(shard)];
      const std::optional<RegionId> former = std::exchange(delta.sent_to[shard], owner);
      if (former == owner) continue;
      if (former) context_.wan.Cancel(PieceGroup(id.sequence, shard));
      Send(id, delta, shard, owner);
    }
  }
}

void Scatter::Aim(const DeltaId& id, Outgoing& delta, std::uint64_t version) {
  if (std::exchange(delta.aimed_version, version) == version) return;
  for (std::uint32_t shard = 0; shard < delta.pieces.size(); ++shard) {
    context_.wan.Reorder(PieceGroup(id.sequence, shard),
                         PieceOrder(version, shard, context_.regions()));
  }
}

void Scatter::OnWant(RegionId from, const proto::WantPieces& want) {
  const auto found = deltas_.find(FromProto(want.delta()));
  if (found == deltas_.end()) return;
  const auto& [id, delta] = *found;
  for (const std::uint32_t shard : want.shards()) {
    if (shard >= delta.pieces.size()) continue;
    // A hub with an older agenda no longer owns the shard, and one with a newer will be sent it.
    if (!delta.follows_agenda || delta.sent_to[shard] == from) Send(id, delta, shard, from);
  }
}

void Scatter::Send(const DeltaId& id, const Outgoing& delta, std::uint32_t shard, RegionId owner) {
  if (owner == context_.self) {
    combiner_.OnPiece(owner, id, shard, delta.pieces[shard]);
    return;
  }
  proto::ParcelHeader header;
  *header.mutable_delta() = ToProto(id);
  header.set_shard(shard);
  context_.wan.Send(owner,
                    Parcel{.header = header.SerializeAsString(),
                           .body = delta.pieces[shard],
                           .order = PieceOrder(delta.aimed_version, shard, context_.regions()),
                           .group = PieceGroup(id.sequence, shard)});
}

}  // namespace headwater
