// Weight decay must act once, and hubs amplify work. So a site takes its decay back out of its
// weights before it codes them, and the hub decays the regional model by what the site reports.
#pragma once

#include <span>
#include <vector>

#include "headwater/types.h"

namespace headwater {

// The decay that the weights have had since the last merge. Vectors have a number for each tensor.
class Decay {
 public:
  void AddTensor(const TensorSpec& tensor);

  // `shares` are a step's. Returns those that are to be left to the hub. The rest stays in the
  // weights, as work.
  std::vector<float> Report(std::span<const float> shares, Rounding rounding);
  // The share of itself that gives each tensor that decay back. Empty if there is none.
  [[nodiscard]] std::vector<float> Growth() const;
  void Clear() { taken_.clear(); }

 private:
  std::vector<float> least_;  // A smaller share may have been rounded away.
  std::vector<double> taken_;
};

}  // namespace headwater
