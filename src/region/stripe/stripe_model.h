// Makes the head's passes on one stripe's vectors.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "config/config.h"
#include "proto/region_link.pb.h"
#include "region/regional_tier.h"
#include "region/stripe/regional_vectors.h"

namespace headwater::regional {

// One thread may Run passes while another makes the calls of a RegionalStripe.
class StripeModel {
 public:
  struct Work {
    proto::RegionPass pass;
    std::shared_ptr<const Layout> layout;  // Of pass.model, if it has one.
    std::vector<WeightedUpdate> updates;
  };
  struct Done {
    proto::RegionReport::Passed report;
    std::shared_ptr<const EncodedModel> model;  // Of a fold or a copy.
    std::optional<FirstWeights> first_weights;
  };

  StripeModel(const ClusterConfig& config, StripeId stripe, VectorMemory memory = {});

  // Nothing else may run. It can then only be destroyed.
  VectorMemory TakeMemory() { return vectors_ ? vectors_->TakeMemory() : std::move(memory_); }

  void Reset(const Layout& layout);
  void SetGain(float gain) { gain_ = gain; }
  // These require vectors, unless the work brings a layout or is NOTHING.
  SealedDelta Seal(const SealOrder& order) { return vectors_.value().shared().Seal(order); }
  std::vector<Blob> TakeRest(const SealOrder& order) {
    return vectors_.value().shared().TakeRest(order);
  }
  void Edit(std::span<const Tile> tiles, const RegionalStripe::Change& change) {
    vectors_.value().shared().Edit(tiles, change);
  }
  Done Run(const Work& work);

 private:
  [[nodiscard]] FirstWeights FirstWeightsOf(const Work& work) const;

  StripeId stripe_;
  std::uint32_t stripes_;
  Codec codec_;
  std::optional<PanelRule> rule_;
  std::atomic<float> gain_ = 1;
  VectorMemory memory_;  // Until there are vectors.
  std::optional<RegionalVectors> vectors_;
};

}  // namespace headwater::regional
