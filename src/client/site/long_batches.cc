#include "client/site/long_batches.h"

#include <algorithm>
#include <utility>

namespace headwater {

void LongBatches::Long::List(bool data::Trained::Part::*as, data::Trained& work) const {
  for (const auto& [key, spans] : places) {
    data::Trained::Part& part = work.parts[key][reading];
    part.places = data::Ranges(spans);
    part.*as = true;
  }
}

// No other update tells such readings apart, so one can stand for all, unless places repeat. An
// outage's update may have millions.
void LongBatches::Long::JoinWhole(std::map<std::uint64_t, std::uint64_t>& joined,
                                  data::Trained& work) const {
  for (const auto& [key, spans] : places) {
    const auto [first, is_new] = joined.try_emplace(key, reading);
    data::Ranges& all = work.parts[key][first->second].places;
    const data::Ranges own(spans);
    if (is_new || !own.Within(all).empty()) continue;
    all.Add(own);
    work.parts[key].erase(reading);
  }
}

bool LongBatches::End(std::uint64_t batch) {
  const auto found = batches_.find(batch);
  if (found == batches_.end()) return false;
  found->second.stage = Stage::kInLastStep;
  return true;
}

void LongBatches::OnStep(bool has_tokens, data::Trained& work) {
  has_open_work_ |= has_tokens;
  if (has_tokens) in_newest_step_ = Has(Stage::kOpen) || Has(Stage::kInLastStep);
  for (auto& [id, batch] : batches_) {
    if (batch.stage == Stage::kEnded) continue;
    batch.in_work |= has_tokens;
    if (has_tokens) batch.List(&data::Trained::Part::is_in_work, work);
    if (batch.stage == Stage::kOpen) continue;
    batch.stage = Stage::kEnded;
    batch.is_lost |= !has_tokens;
  }
  DropLost();
}

void LongBatches::OnWorkDropped() {
  has_open_work_ = in_newest_step_ = false;
  for (auto& [id, batch] : batches_) batch.is_lost = true;
  DropLost();
}

void LongBatches::OnSeal(std::uint64_t update, data::Trained& work) {
  has_open_work_ = in_newest_step_ = false;
  std::map<std::uint64_t, std::uint64_t> joined;
  std::erase_if(batches_, [&](const auto& each) {
    const Long& batch = each.second;
    if (batch.stage != Stage::kEnded || !batch.unjudged.empty()) return false;
    batch.List(&data::Trained::Part::is_whole, work);
    if (batch.in_work && !batch.was_sealed) batch.JoinWhole(joined, work);
    return true;
  });
  for (auto& [id, batch] : batches_) {
    batch.was_sealed = true;
    if (std::exchange(batch.in_work, false)) batch.unjudged.Add(data::Span{update, update + 1});
  }
}

data::Places LongBatches::OnSpoiled(std::uint64_t update) {
  data::Places places;
  for (auto& [id, batch] : batches_) {
    if (batch.unjudged.Has(update) && !std::exchange(batch.is_spoiled, true))
      data::Add(batch.places, places);
  }
  OnFate({update, update + 1}, /*applied=*/false);
  return places;
}

void LongBatches::OnFate(data::Span updates, bool applied) {
  const data::Ranges judged(updates);
  for (auto& [id, batch] : batches_) {
    if (!batch.unjudged.Take(judged).empty()) batch.is_lost |= !applied;
  }
  DropLost();
}

void LongBatches::OnEnding() {
  in_newest_step_ = has_open_work_;  // Even if that step was on another set, it may be the last.
  if (has_open_work_) return;
  std::erase_if(batches_, [](const auto& each) { return each.second.stage == Stage::kEnded; });
}

bool LongBatches::AwaitsVerdicts() const {
  return std::ranges::any_of(batches_, [](const auto& each) {
    return each.second.stage != Stage::kOpen && !each.second.unjudged.empty();
  });
}

bool LongBatches::HasSpoiled() const {
  return std::ranges::any_of(batches_, [](const auto& each) { return each.second.is_spoiled; });
}

void LongBatches::AddHeld(data::Places& places) const {
  for (const auto& [id, batch] : batches_) data::Add(batch.places, places);
}

bool LongBatches::Has(Stage stage) const {
  return std::ranges::any_of(batches_,
                             [stage](const auto& each) { return each.second.stage == stage; });
}

void LongBatches::DropLost() {
  std::erase_if(batches_, [](const auto& each) {
    return each.second.is_lost && each.second.stage == Stage::kEnded;
  });
}

}  // namespace headwater
