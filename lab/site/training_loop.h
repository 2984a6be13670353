// A lab site's life: join, step until told to stop, leave, and record all of it.
#pragma once

#include <functional>
#include <memory>

#include "headwater/site.h"
#include "site/settings.h"

namespace headwater::lab {

using JoinFunction = std::function<Result<std::unique_ptr<Site>>(SiteOptions)>;

Status RunSite(const SiteSettings& settings, const JoinFunction& join,
               const std::function<bool()>& stopped);

}  // namespace headwater::lab
