// Makes the head's passes on one stripe's vectors.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/config.h"
#include "proto/region_link.pb.h"
#include "region/regional_tier.h"
#include "region/stripe/regional_vectors.h"

namespace headwater::regional {

// Use it from one thread at a time.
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

  StripeModel(const ClusterConfig& config, StripeId stripe);

  void Reset(const Layout& layout);
  void SetGain(float gain) { gain_ = gain; }
  // These require vectors, unless the work brings a layout or is NOTHING.
  void Edit(const RegionalStripe::Change& change);
  Done Run(const Work& work);

 private:
  [[nodiscard]] FirstWeights FirstWeightsOf(const Work& work) const;

  StripeId stripe_;
  std::uint32_t stripes_;
  Codec codec_;
  std::optional<PanelRule> rule_;
  float gain_ = 1;
  std::optional<RegionalVectors> vectors_;
};

}  // namespace headwater::regional
