// Decides whom a head dials for each stripe, and when it has all of its workers.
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
  // The driver ends the stripe's link, if it has one, and dials `to`, if that is given.
  struct Relink {
    StripeId stripe = 0;
    std::optional<MachineId> to;
  };

  // Before version 0, all machines must have been given the same `first_weights`, or it would be
  // made of two models. Later, give none.
  Crew(MachineId self, std::uint32_t stripes, std::optional<std::string> first_weights);

  [[nodiscard]] std::vector<Relink> OnTick(const Holders& holders, Instant now);
  void OnReady(StripeId stripe, std::string first_weights);
  void OnLost(StripeId stripe, const Error& cause, Instant now);

  [[nodiscard]] bool ready(StripeId stripe) const { return seats_.at(stripe).ready; }
  // What keeps the hub from starting, in a sentence, if every stripe has a holder. Empty if
  // nothing.
  [[nodiscard]] std::string Lacking() const;

 private:
  struct Seat {
    std::optional<MachineId> machine;  // While it has a link.
    bool ready = false;
    std::string first_weights;
    std::string refusal;  // The last one, until a link works.
    Instant dial_at;
  };

  MachineId self_;
  std::optional<std::string> first_weights_;
  std::map<StripeId, Seat> seats_;
};

}  // namespace headwater
