// What a site's options say about its steps.
#pragma once

#include <span>
#include <string>

#include "client/site/recipe_check.h"
#include "headwater/site.h"

namespace headwater {

// `loop` is as in JoinInPlace. It also reads $HEADWATER_LARGEST_STEP.
Result<RecipeCheck> OwnRecipe(const SiteOptions& options, const std::string& region,
                              const proto::Recipe* loop);

// As proto::Allowance.rounding, for the narrowest of the parameters.
double RoundingOf(std::span<const Tensor> tensors);

}  // namespace headwater
