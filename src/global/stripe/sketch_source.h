// Gives the hubs that are far behind their sketches of this hub's model. See sketch.h.
#pragma once

#include <map>
#include <vector>

#include "global/stripe/global_model.h"
#include "global/stripe/sketch_pieces.h"
#include "global/stripe/stripe_context.h"
#include "global/stripe/version_source.h"

namespace headwater {

// One shard of one peer's sketch, as the peer will hold it once it has the last frame.
class SketchCoder {
 public:
  struct Frame {
    proto::SketchFrame header;
    Blob body;
  };

  // The frame that follows the one named `held`. If that one isn't known, the shard starts again
  // from the `offered` pieces that `then` has too, which is the shard at that version. Without it,
  // the model stands in. `rule` made the model's version.
  const Frame& Next(const GlobalModel& model, const proto::OuterRule& rule, std::uint32_t shard,
                    std::uint64_t held, double bits, const SketchOffer& offered = {},
                    std::span<const float> then = {});

 private:
  void Start(const GlobalModel& model, std::uint32_t shard, const SketchOffer& offered,
             std::span<const float> then);

  Floats sent_;
  SketchOffer offered_;  // For the last frame.
  Frame last_;
};

class SketchSource {
 public:
  // `model` is only for jobs on Queue::kModel.
  SketchSource(const StripeContext& context, const GlobalModel& model, VersionSource& versions)
      : context_(context), model_(model), versions_(versions) {}

  void OnWant(RegionId from, const proto::WantSketch& want);
  // `sound` is the model's version, if the hub may show it.
  void Advance(std::optional<std::uint64_t> sound);

 private:
  struct Peer {
    std::optional<proto::WantSketch> waiting;
    Instant asked_at;
    // By shard. Only for jobs.
    std::shared_ptr<std::vector<SketchCoder>> coders;
    // For the shards that it offers pieces of: their version, and that version's values until the
    // answer. A request that is repeated then needs no replay.
    std::map<std::uint32_t, std::uint64_t> replayed;
    std::map<std::uint32_t, Blob> starts;
    bool replaying = false;
  };

  // Returns whether the answer must wait for that.
  bool ReplayOffered(RegionId to, Peer& peer);
  void Answer(RegionId to, Peer& peer, const proto::OuterRule& rule);

  const StripeContext& context_;
  const GlobalModel& model_;
  VersionSource& versions_;
  std::map<RegionId, Peer> peers_;
};

}  // namespace headwater
