#include "region/head/recipe_keeper.h"

#include "base/recipe.h"

namespace headwater::regional {

void RecipeKeeper::SetRun(const proto::Recipe& run) {
  run_ = run;
  if (change_ && change_->changed_at() < run.changed_at()) change_.reset();
}

void RecipeKeeper::OnClaim(const Roster::Place& place, const proto::RecipeClaim& claim) {
  const SiteId site = place.site->id;
  if (place.rank->hello.rank == 0 && CheckRecipe(claim.own()).ok()) own_[site] = claim.own();
  const proto::Recipe& change = claim.change();
  if (!claim.has_change() || change.changed_at() < run_.changed_at() || !CheckRecipe(change).ok())
    return;
  if (change_ && asked_by_ != site && change.changed_at() <= change_->changed_at()) return;
  change_ = std::make_shared<proto::Recipe>(change);
  asked_by_ = site;
}

void RecipeKeeper::Describe(const Roster& roster, std::vector<SiteStatus>& sites) const {
  for (SiteStatus& status : sites) {
    const auto own = own_.find(roster.Named(status.name).value_or(0));
    if (own == own_.end()) continue;
    const std::string differences = Differences(own->second, run_);
    if (!differences.empty()) status.reason += (status.reason.empty() ? "" : "; ") + differences;
  }
}

}  // namespace headwater::regional
