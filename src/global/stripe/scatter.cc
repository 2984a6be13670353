#include "global/stripe/scatter.h"

#include <algorithm>
#include <set>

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
  for (RegionId owner = 0; owner < context_.regions(); ++owner)
    context_.wan.Cancel(PieceGroup(delta.sequence, owner));
}

void Scatter::Follow(const proto::Agenda& agenda) {
  for (auto& [id, delta] : deltas_) {
    const proto::Cut* cut = CutHolding(agenda, id);
    if (cut == nullptr && IsRest(id)) continue;
    const auto& owners = cut != nullptr ? cut->owners() : agenda.owners();
    if (std::cmp_not_equal(owners.size(), delta.pieces.size())) continue;
    // It is in a version that this hub has yet to hear of, or is about to be refused.
    if (cut == nullptr && agenda.chosen_version() > context_.book.version()) continue;
    const std::set<RegionId> still_owning(owners.begin(), owners.end());
    for (std::uint32_t shard = 0; shard < delta.pieces.size(); ++shard) {
      const RegionId owner = owners[static_cast<int>(shard)];
      const std::optional<RegionId> former = std::exchange(delta.sent_to[shard], owner);
      if (former == owner) continue;
      if (former && !still_owning.contains(*former)) {
        context_.wan.Cancel(PieceGroup(id.sequence, *former));
      }
      Send(id, delta, shard, owner);
    }
  }
}

void Scatter::OnWant(RegionId from, const proto::WantPieces& want) {
  const auto found = deltas_.find(FromProto(want.delta()));
  if (found == deltas_.end()) return;
  for (const std::uint32_t shard : want.shards()) {
    if (shard < found->second.pieces.size()) Send(found->first, found->second, shard, from);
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
                           .group = PieceGroup(id.sequence, owner)});
}

}  // namespace headwater
