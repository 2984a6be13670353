// What one study runs. Time is counted in the steps of a site at full speed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace headwater::lab {

struct RuleSettings {
  double bits = 4;
  double version_steps = 27;
  double seal_lag_steps = 1;  // Seals come this long after each multiple of version_steps.
  double delay_steps = 30;    // From a seal until its version is acknowledged.
  // From a seal until regions see the first shard of its step. The others follow evenly over
  // version_steps. Without it, they see all of it when it is acknowledged.
  std::optional<double> preview_steps;
  std::size_t fragments = 1;  // Parts of the model that are sealed in turn.
  float outer_rate = 0.5F;
  float outer_momentum = 0.9F;
  float own_share = 0.7F;
  float look_ahead = 0.405F;    // On the outer momentum.
  float look_ahead_growth = 0;  // What it gains from one version to the next.
  float pull = 1;               // How far a version moves a region towards its prediction.
  float round_rate = 1;         // On each regional round's step.
};

struct StudySettings {
  std::uint64_t values = 10'000'000;
  std::uint64_t seed = 1;
  std::vector<std::size_t> sites = std::vector<std::size_t>(8, 12);  // Of each region.
  double slowdown = 1.5;                                             // Of each region's first site.
  double data_skew = 0;
  double rate_factor = 1;  // On the stand-in's own learning rate.
  double decay_steps = 0;
  int steps = 1200;
  int round_steps = 4;
  int reply_steps = 1;  // From a round's close until sites have its model.
  int loss_every = 48;
  bool synchronous = false;
  std::size_t threads = 1;
  RuleSettings rule;
};

}  // namespace headwater::lab
