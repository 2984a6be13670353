// Checks that a version's step holds each of its deltas at its share, and no earlier one, whatever
// the codec. What a step has beyond its deltas must be noise, which points along no work.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "ledger/ledger.h"
#include "sim/world.h"

namespace headwater::sim {

class StepChecker {
 public:
  struct Judged {
    RegionId region = 0;
    double share = 0;  // Zero if it was refused.
    std::vector<float> work;
  };

  explicit StepChecker(World& world) : world_(world) {}

  // `exact` is the sum of the manifest's deltas, each at its share.
  void Check(const Layout& layout, const proto::Manifest& manifest, std::span<const double> exact,
             std::vector<Judged> deltas);

 private:
  // A sum of terms that are independent, and zero on average if all is well.
  struct Evidence {
    double sum = 0;
    double squares = 0;
    double slack = 0;  // For fp32's rounding.

    // Each block gives one term, since its values may share a dither.
    void Add(std::span<const double> error, std::span<const float> work);
    [[nodiscard]] bool is_chance() const;
  };

  // Empty if no disk has a sound copy.
  [[nodiscard]] std::vector<float> Read(const Layout& layout, const proto::PayloadRef& step) const;

  World& world_;
  std::map<RegionId, std::vector<float>> last_;  // The work of each one's last delta.
  // Over the whole run, by region. They show what is too little to see in one version.
  std::map<RegionId, Evidence> of_own_;
  std::map<RegionId, Evidence> of_last_;
};

}  // namespace headwater::sim
