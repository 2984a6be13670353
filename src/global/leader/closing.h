// When a run gets its closing version. Once no site trains and all work is judged, each region
// seals what its codec has held back, and the version of those deltas ends the run for now. If no
// region has any, as after a crash, the version has no deltas.
#pragma once

#include <optional>
#include <vector>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

// A run that stops waits for the last deltas of a hub that lacks no more versions than this.
inline constexpr std::uint64_t kLittleBehind = 8;

// Whether the newest version holds work, and is no closing version.
bool AwaitsClosing(const Ledger& ledger);

class Closer {
 public:
  Closer(const Ledger& ledger, const HubRoster& roster) : ledger_(ledger), roster_(roster) {}

  proto::Agenda::Closing Review(Instant now);
  // Whether the closing version is due, and no delta will come for it.
  [[nodiscard]] bool needs_empty_cut() const { return needs_empty_cut_; }
  // The regions whose closing deltas the next cut waits for, so that a stop needs only one.
  [[nodiscard]] const std::vector<RegionId>& awaited() const { return awaited_; }

 private:
  void Gather(std::vector<RegionId> owing, Instant now);
  proto::Agenda::Closing ReviewLedger(Instant idle_since, Instant now);

  const Ledger& ledger_;
  const HubRoster& roster_;
  std::optional<Instant> idle_since_;
  std::optional<Instant> gathering_since_;
  std::vector<RegionId> awaited_;
  bool needs_empty_cut_ = false;
};

}  // namespace headwater
