// Sends the pieces of this region's deltas to their owners, and keeps them until the verdict.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/combiner.h"

namespace headwater {

class Scatter {
 public:
  Scatter(const StripeContext& context, Combiner& combiner);

  void Add(const DeltaId& delta, std::uint64_t aimed_version, Shards pieces);
  void DropJudged();
  void DropAll();
  // Sends each piece that its owner under `agenda` hasn't been sent.
  void Follow(const proto::Agenda& agenda);
  void OnWant(RegionId from, const proto::WantPieces& want);

 private:
  struct Outgoing {
    std::uint64_t aimed_version = 0;
    Shards pieces;
    std::vector<std::optional<RegionId>> sent_to;
    bool follows_agenda = false;  // Whether those are the owners, for all that this hub knows.
  };

  void Cancel(const DeltaId& delta);
  // Gives its pieces that version's place in the queue.
  void Aim(const DeltaId& id, Outgoing& delta, std::uint64_t version);
  void Send(const DeltaId& id, const Outgoing& delta, std::uint32_t shard, RegionId owner);

  const StripeContext& context_;
  Combiner& combiner_;
  std::map<DeltaId, Outgoing> deltas_;
};

}  // namespace headwater
