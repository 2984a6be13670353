#include "client/site/suspects.h"

#include <algorithm>
#include <utility>

#include "data/order.h"

namespace headwater {
namespace {

// The places of any further updates go back to the hub, so a broken site can't hoard a pass.
constexpr std::size_t kMostGroups = 8;

Suspects::Group Within(const Suspects::Group& group, const data::Places& places) {
  Suspects::Group found;
  for (const auto& [key, ranges] : group) {
    if (!places.contains(key)) continue;
    if (data::Ranges both = ranges.Within(data::Ranges(places.at(key))); !both.empty())
      found[key] = std::move(both);
  }
  return found;
}

}  // namespace

Suspects::Group Suspects::OnSpoiled(const data::Places& places) {
  const bool was_sound = std::exchange(site_is_sound_, false);
  Group tried = Within(trial_, places);
  Group others;
  bool is_alone = true;
  for (const auto& [key, spans] : places) {
    is_alone &= data::Ranges(spans).Without(TrialOf(key)).empty();
    if (data::Ranges own = data::InPasses(spans).Without(TrialOf(key)); !own.empty())
      others[key] = std::move(own);
  }
  Group culprit;
  if (!tried.empty()) {
    trial_.clear();
    groups_.pop_front();
    // Among others it must fail twice, and its first companions must pass in between.
    if (trial_is_last_ && (is_alone || (tried == accused_ && witnesses_.empty()))) {
      culprit = std::move(tried);
      accused_.clear();
      halves_ = false;
    } else {
      halves_ = !trial_is_last_;
      accused_ = trial_is_last_ ? tried : Group();
      witnesses_ = others;
      groups_.push_front(std::move(tried));
      if (trial_is_last_) groups_.push_front(std::exchange(others, {}));
      if (groups_.size() > kMostGroups) groups_.pop_back();
    }
  } else if (groups_.size() == kMostGroups && !was_sound) {
    halves_ = false;
    trial_.clear();
    groups_.pop_front();
  }
  if (!others.empty() && groups_.size() < kMostGroups) groups_.push_back(std::move(others));
  return culprit;
}

void Suspects::OnApplied(const data::Places& places) {
  site_is_sound_ = true;
  for (const auto& [key, applied] : Within(witnesses_, places)) {
    witnesses_[key].Remove(applied);
    if (witnesses_[key].empty()) witnesses_.erase(key);
  }
}

void Suspects::Forget(std::uint64_t key) {
  witnesses_.erase(key);
  for (Group& group : groups_) group.erase(key);
  trial_.erase(key);
}

bool Suspects::HasAnyOf(const std::vector<std::uint64_t>& keys) const {
  return std::ranges::any_of(groups_, [&](const Group& group) {
    return std::ranges::any_of(keys, [&](std::uint64_t key) { return group.contains(key); });
  });
}

void Suspects::MakeWayFor(const std::vector<std::uint64_t>& keys) {
  const auto is_other = [&keys](const auto& each) {
    return std::ranges::count(keys, each.first) == 0;
  };
  for (Group& group : groups_) std::erase_if(group, is_other);
  std::erase_if(trial_, is_other);
  std::erase_if(witnesses_, is_other);
}

Suspects::Group Suspects::NextTrial(const data::Places& in_hand, std::uint64_t batch) {
  if (!Within(trial_, in_hand).empty()) return {};
  trial_.clear();
  for (; !groups_.empty() && groups_.front().empty(); groups_.pop_front()) halves_ = false;
  if (groups_.empty()) return {};
  Group& group = groups_.front();
  std::uint64_t count = 0;
  for (const auto& [key, ranges] : group) count += ranges.count();
  trial_is_last_ = count == 1;
  const std::uint64_t half =
      count > batch ? std::max<std::uint64_t>(1, count / batch / 2) * batch : (count + 1) / 2;
  for (std::uint64_t left = halves_ ? half : count; left > 0;) {
    auto& [key, ranges] = *group.begin();
    left -= (trial_[key] = ranges.TakeLowest(left)).count();
    if (ranges.empty()) group.erase(group.begin());
  }
  return trial_;
}

void Suspects::AddHeld(data::Places& places) const {
  for (const Group& group : groups_) {
    for (const auto& [key, ranges] : group)
      data::Add({{key, {ranges.begin(), ranges.end()}}}, places);
  }
}

}  // namespace headwater
