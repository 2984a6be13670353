#include "client/site/long_batches.h"

#include <algorithm>
#include <utility>

namespace headwater {

bool LongBatches::End(std::uint64_t batch, const data::Trained& places) {
  const auto found = batches_.find(batch);
  if (found == batches_.end()) return false;
  found->second.stage = Stage::kInLastStep;
  found->second.places = places;
  return true;
}

void LongBatches::OnStep(bool has_tokens) {
  if (has_tokens) in_newest_step_ = Has(Stage::kOpen) || Has(Stage::kInLastStep);
  for (auto& [id, batch] : batches_) {
    if (batch.stage == Stage::kEnded) continue;
    batch.in_work |= has_tokens;
    if (batch.stage == Stage::kOpen) continue;
    batch.stage = Stage::kEnded;
    batch.is_lost |= !has_tokens;
  }
  DropLost();
}

void LongBatches::OnWorkDropped() {
  in_newest_step_ = false;
  for (auto& [id, batch] : batches_) batch.is_lost = true;
  DropLost();
}

data::Trained LongBatches::OnSeal(std::uint64_t update) {
  in_newest_step_ = false;
  data::Trained named;
  std::erase_if(batches_, [&named](const auto& each) {
    const bool is_named = each.second.stage == Stage::kEnded && each.second.unjudged.empty();
    if (is_named) data::Add(each.second.places, named);
    return is_named;
  });
  for (auto& [id, batch] : batches_) {
    if (std::exchange(batch.in_work, false)) batch.unjudged.Add(data::Span{update, update + 1});
  }
  return named;
}

void LongBatches::OnFate(data::Span updates, bool applied) {
  const data::Ranges judged(updates);
  for (auto& [id, batch] : batches_) {
    if (!batch.unjudged.Take(judged).empty()) batch.is_lost |= !applied;
  }
  DropLost();
}

void LongBatches::OnEnding() {
  if (!in_newest_step_ && !Has(Stage::kOpen)) batches_.clear();
}

bool LongBatches::AwaitsVerdicts() const {
  return std::ranges::any_of(batches_, [](const auto& each) {
    return each.second.stage != Stage::kOpen && !each.second.unjudged.empty();
  });
}

bool LongBatches::IsLastWork() const {
  return (in_newest_step_ || Has(Stage::kInLastStep)) && !Has(Stage::kOpen);
}

void LongBatches::AddEnded(data::Trained& places) const {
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
