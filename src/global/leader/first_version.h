// How the leader settles on version 0.
#pragma once

#include <optional>

#include "global/leader/hub_roster.h"
#include "proto/global.pb.h"

namespace headwater {

// Picks the weights that most hubs offer, since every other hub must fetch them.
class FirstVersion {
 public:
  // Returns whether the pick changed.
  bool Review(const HubRoster& roster, Instant now);

  [[nodiscard]] const std::optional<proto::FirstOffer>& pick() const { return pick_; }
  // The manifest of version 0, once a majority has stored the pick.
  [[nodiscard]] std::optional<proto::Manifest> Ready(const HubRoster& roster) const;

 private:
  [[nodiscard]] bool Stores(const proto::Report& report) const;

  std::optional<Instant> first_offer_at_;
  std::optional<proto::FirstOffer> pick_;
};

}  // namespace headwater
