// The audit's workload. It uses only the public headers, and records all that it sends and gets.
//
// The model is `lanes` pairs of a parameter, "weights.L", and a buffer, "counts.L", each of `cells`
// zeros. Every step of a run has a cell c of its own. In every lane it adds 1 to weights[c], and
// makes counts[cells - 1 - c] the only 1 of that buffer. With more lanes than stripes, each stripe
// gets a mark of each step, and the mirror puts them with different ranks.
#pragma once

#include <chrono>
#include <cstdint>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

#include "headwater/types.h"

namespace headwater::audit {

using Json = nlohmann::json;

struct SiteSettings {
  std::string name;
  std::uint64_t cells = 0;
  std::uint64_t lanes = 1;
  std::uint64_t first_cell = 0;
  std::uint64_t steps = 0;
  std::uint64_t tokens = 1;
  std::uint32_t ranks = 1;
  double step_s = 0;
  double hang_s = 0;
  bool overlap = false;
  std::uint64_t seen_version = 0;
  std::string seen_digest;  // Empty if it has seen none.
};

// SIGUSR1 poisons the next step, and SIGUSR2 hangs the loop. SIGTERM makes it leave, and wait for
// durability.
int RunSite(const HubAddress& hub, const SiteSettings& settings);

// Runs until it is killed. Lossy weights change everywhere, so their values can be left out.
[[noreturn]] void RunReader(const HubAddress& hub, bool with_weights);

// Of a clock that never jumps.
inline double NowS() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// One line, flushed at once so that it outlives a kill.
inline void Record(const std::string& event, Json fields = Json::object()) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  fields["event"] = event;
  fields["t"] = NowS();
  std::cout << fields.dump() + "\n" << std::flush;
}

}  // namespace headwater::audit
