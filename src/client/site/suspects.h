// Finds the sample that spoils an update. The update's places stay at the site, and are tried once
// more. If that fails too, they are tried half at a time, until a single one has spoiled an update
// by itself. A pure state machine.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "data/trained.h"

namespace headwater {

class Suspects {
 public:
  using Group = std::map<std::uint64_t, data::Ranges>;  // By the set's key. None is empty.

  // Takes an update's places, but for those known to be sound. Returns the culprit, once that is
  // found.
  Group OnSpoiled(const data::Places& places);
  void OnApplied(const data::Places& places);
  void Forget(std::uint64_t key);
  // Whether any places of these sets await a trial.
  [[nodiscard]] bool HasAnyOf(const std::vector<std::uint64_t>& keys) const;
  // The loop waits for these sets, and trains no trial of another. So the others' places become
  // ordinary ones again.
  void MakeWayFor(const std::vector<std::uint64_t>& keys);

  // The places to try next, unless the last ones are still among those `in_hand`. They fill whole
  // batches for as long as they can.
  Group NextTrial(const data::Places& in_hand, std::uint64_t batch);

  [[nodiscard]] bool empty() const { return groups_.empty(); }
  [[nodiscard]] data::Ranges TrialOf(std::uint64_t key) const {
    return trial_.contains(key) ? trial_.at(key) : data::Ranges();
  }
  void AddHeld(data::Places& places) const;

 private:
  std::deque<Group> groups_;  // One for each update. The trial is a part of the first.
  Group trial_;
  bool trial_is_last_ = false;  // It was all that its group had left.
  bool halves_ = false;         // The first group is what is left of a trial that has failed.
  Group accused_;               // It has failed as the last of its group.
  Group witnesses_;             // Those that it failed with, and that have yet to be applied.
  bool site_is_sound_ = false;  // Work was applied since the last spoiled update.
};

}  // namespace headwater
