// Refuses an update that is larger than its steps allow, or that no training could have made.
#pragma once

#include <string>

#include "region/update.h"

namespace headwater::regional {

inline constexpr const char* kFollowsRefused =
    "it was trained on top of an update that was refused";

// Sizes are root mean squares.
struct UpdateSize {
  bool finite = true;
  double parameters = 0;
};

UpdateSize SizeOf(const SiteUpdate& update);

// Why a site's weights can't start a region. Empty if they can.
std::string ScreenWeights(const UpdateSize& weights);

// `weights` is the root mean square of the model's parameters, in these two.
// The root mean square of all that it changes. A site reports its weight decay beside the update.
double ChangeIn(const SiteUpdate& update, double weights);
// Why it is refused. Empty if it passes.
std::string ScreenUpdate(const SiteUpdate& update, double weights);

}  // namespace headwater::regional
