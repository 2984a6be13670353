// Keeps back a site's work of an outage, until its peers have brought theirs.
#pragma once

#include <span>
#include <vector>

#include "region/head/regional_model.h"
#include "region/head/rounds.h"

namespace headwater::regional {

class Returners {
 public:
  Returners(Rounds& rounds, const RegionalModel& model) : rounds_(rounds), model_(model) {}

  // Takes what the rounds hand on, with an update for each site. Returns those that go on now, with
  // any that were held before.
  std::vector<SiteUpdate> Sift(std::span<const SiteId> sites, std::vector<SiteUpdate> updates);

 private:
  Rounds& rounds_;
  const RegionalModel& model_;
  std::vector<SiteId> sites_;
  std::vector<SiteUpdate> updates_;
};

}  // namespace headwater::regional
