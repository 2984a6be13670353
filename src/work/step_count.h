// Keeps the run's count of steps from passing its members' own. While one pauses, the others'
// weights fill in for it, so the model goes on at their pace. If they then pause in turn, the count
// waits until those who work have made up for their own pauses.
#pragma once

#include <map>
#include <string>

#include "work/weigher.h"

namespace headwater {

class StepCount {
 public:
  // The model has made `steps` in the round that `weigher` closed last. Members that only pause are
  // still `present`. Returns how many of the steps were counted before.
  double MadeUp(double steps, const Weigher& weigher, const Weigher::Expected& present);

 private:
  struct Member {
    double behind = 0;  // The steps that were counted while it paused.
    double unseen = 0;  // And since its last work, until it is known to pause.
  };

  std::map<std::string, Member> members_;
};

}  // namespace headwater
