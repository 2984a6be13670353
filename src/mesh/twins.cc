#include "mesh/twins.h"

#include <algorithm>

namespace headwater {
namespace {

constexpr std::size_t kCallersKept = 8;

}  // namespace

void Twins::OnAnswer(const Seat& seat, std::uint64_t boot, Instant began) {
  Sighting& answered = answered_[seat];
  if (began >= answered.at) answered = {boot, began};
  if (twin_of(seat.first) == boot) twins_.erase(seat.first);
}

bool Twins::OnCall(const Seat& seat, std::uint64_t boot, Instant now) {
  std::deque<Sighting>& callers = callers_[seat];
  const auto known = std::ranges::find(callers, boot, &Sighting::boot);
  if (known == callers.end()) {
    if (callers.size() == kCallersKept) callers.pop_front();
    callers.push_back({boot, now});
    return false;
  }
  const Sighting& answered = answered_[seat];
  if (answered.boot == boot || answered.at <= known->at) return false;
  twins_[seat.first] = boot;
  return true;
}

std::uint64_t Twins::twin_of(RegionId region) const {
  const auto found = twins_.find(region);
  return found == twins_.end() ? 0 : found->second;
}

}  // namespace headwater
