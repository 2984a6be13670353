// All connections between one rank and one life of its hub. Each end reads at its own ticks.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "proto/site.pb.h"

namespace headwater::sim {

// The simulated operator bars only places that are less than kBarredRun past a multiple of this.
inline constexpr std::uint64_t kBarredEvery = 100;
inline constexpr std::uint64_t kBarredRun = 7;

// A sample as its loop was given it.
struct TrueSample {
  std::uint64_t set = 0;  // Its size.
  std::uint64_t index = 0;
  std::uint64_t pass = 0;

  auto operator<=>(const TrueSample&) const = default;
};

// What a rank's part of an update really holds, whatever its offer says. Empty for a gift.
struct Part {
  std::string site;
  std::uint32_t rank = 0;
  std::uint32_t ranks = 1;
  std::uint64_t session = 0;
  std::uint64_t update = 0;
  // Steps are counted over all lives of the site.
  std::uint64_t first_step = 0;
  std::uint64_t steps = 0;
  std::uint64_t tokens = 0;
  std::uint64_t trained_from = 0;
  std::vector<TrueSample> samples;
};

struct Wire {
  std::deque<proto::FromSite> up;
  std::deque<proto::ToSite> down;
  std::vector<Part> uploads;                           // Each goes to all of the rank's stripes.
  std::map<std::uint64_t, std::uint32_t> model_parts;  // How many stripes have sent each round's.
  std::uint32_t stripes = 0;                           // That the rank touches.
  bool closed = false;
};

}  // namespace headwater::sim
