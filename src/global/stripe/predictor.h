// Keeps R, the model that a region's sites train from, at the best guess of the version that their
// work will be applied to.
//
// A step's slices arrive over a whole period, and it is chosen only after the last. The guess for a
// shard takes in its slice at once, which halves the age of what sites know of the other regions.
// Like the region's own unjudged work, that is only ever part of R. No version holds it until
// chosen. Buffers are the region's newest snapshot until a version has settled it, and then that
// version's.
//
// R moves only part of the way to each new guess, as HoldOf says.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "config/config.h"
#include "global/stripe/global_model.h"
#include "global/stripe/sketch.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"

namespace headwater {

// A step that is being made.
struct ComingStep {
  Digest name;
  std::uint64_t version = 0;
  proto::OuterRule rule;
  std::uint64_t own_sequence = 0;  // This region's delta in it, or zero.
  float own_share = 0;             // That delta's.
  double bits = kLossless.bits;
};

struct ArrivedSlice {
  Digest step;
  std::uint32_t shard = 0;
  Blob bytes;  // It decodes.
};

class Predictor {
 public:
  Predictor(const ClusterConfig& config, const GlobalModel& model);

  // `changes` are as in SealedDelta.
  void AddDelta(std::uint64_t sequence, std::uint64_t base, const Shards& changes,
                double bits = kLossless.bits);
  // `coming` replaces the steps after `chosen_version`.
  void Expect(const std::vector<ComingStep>& coming, std::uint64_t chosen_version);
  void AddSlice(const ArrivedSlice& slice);
  // The model is now at the version that `step` made. Deltas up to `settled_sequence` are in it, or
  // refused. A `sketch` stands in for the model, and has no previews.
  void Follow(const Digest& step, const proto::OuterRule& rule, std::uint64_t settled_sequence,
              const std::optional<Sketched>& sketch = std::nullopt);
  // The cosine between the newest delta and M, from a sample of the parameters.
  [[nodiscard]] double alignment() const { return alignment_; }
  void SetOutlook(const proto::Outlook& outlook) { outlook_ = outlook; }
  // Makes the next Revise write all of R, with no hold.
  void Forget() { shown_.clear(); }

  // Writes the shards of R whose guess has changed, given the progress A that no delta holds yet.
  // `edit` is as RegionalStripe::Edit.
  void Revise(
      const std::function<void(std::span<const Tile>, const RegionalStripe::Change&)>& edit);

 private:
  struct InFlight {
    std::uint64_t sequence = 0;
    std::uint64_t base = 0;
    std::vector<TiledRun> pieces;
  };
  struct Preview {
    ComingStep step;
    std::vector<std::optional<TiledRun>> slices;  // Empty until it has arrived.
  };
  // What a shard's guess rests on.
  struct Basis {
    Digest step;
    std::uint64_t version = 0;
    std::uint64_t settled_sequence = 0;
    // R no longer counts on the deltas up to this, which will be discounted.
    std::uint64_t stale_sequence = 0;
    friend bool operator==(const Basis&, const Basis&) = default;
  };

  [[nodiscard]] std::vector<const Preview*> PreviewsOf(std::uint32_t shard) const;
  // Gives G and M as the previews leave them, and returns the rule of the last step in them.
  const proto::OuterRule& Foresee(const Tile& tile, std::span<float> weights,
                                  std::span<float> momentum) const;
  [[nodiscard]] double MeasureAlignment() const;
  // Only a step that is previewed, and holds a delta of this region, has an echo. Returns the most
  // that R may then keep of its gap.
  float AddEcho(const Tile& tile, std::span<float> sum) const;
  // sum += share * (A + the deltas in flight).
  void AddOwnWork(const Tile& tile, std::span<const float> progress, float share,
                  std::span<float> sum) const;
  void WriteOwnSnapshots(const Tile& tile, std::span<const float> progress,
                         std::span<float> buffers) const;
  void Predict(const Tile& tile, float hold, std::span<const float> progress,
               std::span<float> regional) const;

  const ClusterConfig& config_;
  const GlobalModel& model_;
  std::uint64_t version_ = 0;
  std::shared_ptr<const Floats> sketch_;
  Basis basis_;
  proto::OuterRule rule_;
  proto::Outlook outlook_;
  double alignment_ = 0;
  double delta_bits_ = kLossless.bits;  // Of the newest delta,
  double step_bits_ = kLossless.bits;   // and of the newest step.
  std::deque<InFlight> in_flight_;
  std::map<std::uint64_t, Preview> previews_;  // By version.
  std::vector<Basis> shown_;                   // For each shard.
};

}  // namespace headwater
