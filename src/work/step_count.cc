#include "work/step_count.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

namespace headwater {
namespace {

// A longer pause is more like leaving, and no schedule should stand still for all of it.
constexpr double kMostBehind = 1000;

}  // namespace

double StepCount::MadeUp(double steps, const Weigher& weigher, const Weigher::Expected& present) {
  const std::vector<std::string> working = weigher.Working();
  const std::set<std::string> works(working.begin(), working.end());
  double made_up = steps;
  for (const std::string& name : works) made_up = std::min(made_up, members_[name].behind);
  std::erase_if(members_, [&](const auto& each) {
    return !works.contains(each.first) && !present(each.first);
  });
  if (members_.size() == works.size()) made_up = 0;
  const double counted = steps - made_up;
  for (auto& [name, member] : members_) {
    if (works.contains(name)) {
      member.behind -= made_up;
      member.unseen = weigher.Delivered(name) ? 0 : member.unseen + counted;
    } else {
      member.behind =
          std::min(kMostBehind, member.behind + std::exchange(member.unseen, 0) + counted);
    }
  }
  return made_up;
}

}  // namespace headwater
