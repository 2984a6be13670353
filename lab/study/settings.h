// What one study runs. Time is counted in the steps of a site at full speed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "config/config.h"
#include "global/leader/update_rule.h"
#include "numeric/panel_rule.h"

namespace headwater::lab {

// The defaults are the product's, on the links of scenarios/halvard.toml.
struct RuleSettings {
  double bits = 1.2;
  double version_steps = 8;
  double seal_lag_steps = 1;  // Seals come this long after each multiple of version_steps.
  double delay_steps = 10.7;  // From a seal until its version is acknowledged.
  // From a seal until regions see the first shard of its step. The others follow evenly over
  // version_steps, and none later than delay_steps.
  double preview_steps = 1.3;
  // Its outer_rate, outer_momentum and own_share. An adaptive beat stretches version_steps.
  ClusterConfig hub{.beat = BeatKind::kFastest};
  OuterTuning outer;
  PanelRule panel;  // As in a hub, it is off with an outer_rate or an outer_momentum.
  std::uint64_t panel_rows = kPanelRows;
  std::uint32_t stripes = 1;  // No panel spans two.
  bool whitens = true;
  // One hub after another loses its codecs' rests, this many versions apart. Zero for never.
  std::uint64_t drop_every = 0;
  // The first region has no WAN between these two times.
  double cut_from = 0;
  double cut_until = 0;
  // What it did meanwhile is multiplied by this, in place of the product's discount.
  std::optional<double> cut_discount;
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
  int round_steps = 2;
  int reply_steps = 1;  // From a round's close until sites have its model.
  int lan_bits = 32;
  int model_bits = 32;
  int loss_every = 48;
  bool synchronous = false;
  std::size_t threads = 1;
  RuleSettings rule;
};

}  // namespace headwater::lab
