// Batches that many steps train, such as a stream's files. Each update lists those that it may have
// a part of. It calls one whole only when all earlier updates with a part of it are applied. If any
// part is lost, no update does, so the batch is handed out again. A pure state machine.
#pragma once

#include <cstdint>
#include <map>

#include "data/trained.h"

namespace headwater {

class LongBatches {
 public:
  // No other go at these places, at any site, has the number `reading`.
  void Begin(std::uint64_t batch, std::uint64_t reading, const data::Places& places) {
    batches_.try_emplace(batch, Long{.reading = reading, .places = places});
  }
  void Forget(std::uint64_t batch) { batches_.erase(batch); }
  // The next step has the batch's last part. False if the batch was never begun.
  bool End(std::uint64_t batch);

  void OnStep(bool has_tokens, data::Trained& work);
  // A restore drops work too, and may have undone parts that were applied.
  void OnWorkDropped();
  void OnSeal(std::uint64_t update, data::Trained& work);
  // Returns the places of those that had a part in it.
  data::Places OnSpoiled(std::uint64_t update);
  void OnFate(data::Span updates, bool applied);
  // The loop has no batch left, and the data has run out. Gives up those that no update will
  // follow.
  void OnEnding();

  [[nodiscard]] bool has(std::uint64_t batch) const { return batches_.contains(batch); }
  [[nodiscard]] bool has_open_work() const { return has_open_work_; }
  // Whether an update that is sealed with the next step can't name all that have ended.
  [[nodiscard]] bool AwaitsVerdicts() const;
  // Whether the open work ends with a part of one.
  [[nodiscard]] bool IsInLastStep() const { return in_newest_step_ || Has(Stage::kInLastStep); }
  // Whether one that had a part in a spoiled update has yet to end.
  [[nodiscard]] bool HasSpoiled() const;
  void AddHeld(data::Places& places) const;

 private:
  enum class Stage { kOpen, kInLastStep, kEnded };
  struct Long {
    std::uint64_t reading = 0;
    data::Places places;
    Stage stage = Stage::kOpen;
    bool in_work = false;
    bool was_sealed = false;  // An update has been sealed since it began.
    bool is_lost = false;
    bool is_spoiled = false;
    data::Ranges unjudged;  // Updates.

    void List(bool data::Trained::Part::*as, data::Trained& work) const;
    // For one that lies wholly in `work`. `joined` has the first such reading of each set.
    void JoinWhole(std::map<std::uint64_t, std::uint64_t>& joined, data::Trained& work) const;
  };

  [[nodiscard]] bool Has(Stage stage) const;
  void DropLost();

  std::map<std::uint64_t, Long> batches_;
  bool has_open_work_ = false;   // So an update will follow.
  bool in_newest_step_ = false;  // Of the open work.
};

}  // namespace headwater
