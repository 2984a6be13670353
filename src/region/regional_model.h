// The regional model and the open delta: which updates enter them, and with what weight.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/config.h"
#include "region/regional_tier.h"
#include "region/regional_vectors.h"
#include "region/screen.h"

namespace headwater::regional {

// A new P.
struct Publication {
  std::shared_ptr<const Layout> layout;
  RegionalLabel label;
  std::shared_ptr<const EncodedModel> difference;  // Null if sites must fetch it whole.
  std::optional<Digest> digest;                    // Of P, if a site's own weights may be it.
  std::vector<UpdateOutcome> outcomes;
};

// Use it from one thread at a time. Most calls make a pass over the vectors.
class RegionalModel {
 public:
  using Predict = std::function<void(std::span<const float>, std::span<float>)>;

  RegionalModel(const ClusterConfig& config, std::uint64_t hub_nonce);

  // Takes a site's P as R. Does nothing once a version was adopted, or if the site's is no newer.
  std::optional<Publication> Resume(const SiteUpdate& weights, const RegionalLabel& label);
  // As RegionalTier::Adopt. Returns whether it took effect, and sets `first` if P starts anew.
  bool Adopt(const std::shared_ptr<const Layout>& layout, const Version& version,
             const Progress& progress, const Predict& predict, std::optional<Publication>& first);
  void Revise(const Predict& predict);

  // These three require a model. Gathered updates enter it with the next Fold.
  void Gather(std::span<const SiteUpdate> updates);
  Publication Fold(std::span<const SiteUpdate> updates, double seconds);
  [[nodiscard]] std::shared_ptr<const EncodedModel> Whole() const;

  [[nodiscard]] bool exists() const { return vectors_.has_value(); }
  [[nodiscard]] std::optional<std::uint64_t> open_base() const;
  ClosedDelta Close(const std::function<void(std::span<float>)>& take);

 private:
  // An update of the open round.
  struct Entry {
    UpdateOutcome outcome;
    double weight = 0;                          // Tokens a round.
    double steps = 0;                           // A round.
    std::optional<std::uint64_t> base_version;  // Empty if it has no bound.
  };

  // Makes entries of `updates`, and returns those that pass, weighted by tokens a round.
  std::vector<WeightedUpdate> Enter(std::span<const SiteUpdate> updates);
  [[nodiscard]] std::string CheckBase(std::optional<std::uint64_t> base_version) const;
  void DropGatheredIfStale();
  std::vector<UpdateOutcome> Account(double total_weight, double seconds);
  void Reset(const std::shared_ptr<const Layout>& layout);
  // R was just rewritten from this version.
  void Hold(const Version& version, const Progress& progress);
  Publication PublishExactly();
  Publication Label(std::vector<EncodedChunk> difference);

  Codec codec_;
  std::uint64_t max_staleness_;
  std::optional<RegionalVectors> vectors_;
  bool adopted_ = false;
  Version version_;  // Of R.
  Progress progress_;
  RegionalLabel label_;  // Of P.
  Screen screen_;
  std::vector<Entry> round_;
  std::uint64_t sequence_ = 1;
  std::optional<ClosedDelta> open_;
};

}  // namespace headwater::regional
