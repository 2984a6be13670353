// The run's recipe as a region knows it, and what the region's sites say of theirs. Sites check
// themselves, so the region only passes changes on and names differences. A pure state machine.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "proto/recipe.pb.h"
#include "region/head/roster.h"
#include "region/site_service.h"

namespace headwater::regional {

class RecipeKeeper {
 public:
  void SetRun(const proto::Recipe& run);
  // One that no recipe could be is passed over.
  void OnClaim(const Roster::Place& place, const proto::RecipeClaim& claim);
  void OnRemoved(SiteId site) { own_.erase(site); }

  // Its `changed_at` is zero while the run has none.
  [[nodiscard]] const proto::Recipe& run() const { return run_; }
  // The first that a site has asked for since the run's last changed. Null if there is none.
  [[nodiscard]] const std::shared_ptr<const proto::Recipe>& change() const { return change_; }
  // Adds to each site's status how it differs from the run.
  void Describe(const Roster& roster, std::vector<SiteStatus>& sites) const;

 private:
  proto::Recipe run_;
  std::map<SiteId, proto::Recipe> own_;
  std::shared_ptr<const proto::Recipe> change_;
  SiteId asked_by_ = 0;
};

}  // namespace headwater::regional
