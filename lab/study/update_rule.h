// The update rule of every hub of a run, in virtual time, with the product's codec.
#pragma once

#include <deque>
#include <vector>

#include "base/floats.h"
#include "base/layout.h"
#include "study/settings.h"

namespace headwater::lab {

class UpdateRule {
 public:
  // `shares` are the regions' parts of all tokens, and sum to 1.
  UpdateRule(const RuleSettings& settings, const Floats& weights, const std::vector<float>& shares,
             std::size_t threads);

  // Closes a round in every region at `now`, after all that the hubs did since the last one.
  void CloseRound(double now, const std::vector<Floats>& steps);

  [[nodiscard]] const Floats& regional(std::size_t region) const { return regional_[region]; }
  [[nodiscard]] const Floats& acknowledged() const { return acknowledged_; }
  [[nodiscard]] double acknowledged_at() const;
  [[nodiscard]] float gain() const { return shards_.front().gain; }

 private:
  using Values = std::vector<float>;

  // One seal's work on one shard.
  struct Flight {
    double sealed_at = 0;
    std::vector<Values> deltas;
    Values values;  // The step, and the global weights once regions have seen it.
  };
  // The shards never depend on each other.
  struct Shard {
    Range run;
    double next_seal = 0;
    double seen_after = 0;
    double acknowledged_at = 0;
    float gain = 1;
    Values weights;
    Values velocity;
    Values uncombined;             // What the steps' codec has missed so far.
    std::vector<Values> unsealed;  // Of each region.
    std::deque<Flight> unseen;
    std::deque<Flight> unacknowledged;
  };

  void AdvanceTo(Shard& shard, double now);
  void Seal(Shard& shard) const;
  void See(Shard& shard);

  RuleSettings settings_;
  std::vector<float> shares_;
  std::size_t threads_;
  std::vector<Shard> shards_;
  std::vector<Floats> regional_;
  Floats acknowledged_;
};

}  // namespace headwater::lab
