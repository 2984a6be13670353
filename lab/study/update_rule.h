// The global tier of every hub of a run, in virtual time, with the product's constants and codec.
#pragma once

#include <deque>
#include <vector>

#include "base/floats.h"
#include "base/layout.h"
#include "numeric/feedback.h"
#include "study/settings.h"

namespace headwater::lab {

class UpdateRule {
 public:
  // `shares` are the regions' parts of all tokens, and sum to 1.
  UpdateRule(const RuleSettings& settings, const Floats& weights, const std::vector<float>& shares,
             std::size_t threads);

  // Closes a round in every region at `now`, after all that the hubs did since the last one.
  void CloseRound(double now, const std::vector<Floats>& steps);
  // Of a typical site's step, which the adaptive beat heeds.
  void SetStepSize(double size) { step_size_ = size; }
  // The sites have left. Acknowledges their last work, and then the closing version. They may
  // come back afterwards.
  void Close();

  [[nodiscard]] const Floats& regional(std::size_t region) const { return regions_[region].model; }
  [[nodiscard]] const Floats& acknowledged() const { return acknowledged_; }
  [[nodiscard]] double acknowledged_at() const { return acknowledged_at_; }
  [[nodiscard]] float gain() const { return gain_; }
  // A value, in all the steps so far.
  [[nodiscard]] double bits() const { return bits_; }

 private:
  struct Rest {
    Floats values;
    std::vector<std::vector<Feedback>> feedback;  // For each shard's tiles.
  };
  struct Region {
    float share = 0;
    Floats model;
    Floats unsealed;
    Rest rest;             // The noise of its last delta.
    double alignment = 0;  // Of that delta.
    std::uint64_t versions_missed = 0;
  };
  // A version, from its seal until it is acknowledged.
  struct Flight {
    double sealed_at = 0;
    double bits = 0;
    double sending_steps = 0;
    double acknowledged_at = 0;
    RunSoFar run;  // With this version.
    proto::OuterRule rule;
    std::vector<Floats> deltas;  // The true work. Empty for a region that is cut off.
    Floats values;               // The step. A shard that regions have seen holds G instead.
    std::size_t shards_seen = 0;
  };

  [[nodiscard]] bool CutOff(std::size_t region, double now) const;
  void AdvanceTo(double now);
  void Rejoin(Region& region);
  void Seal(double now, bool closing);
  void See(std::size_t flight, const Range& tile);
  // What `work` decodes to. `sequence` is as in Feedback.
  [[nodiscard]] Floats Send(double bits, const Floats& work, Rest& rest, std::uint64_t sequence);
  void DropRests(std::size_t hub);

  RuleSettings settings_;
  std::size_t threads_;
  std::vector<Range> shards_;
  std::vector<Region> regions_;
  Floats weights_;
  Floats velocity_;
  Rest rest_;  // The noise of the last step.
  std::deque<Flight> flights_;
  Floats acknowledged_;

  double now_ = 0;
  double sealed_at_;
  double next_seal_;
  double acknowledged_at_ = 0;
  proto::OuterRule last_rule_;
  std::vector<proto::OuterRule> earlier_rules_;
  std::uint64_t versions_ = 0;
  std::uint64_t runs_sent_ = 0;
  RunSoFar run_;
  float gain_ = 1;
  double step_size_ = 0;
  double bits_ = 0;
};

}  // namespace headwater::lab
