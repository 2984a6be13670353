// Works out a head's standing, and when one that stands aside should go back to being a spare.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "mesh/standing.h"

namespace headwater {

// A deterministic state machine. Like Placement, it never decides what is safe.
class Candidacy {
 public:
  struct Facts {
    bool votes = false;
    bool could_vote = false;  // It reaches enough replicas for a takeover, or is no replica.
    bool unanswered = false;  // Its recovery has too few replies, whatever the replicas say.
    bool disk_works = false;
    bool isolated = false;  // As in MeshReport.
    bool has_sites = false;
    std::uint64_t claimed = 0;  // The incarnation of its machine's claim.
    std::uint64_t granted = 0;  // That of this process, or zero.
    std::optional<Standing> outranked_by;
  };

  Candidacy(MachineId self, Duration takeover, Instant now)
      : takeover_(takeover),
        standing_{.head = self},
        linked_at_(now),
        answered_at_(now),
        unrivalled_at_(now) {}

  void Advance(const Facts& facts, Instant now);

  [[nodiscard]] const Standing& standing() const { return standing_; }
  [[nodiscard]] bool withdraws() const { return withdraws_; }

 private:
  Duration takeover_;
  Standing standing_;
  bool withdraws_ = false;
  Instant linked_at_;
  Instant answered_at_;
  Instant unrivalled_at_;
  Instant unable_until_;
  Instant cut_off_until_;
  Instant has_sites_until_;
};

}  // namespace headwater
