// Tells a broken update from one that is merely slow or differently trained, by its size alone.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "region/update.h"

namespace headwater::regional {

inline constexpr const char* kFollowsRefused =
    "it was trained on top of an update that was refused";

// Sizes are root mean squares.
struct UpdateSize {
  bool finite = true;
  double parameters = 0;
  double buffers = 0;  // But this is the length of all its writes.
  std::uint64_t steps = 1;
  double usual = 0;  // These two are as in proto::Offer, and of one step.
  double inherited = 0;
};

UpdateSize SizeOf(const SiteUpdate& update);

// Why a site's weights can't start a region. Empty if they can.
std::string ScreenWeights(const UpdateSize& weights);

class Screen {
 public:
  // `weights` is the size of the model's parameters.
  explicit Screen(double weights = 0) : weights_(weights) {}
  void SetWeights(double weights) { weights_ = weights; }

  // For each of these peers, why it is refused. Empty if it passes.
  std::vector<std::string> Judge(std::span<const UpdateSize> updates);

 private:
  void Recall(std::span<const UpdateSize> updates);
  [[nodiscard]] std::string CheckAlone(const UpdateSize& update) const;
  [[nodiscard]] double Usual(std::vector<double> peers) const;

  double weights_;
  std::deque<double> history_;  // The typical size a step of recent updates that passed.
};

}  // namespace headwater::regional
