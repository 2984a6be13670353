// A regional tier whose every round adds 1 to a few values, at random places. Each stripe folds the
// round in its own time.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "region/regional_tier.h"
#include "sim/model_checker.h"
#include "sim/ports.h"

namespace headwater::sim {

class MarkingRegion : public RegionalTier {
 public:
  struct Sites {
    FirstWeights first;  // The whole vector.
    Duration round{};
  };

  // `weights` gives the global weights of all stripes. Without `sites` the region does no work.
  MarkingRegion(World& world, ModelChecker& checker, HostId host, std::optional<Sites> sites,
                std::function<Floats()> weights);

  // Folds a round, if one is due.
  void Train();
  [[nodiscard]] bool all_judged() const { return !open_ && judged_ == closed_; }
  RegionalStripe& stripe(StripeId stripe) { return stripes_.at(stripe); }

  void WantFirstWeights() override;
  void Grant(std::uint64_t incarnation) override;
  void Judged(std::uint64_t sequence, Verdict verdict) override;
  [[nodiscard]] std::optional<std::uint64_t> OpenBase() const override;
  void SetIntake(Intake intake) override { resting_ = intake != Intake::kAll; }
  [[nodiscard]] bool at_rest() const override { return resting_ && folds_under_way_ == 0; }
  void Hold() override { hold_ = true; }
  [[nodiscard]] bool held() const override { return hold_ && folds_under_way_ == 0; }
  void Release() override { hold_ = false; }
  ClosedDelta Close() override;
  [[nodiscard]] Move MoveOnto(const Layout& layout, const Version& version) const override;
  void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
               const Progress& progress) override;

 private:
  struct Vectors : RegionalStripe {
    Vectors(const MarkingRegion& region, StripeId stripe) : region(region), stripe(stripe) {}
    std::optional<FirstWeights> TakeFirstWeights() override;
    void Reset(const std::shared_ptr<const Layout>& layout) override;
    void Edit(const Change& change) override;
    void SetGain(float /*gain*/) override {}

    const MarkingRegion& region;
    StripeId stripe;
    Floats progress;
  };

  World& world_;
  ModelChecker& checker_;
  HostId host_;
  RegionId region_;
  std::uint64_t shown_;  // No version that it adopts may be older.
  std::optional<Sites> sites_;
  std::function<Floats()> weights_;
  std::deque<Vectors> stripes_;

  bool gave_first_weights_ = false;
  bool hold_ = false;
  bool resting_ = false;
  std::uint32_t folds_under_way_ = 0;
  std::shared_ptr<const Layout> layout_;  // Null until a version is adopted.
  std::uint64_t version_ = 0;
  Floats marks_;  // What the open delta should hold.
  Instant round_at_;
  std::optional<ClosedDelta> open_;
  std::uint64_t incarnation_ = 0;
  std::uint64_t closed_ = 0;
  std::uint64_t judged_ = 0;
};

}  // namespace headwater::sim
