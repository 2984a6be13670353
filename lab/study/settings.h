// What one study runs. Time is counted in the steps of a site at full speed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace headwater::lab {

struct RuleSettings {
  double bits = 4;
  double version_steps = 27;
  double delay_steps = 30;    // From a seal until every region holds its version.
  std::size_t fragments = 1;  // Parts of the model that are sealed in turn.
  float outer_rate = 0.5F;
  float outer_momentum = 0.9F;
  float own_share = 0.7F;
  float look_ahead = 1;  // In units of outer_rate * outer_momentum^2.
  float pull = 1;  // How far a version moves a region towards its prediction.
  // A round moves the region by round_rate * its step + round_boost * the steps' running mean.
  float round_rate = 1;
  float round_boost = 0;
  float round_momentum = 0.9F;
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
  int loss_every = 48;
  bool synchronous = false;
  std::size_t threads = 1;
  RuleSettings rule;
};

}  // namespace headwater::lab
