// The flags of headwater-site. lab/docs/programs.md describes them.
#pragma once

#include <cstdint>
#include <string>

#include "headwater/types.h"
#include "model/corpus.h"

namespace headwater::lab {

struct SiteSettings {
  HubAddress hub;
  std::string name;
  std::string kind = "lm";
  std::uint64_t values = 10'000'000;
  std::uint64_t seed = 1;
  std::uint64_t index = 0;
  std::uint64_t sites = 1;
  DataShare data;
  double step_ms = 400;
  double slowdown = 1;
  double decay_steps = 0;
  std::uint64_t marks = 2048;
  std::uint64_t samples = 0;
  std::uint32_t stripes = 1;
  std::uint32_t rank = 0;
  std::uint32_t ranks = 1;
  std::string first_rank_host;
  std::uint16_t first_rank_port = 0;
  double leave_wait_s = 0;
  std::string record_file;
  std::string state_file;
  std::string control_file;
};

}  // namespace headwater::lab
