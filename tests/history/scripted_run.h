// Whole hubs in the simulator's world, with the faults and the operator's wishes that a test names.
#pragma once

#include <functional>
#include <vector>

#include "ledger/orders.h"
#include "sim/model_checker.h"
#include "sim/whole_hub.h"

namespace headwater::sim {

class ScriptedRun {
 public:
  struct Options {
    std::size_t regions = 3;
    std::size_t replicas = 3;  // The first regions.
    std::uint64_t values = 4000;
    std::uint32_t marks = 1;  // As in MarkingRegion::Sites.
    std::uint32_t history = 2;
    bool striped = false;
    std::uint64_t seed = 1;
    bool spares = false;  // The hubs have some, which never start.
  };
  static constexpr std::uint64_t kCheckpointEvery = 8;

  // The hubs start when time first passes. A version takes about a second.
  explicit ScriptedRun(const Options& options);

  // Returns whether `done` came true within that time.
  [[nodiscard]] bool Until(const std::function<bool()>& done, double limit_s = 120);
  void Pass(double seconds);
  // Until the ledger has so many more versions.
  [[nodiscard]] bool Advance(std::uint64_t versions);
  // Until no work is left, and every running hub serves the last version.
  [[nodiscard]] bool Drain();
  void Resume();
  // Repeats the order as a command does, until it is settled and a pin is stored, or the hub
  // refuses.
  Status Submit(RegionId region, proto::Order order);
  Status Pin(RegionId region, VersionNumber version) {
    return Submit(region, PinOrder(version, true));
  }
  Status Unpin(RegionId region, VersionNumber version) {
    return Submit(region, PinOrder(version, false));
  }
  Status Restore(RegionId region, VersionNumber version) {
    return Submit(region, RestoreOrder(version));
  }
  // Hands the order to the hub once, from a sender that has seen the whole ledger.
  Result<proto::OrderState> Ask(RegionId region, proto::Order order);

  void Start(RegionId region);
  void Kill(RegionId region) { world_.Kill(region); }
  // Kills the hub, and starts it on an empty disk.
  void ReplaceDisk(RegionId region);
  // `watch` is called after each step of any hub.
  void Watch(std::function<void(RegionId)> watch) { watch_ = std::move(watch); }

  World& world() { return world_; }
  // For the hub's next start.
  ClusterConfig& config(RegionId region) { return configs_[region]; }
  Head& head(RegionId region);
  // The version that the region trains from, under the hub's running process.
  [[nodiscard]] std::optional<std::uint64_t> adopted(RegionId region);
  [[nodiscard]] const Ledger& ledger() const { return chosen_; }
  [[nodiscard]] VersionNumber version() const { return chosen_.version().value_or(0); }
  [[nodiscard]] const KeptVersions& kept() const { return *chosen_.tip().kept; }
  [[nodiscard]] Digest CheckpointOf(VersionNumber version) const;
  // Whether the hub's disks have all of that version's checkpoint.
  [[nodiscard]] bool Holds(RegionId region, VersionNumber version);

 private:
  void OnStep(RegionId region);
  [[nodiscard]] std::vector<RegionId> Running();

  World world_;
  std::vector<ClusterConfig> configs_;
  std::shared_ptr<const Layout> layout_;
  std::uint32_t marks_;
  Ledger chosen_;
  ModelChecker checker_;
  std::function<void(RegionId)> watch_;
};

}  // namespace headwater::sim
