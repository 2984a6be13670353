// A regional tier whose every round adds 1 to a few values, at random places.
#pragma once

#include <functional>
#include <optional>

#include "region/regional_tier.h"
#include "sim/model_checker.h"
#include "sim/world.h"

namespace headwater::sim {

class MarkingRegion : public RegionalTier {
 public:
  struct Sites {
    FirstWeights first;
    Duration round{};
  };

  // `weights` gives the hub's global weights. Without `sites` the region does no work.
  MarkingRegion(World& world, ModelChecker& checker, RegionId region, std::optional<Sites> sites,
                std::function<std::span<const float>()> weights);

  // Folds a round, if one is due.
  void Train();

  std::optional<FirstWeights> TakeFirstWeights() override;
  void Grant(std::uint64_t incarnation) override;
  [[nodiscard]] std::optional<std::uint64_t> OpenBase() const override;
  ClosedDelta Close(const std::function<void(std::span<float>)>& take) override;
  void Adopt(const std::shared_ptr<const Layout>& layout, const Version& version,
             const Progress& progress,
             const std::function<void(std::span<const float>, std::span<float>)>& predict) override;
  void Revise(
      const std::function<void(std::span<const float>, std::span<float>)>& predict) override;
  void Judged(std::uint64_t sequence, Verdict verdict) override;

 private:
  World& world_;
  ModelChecker& checker_;
  RegionId region_;
  std::optional<Sites> sites_;
  std::function<std::span<const float>()> weights_;

  std::shared_ptr<const Layout> layout_;  // Null until a version is adopted.
  std::uint64_t version_ = 0;
  Floats progress_;
  Instant round_at_;
  std::optional<ClosedDelta> open_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t closed_ = 0;
  std::uint64_t judged_ = 0;
};

}  // namespace headwater::sim
