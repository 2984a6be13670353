#include "region/stripe/gift.h"

#include <utility>

#include "base/limits.h"

namespace headwater::regional {
namespace {

// The next giver must not be refused for an earlier one's values.
bool IsSound(const StagedPart& part) {
  double values = 0;
  for (const EncodedChunk& chunk : part.chunks) {
    values += static_cast<double>(chunk.body.size()) / sizeof(float);
  }
  return part.squares.finite && part.squares.parameters <= kLargestWeight * kLargestWeight * values;
}

}  // namespace

void Gift::Begin(const std::vector<HeldModel>& givers) {
  std::map<HeldModel, StagedPart> earlier = std::exchange(parts_, {});
  for (const HeldModel& giver : givers) {
    StagedPart& part = earlier[giver];
    parts_.emplace(giver, IsSound(part) ? std::move(part) : StagedPart());
  }
}

void Gift::Add(const HeldModel& giver, StagedPart more) {
  StagedPart& part = parts_.at(giver);
  part.squares += more.squares;
  for (EncodedChunk& chunk : more.chunks) part.chunks.push_back(std::move(chunk));
}

std::size_t Gift::RunsOf(const HeldModel& giver) const {
  std::size_t runs = 0;
  for (const EncodedChunk& chunk : parts_.at(giver).chunks) runs += chunk.runs.size();
  return runs;
}

Squares Gift::squares() const {
  Squares squares;
  for (const auto& [giver, part] : parts_) squares += part.squares;
  return squares;
}

std::vector<HeldModel> Gift::givers() const {
  std::vector<HeldModel> givers;
  givers.reserve(parts_.size());
  for (const auto& [giver, part] : parts_) givers.push_back(giver);
  return givers;
}

WeightedUpdate Gift::Take() {
  WeightedUpdate whole{.weight = 1};
  for (auto& [giver, part] : std::exchange(parts_, {})) whole.parts.push_back(std::move(part));
  return whole;
}

}  // namespace headwater::regional
