// Batches that many steps train, such as a stream's files. An update names one only when all
// earlier updates with a part of it are applied. If any part is lost, no update names it, so the
// hub hands it out again. A pure state machine.
#pragma once

#include <cstdint>
#include <map>

#include "data/trained.h"

namespace headwater {

class LongBatches {
 public:
  void Begin(std::uint64_t batch) { batches_[batch]; }
  void Forget(std::uint64_t batch) { batches_.erase(batch); }
  // The next step has the batch's last part. False if the batch was never begun.
  bool End(std::uint64_t batch, const data::Trained& places);

  void OnStep(bool has_tokens);
  // A restore drops work too, and may have undone parts that were applied.
  void OnWorkDropped();
  // Returns the places that this update names.
  data::Trained OnSeal(std::uint64_t update);
  void OnFate(data::Span updates, bool applied);
  // The data has run out. Gives up those that no update will follow.
  void OnEnding();

  // Whether an update that is sealed with the next step can't name all that have ended.
  [[nodiscard]] bool AwaitsVerdicts() const;
  // Whether none is open, so that no later update may come to name them.
  [[nodiscard]] bool IsLastWork() const;
  void AddEnded(data::Trained& places) const;

 private:
  enum class Stage { kOpen, kInLastStep, kEnded };
  struct Long {
    Stage stage = Stage::kOpen;
    bool in_work = false;
    bool is_lost = false;
    data::Ranges unjudged;  // Updates.
    data::Trained places;
  };

  [[nodiscard]] bool Has(Stage stage) const;
  void DropLost();

  std::map<std::uint64_t, Long> batches_;
  bool in_newest_step_ = false;  // Of the open work.
};

}  // namespace headwater
