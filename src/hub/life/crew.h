// Decides whom a head dials for each stripe, and when its hub's shifts begin and end.
//
// A shift is one set of workers under a head. When that set changes, every machine starts its
// stripe and its regional tier anew, but keeps its store, its mesh and its model.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "headwater/result.h"
#include "hub/machines/placement.h"

namespace headwater {

// Names the stripes that have no holder. Empty if there is none. `conflict` is as in Peers.
std::string MissingStripes(const Holders& holders, const std::string& conflict);

// A deterministic state machine, with a seat for each stripe but 0. Each seat is filled by itself.
class Crew {
 public:
  struct Rules {
    MachineId self = 0;
    std::uint32_t stripes = 1;
    // Empty if the region has no spares.
    std::optional<Duration> takeover;
  };
  // The driver ends the stripe's link, if it has one, and dials `to`, if that is given.
  struct Relink {
    StripeId stripe = 0;
    std::optional<MachineId> to;
  };
  struct Turn {
    enum class Kind : std::uint8_t {
      kEnd,         // The driver recalls the workers, and renews the head's own stripe.
      kBeginShort,  // A stripe is missing. The workers only store the run's steps meanwhile.
      kBeginWhole,
    };
    Kind kind = Kind::kEnd;
    std::vector<StripeId> workers;
  };

  // A busy network can hold one connection up for many seconds, which is no reason to end a shift.
  static constexpr Duration kLinkSilence = std::chrono::seconds(15);

  // Before version 0, all machines must have been given the same `first_weights`, or it would be
  // made of two models. Later, give none.
  Crew(const Rules& rules, std::optional<std::string> first_weights);

  [[nodiscard]] std::vector<Relink> OnTick(const Holders& holders, const Claimed& claimed,
                                           Instant now);
  void OnReady(StripeId stripe, std::string first_weights);
  void OnLost(StripeId stripe, const Error& cause, Instant now);
  void OnFirstVersion() { first_weights_.reset(); }
  // For a head that runs, and isn't renewing its own stripe.
  [[nodiscard]] std::optional<Turn> TakeTurn();

  // Whether a shift with every stripe is under way.
  [[nodiscard]] bool whole() const;
  // What keeps such a shift from beginning, in a sentence, if every stripe has a holder. Empty if
  // nothing.
  [[nodiscard]] std::string Lacking() const;

 private:
  enum class State : std::uint8_t { kStarting, kReady, kWorking, kRecalled };
  struct Seat {
    std::optional<MachineId> machine;  // While it has a link.
    State state = State::kStarting;
    bool has_worked = false;  // Over this link.
    std::string first_weights;
    std::string refusal;  // The last one, until a link works.
    Instant dial_at;
    std::optional<Instant> unheard_since;
  };

  [[nodiscard]] bool Keeps(StripeId stripe, const Claimed& claimed, Instant now) const;
  // Gives the seats that pass the test a new state, and returns their stripes.
  template <typename Test>
  std::vector<StripeId> Move(State to, const Test& test);

  Rules rules_;
  std::optional<std::string> first_weights_;
  std::map<StripeId, Seat> seats_;
  Turn::Kind last_turn_ = Turn::Kind::kEnd;
};

}  // namespace headwater
