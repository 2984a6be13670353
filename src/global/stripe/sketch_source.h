// Gives the hubs that are far behind their sketches of this hub's model. See sketch.h.
#pragma once

#include <map>
#include <vector>

#include "global/stripe/global_model.h"
#include "global/stripe/sketch_pieces.h"
#include "global/stripe/stripe_context.h"

namespace headwater {

// One shard of one peer's sketch, as the peer will hold it once it has the last frame.
class SketchCoder {
 public:
  struct Frame {
    proto::SketchFrame header;
    Blob body;
  };

  // The frame that follows the one named `held`. If that one isn't known, the shard starts again
  // from the `offered` pieces that the model has too. `rule` made the model's version.
  const Frame& Next(const GlobalModel& model, const proto::OuterRule& rule, std::uint32_t shard,
                    std::uint64_t held, double bits, const PieceDigests& offered = {});

 private:
  void Start(const GlobalModel& model, std::uint32_t shard, const PieceDigests& offered);

  Floats sent_;
  PieceDigests offered_;  // For the last frame.
  Frame last_;
};

class SketchSource {
 public:
  // `model` is only for jobs on Queue::kModel.
  SketchSource(const StripeContext& context, const GlobalModel& model)
      : context_(context), model_(model) {}

  void OnWant(RegionId from, const proto::WantSketch& want);
  // `sound` is the model's version, if the hub may show it.
  void Advance(std::optional<std::uint64_t> sound);

 private:
  struct Peer {
    std::optional<proto::WantSketch> waiting;
    Instant asked_at;
    // By shard. Only for jobs.
    std::shared_ptr<std::vector<SketchCoder>> coders;
  };

  void Answer(RegionId to, Peer& peer, const proto::OuterRule& rule);

  const StripeContext& context_;
  const GlobalModel& model_;
  std::map<RegionId, Peer> peers_;
};

}  // namespace headwater
