// For a wrapper that keeps its own copy of the weights, and so can seal while its loop is
// elsewhere.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/site/recipe_check.h"
#include "headwater/site.h"

namespace headwater {

// Site::Join, with no further copy of the tensors. The calls below are for such a site.
// With the `loop`'s optimizers and settings, the wrapper must call RecipeCheck::BeforeStep.
Result<std::unique_ptr<Site>> JoinInPlace(SiteOptions options, const proto::Recipe* loop = nullptr);

// Whether another rank has offered an update, as it does when it leaves, and this one has no part
// of it.
bool IsAwaited(const Site& site);
// Seals its steps, if so. The site stays. No Step may be under way.
void SealIfAwaited(Site& site);
// Adds to the sum of the steps' mean squares. With `overlap`, the site can't measure its steps.
void ReportStepSquares(Site& site, double squares);
Status WithRecipe(Site& site, const std::function<Status(RecipeCheck&)>& change);
// The next update also holds a declared edit, of this length over this rank's values.
void AllowEdit(Site& site, double length);
// Why the hub has refused the sampler's site for good, if it has. This is for any site.
std::optional<Error> RefusalOf(const Sampler& sampler);
// Whether the site's last update was refused only for samples that have failed. Leave doesn't
// report that, but only on this rank. This is for any site.
bool EndsWithLastTry(const Sampler& sampler);
// Runs `work` as time that the loop spends in the library.
void AsLibrary(Site& site, const std::function<void()>& work);

}  // namespace headwater
