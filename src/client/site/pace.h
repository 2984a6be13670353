// The time that a site's steps take, by which its hub times rounds and weighs its work.
#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <numeric>

namespace headwater {

// A mean, since a loader that works in bursts makes most steps quick and a few slow. It leaves out
// the longest, which may hold a compilation or an evaluation.
class Pace {
 public:
  // Returns the seconds a step.
  double Add(double took_s) {
    recent_.push_back(took_s);
    if (recent_.size() > kSteps) recent_.pop_front();
    if (recent_.size() == 1) return took_s;
    const auto longest = std::ranges::max_element(recent_);
    const double others_s = std::accumulate(recent_.begin(), longest, 0.0) +
                            std::accumulate(longest + 1, recent_.end(), 0.0);
    return others_s / static_cast<double>(recent_.size() - 1);
  }

 private:
  static constexpr std::size_t kSteps = 32;

  std::deque<double> recent_;
};

}  // namespace headwater
