// When a run gets its closing version. Once no site trains and all work is judged, a version with
// no deltas ends the run for now.
#pragma once

#include <optional>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

// A run that stops waits for the open delta of a hub that lacks no more versions than this.
inline constexpr std::uint64_t kLittleBehind = 8;

// Whether the newest version holds work, and is no closing version.
bool AwaitsClosing(const Ledger& ledger);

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
