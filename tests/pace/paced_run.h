// Hubs in the simulator's world, on links that are as busy as Halvard's, with deltas that take the
// bytes that real ones would.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/layout.h"
#include "config/config.h"
#include "global/head/head.h"
#include "sim/model_checker.h"
#include "sim/sim_region.h"
#include "sim/world.h"

namespace headwater::sim {

class PacedRun {
 public:
  struct Applied {
    double at_s = 0;
    RegionId region = 0;
    std::uint64_t age = 0;  // In versions.
    std::uint64_t tokens = 0;
  };
  struct Periods {
    double mean_s = 0;
    double longest_s = 0;
  };

  // The first five regions are replicas. Hubs start with the first RunUntil.
  explicit PacedRun(std::size_t regions, bool spares = false, std::uint32_t stripes = 1);

  void RunUntil(double at_s);
  void SetLink(RegionId region, double share_of_usual);
  void SetDelay(RegionId from, RegionId to, Duration delay) { world_.link(from, to).delay = delay; }
  void SetStep(RegionId region, double step_s) { step_s_[region] = step_s; }
  void SlowDisk(RegionId region, double step_write_s) {
    world_.machine(region).step_job_delay = FromSeconds(step_write_s);
  }
  void SlowCombining(RegionId region, double slice_s) {
    world_.machine(region).combine_job_delay = FromSeconds(slice_s);
  }
  void Cut(RegionId one, RegionId other, double for_s);
  void CutOff(RegionId region, double for_s);
  // Its sites stay, and take no more steps.
  void Hang(RegionId region) { world_.machine(region).hung_until = Instant::max(); }
  void Restart(RegionId region, double after_s);
  // It comes after whatever was asked for earlier, and is due at the same time.
  void After(double after_s, const std::function<void()>& call) {
    world_.After(FromSeconds(after_s), call);
  }
  void Reboot(RegionId region, double after_s);
  // Its process ends, while the head runs on.
  void RestartWorker(RegionId region, StripeId stripe, double after_s);
  // Requires spares. One takes the head's place, with a copy that is one version behind.
  void TakeOver(RegionId region, double after_s);
  // The same with an empty disk.
  void TakeOverCold(RegionId region, double after_s);
  // Calls `edit` on each tile of the model that its sites train from.
  void EditModel(RegionId region, const std::function<void(std::span<float>)>& edit);

  [[nodiscard]] RegionId leader();
  [[nodiscard]] Head& head(RegionId region);
  [[nodiscard]] SimRegion& region(RegionId region);
  [[nodiscard]] const Ledger& ledger() const { return chosen_; }
  // Between versions, and up to `to_s` for the longest.
  [[nodiscard]] Periods PeriodsIn(double from_s, double to_s) const;
  [[nodiscard]] std::vector<Applied> AppliedIn(RegionId region, double from_s, double to_s) const;
  // The region's applied tokens, each at its discount.
  [[nodiscard]] double Counted(RegionId region, double from_s, double to_s) const;
  // The share of the region's judged tokens that counted, each at its discount. Zero if its work
  // was in fewer versions than every second one.
  [[nodiscard]] double Kept(RegionId region, double from_s, double to_s) const;
  // What the usual link needs for the steps of the versions in that time.
  [[nodiscard]] double StepsS(double from_s, double to_s) const;

 private:
  struct Made {
    double at_s = 0;
    std::uint64_t bytes = 0;
  };

  void Start(RegionId region);
  void Record(const Ledger& ledger);
  [[nodiscard]] double now_s() const { return ToSeconds(world_.now() - began_at_); }

  ClusterConfig config_;
  std::shared_ptr<const Layout> layout_;
  std::vector<double> step_s_;
  World world_;
  Instant began_at_;
  Ledger chosen_;
  ModelChecker checker_;
  std::vector<Made> versions_;
  std::vector<Applied> applied_;
  std::vector<Applied> refused_;
};

}  // namespace headwater::sim
