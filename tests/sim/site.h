// A site of one or more ranks, each with the client's real Session. They agree on each step's plan,
// but ask for it and carry it out in their own time. It outlives its hub's processes, and has
// faults of its own.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "client/site/session.h"
#include "sim/loader.h"
#include "sim/site_checker.h"
#include "sim/wire.h"
#include "sim/world.h"

namespace headwater::sim {

class SimSite {
 public:
  // Null if no hub answers.
  using Dial = std::function<std::shared_ptr<Wire>()>;

  SimSite(World& world, SiteChecker& checker, std::shared_ptr<const Layout> layout,
          std::string name, Dial dial, Instant faults_end);

  // Its first rank, or each one, takes batches from the run.
  void TakeData(DataOptions options, bool every_rank);
  void Restart();
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Duration step() const { return step_; }

  void Mark();
  // Whether each update from before Mark has its fate, and two more have reached a delta.
  [[nodiscard]] bool informed() const;

 private:
  struct Plan {
    bool seal = true;
    std::uint64_t refused_update = 0;
    std::uint64_t step = 0;  // Of all the site's lives.
  };
  struct Rank {
    std::optional<Session> session;  // Empty while it is down.
    std::uint64_t id = 0;            // Of its session.
    std::shared_ptr<Wire> wire;
    Instant frozen_until;
    Instant next_heartbeat;
    std::optional<proto::Model> download;
    std::uint64_t merged_version = 0;
    Instant busy_until;
    std::optional<Plan> vote;  // It waits for the other ranks'.
    std::optional<Plan> plan;  // Agreed, and yet to be carried out.
    Work work;
    std::optional<Loader> loader;
    std::vector<TrueSample> samples;  // In `work`.
    Part sealed;                      // Its newest update.
    std::uint64_t marked_update = 0;
    std::optional<Instant> leaves_at;
    bool said_leaving = false;
  };

  void Tick();
  void Disturb();
  void Start(Rank& rank);
  static void Stop(Rank& rank);
  static void HangUp(Rank& rank);
  void Talk(Rank& rank);
  void Take(Rank& rank, const proto::ToSite& message);
  void Train(Rank& rank);
  void KeepToRecipe(Rank& rank);
  void Agree();
  [[nodiscard]] Duration Pause() const;
  void Leave(Rank& rank);
  void Seal(Rank& rank);
  static void StartNewWork(Rank& rank);
  [[nodiscard]] std::uint32_t IndexOf(const Rank& rank) const;

  World& world_;
  SiteChecker& checker_;
  std::shared_ptr<const Layout> layout_;
  std::string name_;
  Dial dial_;
  Instant faults_end_;
  Duration step_;
  std::uint64_t step_tokens_;
  double faultiness_;
  std::vector<Rank> ranks_;
  DataOptions data_;
  std::size_t loaders_ = 0;

  std::uint64_t launch_ = 1;
  std::optional<Version> newest_seen_;
  std::uint64_t steps_ = 0;  // Of all its lives.
  std::uint64_t marked_updates_ = 0;
};

}  // namespace headwater::sim
