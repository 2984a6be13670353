// When a run gets its closing version. Once no site trains and all work is judged, a version with
// no deltas ends the run for now.
#pragma once

#include <optional>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

// A run that stops waits for the open delta of a hub that lacks no more versions than this.
inline constexpr std::uint64_t kLittleBehind = 8;

bool IsDrained(const HubRoster& roster);

// Whether the newest version holds work, and is no closing version.
bool AwaitsClosing(const Ledger& ledger);
// Whether it is a restore or a start from a backup, whose momentum holds steps. Those keep the
// weights that were asked for, until the operator drains the run afterwards.
bool InheritsMomentum(const Ledger& ledger);

// Of a closing version that follows the newest.
proto::OuterRule ClosingRuleAfter(const Ledger& ledger);

// The version before the newest, if the newest is a closing version that has ended its momentum.
std::optional<VersionNumber> RunningMean(const Ledger& ledger);

enum class Closing { kNotDue, kAfterLastWork, kNow };

class Closer {
 public:
  Closer(const Ledger& ledger, const HubRoster& roster) : ledger_(ledger), roster_(roster) {}

  Closing Review(Instant now);

 private:
  [[nodiscard]] Closing ReviewLedger(Duration idle_for) const;

  const Ledger& ledger_;
  const HubRoster& roster_;
  std::optional<Instant> idle_since_;
};

}  // namespace headwater
