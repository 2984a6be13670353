// The weight decay in a stripe's open delta. The global tier multiplies a delta by a gain, and
// decay must act once, so rounds take only that part of it. But a delta that ends an outage has no
// gain, and a hub that is cut off learns only after the cut whether its delta does.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "base/layout.h"

namespace headwater::regional {

class DecayBook {
 public:
  // Turns a tensor's A into what it would be if all rounds had known the delta's gain.
  struct Correction {
    Range values;  // Of the whole model.
    float of_progress = 0;
    float of_regional = 0;
  };

  void Reset(const Layout& layout);
  // The share of each tensor that a round takes, of those that its sites have reported.
  std::vector<float> Take(std::span<const float> reported, float expected_gain);
  // For all that was taken since the last Clear. They ascend.
  [[nodiscard]] std::vector<Correction> CorrectionsFor(float gain) const;
  void Clear();
  // Clears it, unless this delta was known to be sealed.
  void Follow(std::uint64_t sealed_sequence);

 private:
  // Each sum of decay leaves exp(-sum) of a weight.
  struct Tensor {
    Range values;
    double reported = 0;
    double taken = 0;
  };

  mutable std::mutex mutex_;  // A seal may run beside a round.
  std::vector<Tensor> tensors_;
  std::uint64_t sealed_sequence_ = 0;
};

// For the run of A and R that begins at value `first` of the whole model. R stays, since sites
// train from it.
void Correct(std::span<const DecayBook::Correction> corrections, std::uint64_t first,
             std::span<float> progress, std::span<const float> regional);

}  // namespace headwater::regional
