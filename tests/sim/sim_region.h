// The regional tier of a simulated hub.
#pragma once

#include <functional>
#include <memory>

#include "region/regional_tier.h"
#include "region/stripe/shared_vectors.h"
#include "sim/model_checker.h"
#include "sim/world.h"

namespace headwater::sim {

// It shows the model's checker each delta, verdict and version.
class SimRegion : public RegionalTier {
 public:
  struct Context {
    World& world;
    ModelChecker& checker;
    HostId host = 0;
    std::function<Floats()> weights;  // The global weights of all stripes.
    std::function<Floats()> sketch;   // Empty unless the region trains from one.
    // Whether the hub ordered the adoption with no leader, from a disk that may be old or replaced.
    std::function<bool()> in_doubt;
  };
  using Maker = std::function<std::unique_ptr<SimRegion>(Context)>;

  explicit SimRegion(Context context);

  // At each tick of the head.
  virtual void Train() = 0;
  virtual RegionalStripe& stripe(StripeId stripe) = 0;
  [[nodiscard]] std::optional<std::uint64_t> adopted() const { return adopted_; }
  [[nodiscard]] bool all_judged() const { return !view().open_base && judged_ == closed_; }

 protected:
  void NoteGrant(std::uint64_t incarnation);
  // Notes work in `marks`, and returns its mark: `weight`, or a buffer's new value, or 0 for none.
  float NoteMark(const Layout& layout, std::uint64_t place, float weight,
                 std::span<float> marks) const;
  DeltaId NoteClosed(const ClosedDelta& work, std::span<const float> values);
  void NoteJudged(const proto::Judgement& judgement);
  void NoteAdopted(const Version& version);

  [[nodiscard]] World& world() const { return context_.world; }
  [[nodiscard]] ModelChecker& checker() const { return context_.checker; }
  [[nodiscard]] HostId host() const { return context_.host; }
  [[nodiscard]] RegionId region() const { return world().RegionOf(host()); }
  [[nodiscard]] std::uint64_t closed() const { return closed_; }

 private:
  Context context_;
  std::uint64_t shown_;  // By the region's processes before this one.
  std::optional<std::uint64_t> adopted_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t closed_ = 0;
  std::uint64_t judged_ = 0;
};

// Makes a mark of NoteMark's at a place of the stripe.
void Mark(regional::SharedVectors& shared, std::uint64_t place, float mark);

// One stripe's part of `whole`.
FirstWeights StripeOf(const FirstWeights& whole, StripeId stripe, std::uint32_t stripes);

}  // namespace headwater::sim
