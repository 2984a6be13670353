#include "region/head/round_plan.h"

#include <algorithm>
#include <cmath>

namespace headwater::regional {
namespace {

constexpr double kSmoothing = 0.25;
// Links are thin once an upload takes both of these, and until it takes half. Less than the second
// may be round trips and scheduling, which fewer bits don't shorten.
constexpr double kThinSteps = 0.25;
constexpr double kThinSeconds = 0.1;

// What rounds of one step need.
struct Room {
  double free_steps;  // A turnaround so short costs nothing.
  double most_steps;  // One up to this long needs thin links, and idle cores.
  double idle_cores;
};
constexpr Room kToBegin{kQuickBelow, 0.9, 0.45};
constexpr Room kToGoOn{0.25, 1.2, 0.1};

}  // namespace

void RoundPlan::Follow(const Round& round) {
  const double step_s = ToSeconds(round.step);
  const double steps = ToSeconds(round.upload + round.fold) / step_s;
  const double thinness = ToSeconds(round.upload) / std::max(kThinSeconds, kThinSteps * step_s);
  thinness_ = std::lerp(thinness_, std::min(2.0, thinness), kSmoothing);
  thin_ = thinness_ > (thin_ ? 0.5 : 1);
  turnaround_steps_ =
      std::lerp(turnaround_steps_, std::min(thin_ ? kLongestTurnaround : 1, steps), kSmoothing);
  idle_ = std::lerp(idle_, idle_now_, kSmoothing);
  const Room& room = quick_ ? kToGoOn : kToBegin;
  const bool fits = thin_ && turnaround_steps_ < room.most_steps && idle_ > room.idle_cores;
  quick_ = round.all_keep_up && (fits || turnaround_steps_ < room.free_steps);
}

}  // namespace headwater::regional
