// Decides, for one start of a head, what it tells its workers and the other regions of its rank,
// and when it ends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "hub/life/ending.h"
#include "hub/machines/candidacy.h"

namespace headwater {

// A deterministic state machine.
class HeadLife {
 public:
  struct Rules {
    MachineId self = 0;
    bool has_spares = false;
    Duration takeover = std::chrono::seconds(5);
    std::string disk;  // Its name, for messages.
  };

  // What its Head says after a tick.
  struct Progress {
    std::uint64_t incarnation = 0;  // That the ledger has granted it, or zero.
    bool whole = false;             // Every stripe has the newest version.
    bool votes = false;
    bool unanswered = false;  // As in Candidacy.
    bool disk_failing = false;
    bool superseded = false;
    bool left = false;
    bool has_work = false;  // These two as in Head.
    bool stocked = false;
    std::string estrangement;  // Why a majority will never work with it, if that is so.
  };

  // What can be known while the Head hangs.
  struct Facts {
    bool stalled = false;
    bool has_crew = true;     // As Crew::whole.
    bool could_vote = false;  // These four as in Candidacy.
    bool isolated = false;
    bool has_sites = false;
    std::uint64_t claimed = 0;
    std::uint64_t outranked_by = 0;  // As in MeshReport.
    bool has_open_delta = false;
  };

  // For the mesh, the claim and the stop of every stripe of the hub.
  struct Title {
    std::uint64_t incarnation = 0;
    std::uint64_t rank = 0;
    bool has_work = false;
    bool stocked = false;

    friend bool operator==(const Title&, const Title&) = default;
  };

  // Each is empty unless it is news. The driver acts on them in this order.
  struct Effects {
    std::optional<bool> aside;  // Whether to call the sites for no updates.
    std::optional<Title> title;
    std::optional<Ending> ending;
  };

  HeadLife(Rules rules, Instant now);

  void OnProgress(Progress progress);
  // Its Head has left the last shift, whose incarnation no new worker may claim.
  void OnShiftEnded() {
    lost_work_ = lost_work_ || (leaving_ && (progress_.has_work || had_open_delta_));
    progress_.incarnation = 0;
    progress_.has_work = progress_.stocked = false;
  }
  // Its new workers have yet to hear their title.
  void OnShiftBegun() {
    told_ = {};
    aside_ = false;
  }
  // The hub is asked to stop, here or at a worker.
  void OnLeave() { leaving_ = true; }
  [[nodiscard]] Effects OnTick(const Facts& facts, Instant now);

 private:
  [[nodiscard]] std::optional<Ending> OwnEnding(const Facts& facts, bool has_work) const;

  Rules rules_;
  Candidacy candidacy_;
  Progress progress_;
  bool leaving_ = false;
  bool had_open_delta_ = false;  // At the last tick.
  bool lost_work_ = false;       // With a shift, since it was asked to stop.
  bool aside_ = false;
  Title told_;
};

}  // namespace headwater
