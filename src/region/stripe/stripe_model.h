// Makes the head's passes on one stripe's vectors.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "config/config.h"
#include "proto/region_link.pb.h"
#include "region/regional_tier.h"
#include "region/stripe/decay_book.h"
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

  StripeModel(const ClusterConfig& config, StripeId stripe);

  // Does the work of the first Reset ahead of it. A page's first use can take seconds for each GB
  // in a virtual machine. Does nothing once there are vectors.
  void Prepare(const Layout& layout);
  void Reset(const Layout& layout);
  void SetGain(float gain) { gain_ = gain; }
  // These require vectors, unless the work brings a layout or is NOTHING.
  void CloseDecay(std::optional<float> gain);
  SealedDelta Seal(const SealOrder& order);
  void Settle(std::uint64_t sequence, double kept) {
    vectors_.value().shared().Settle(sequence, kept);
  }
  std::vector<Blob> TakeRest(const SealOrder& order) {
    return vectors_.value().shared().TakeRest(order);
  }
  void Edit(std::span<const Tile> tiles, const RegionalStripe::Change& change) {
    vectors_.value().shared().Edit(tiles, change);
  }
  // A RESUME with no update goes on from the `kept` P of an earlier shift, or else from its own.
  Done Run(const Work& work, Floats kept = {});
  Floats TakePublished() { return vectors_.value().TakePublished(); }

 private:
  [[nodiscard]] FirstWeights FirstWeightsOf(const Work& work) const;

  StripeId stripe_;
  std::uint32_t stripes_;
  Codec codec_;
  std::optional<PanelRule> rule_;
  std::atomic<float> gain_ = 1;
  DecayBook decay_;
  std::mutex making_;  // Prepare may run beside the other thread's Reset.
  std::optional<RegionalVectors> vectors_;
  std::string prepared_for_;  // A ModelSpec. Empty once the vectors may have been used.
};

}  // namespace headwater::regional
