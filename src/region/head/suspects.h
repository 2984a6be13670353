// Keeps back an update that would be limited for its size, until its peers have been seen. Sites
// are often a few rounds apart, so the first to follow a schedule's jump looks like a bad one.
#pragma once

#include <span>
#include <vector>

#include "region/head/regional_model.h"
#include "region/head/rounds.h"

namespace headwater::regional {

class Suspects {
 public:
  Suspects(Rounds& rounds, const RegionalModel& model) : rounds_(rounds), model_(model) {}

  // Takes what the rounds hand on, with an update for each site. Returns those that go on now, with
  // any that were held before.
  std::vector<SiteUpdate> Sift(std::span<const SiteId> sites, std::vector<SiteUpdate> updates,
                               Instant now);

 private:
  Rounds& rounds_;
  const RegionalModel& model_;
  std::vector<SiteId> sites_;
  std::vector<SiteUpdate> updates_;
};

}  // namespace headwater::regional
