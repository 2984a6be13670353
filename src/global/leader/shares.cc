#include "global/leader/shares.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "base/check.h"
#include "global/leader/update_rule.h"
#include "work/cutback.h"
#include "work/lateness.h"

namespace headwater {
namespace {

constexpr double kNearPace = 1.15;
// A slower region would follow the run too many versions late.
constexpr double kSlowestPace = 0.2;

double Positive(float value) { return std::isnormal(value) && value > 0 ? value : 1; }

Contribution ContributionOf(const proto::DeltaHeader& delta) {
  const double steps = Positive(delta.steps());
  return {.member = std::to_string(delta.id().region()),
          .stride = {static_cast<double>(std::max<std::uint64_t>(delta.tokens(), 1)) / steps,
                     Positive(delta.step_seconds()), Positive(delta.batch()),
                     delta.noise() > 0 ? std::min(1.0F, delta.noise()) : 0},
          // However few steps it has, a delta also holds what the codec left of the one before.
          .steps = std::max(1.0, steps),
          .size = delta.drift() > 0 ? Positive(delta.drift()) : 0,
          .unit = UnitNumbered(delta.tally().counts())};
}

}  // namespace

double DiscountOf(const proto::DeltaHeader& delta, VersionNumber parent,
                  std::uint64_t max_staleness) {
  double discount = Discount(AgeOf(delta.base(), parent), max_staleness);
  for (const proto::DeltaHeader::Rebased& rebased : delta.rebased()) {
    const double due = Discount(AgeOf(rebased.trained_from(), parent), max_staleness);
    discount = std::min(discount, due / Discount(rebased.age(), max_staleness));
  }
  return discount;
}

std::vector<float> Sharer::Deal(std::span<proto::DeltaHeader> deltas, VersionNumber parent,
                                const std::function<bool(RegionId)>& working, Instant now) {
  HW_CHECK(!deltas.empty());
  std::vector<Contribution> work;
  for (const proto::DeltaHeader& delta : deltas) work.push_back(ContributionOf(delta));
  const auto expected = [&](const std::string& region) {
    return working(static_cast<RegionId>(std::stoul(region)));
  };
  const std::vector<Weight> weights = weigher_.Enter(work, expected, now);
  const Say say = weigher_.Close(expected, now).value();
  std::vector<float> shares;
  for (proto::DeltaHeader& delta : deltas) {
    HW_CHECK(!TooOld(delta.base(), parent, max_staleness_));
    const auto& [claim, cap, limit] = weights[shares.size()];
    paces_[delta.id().region()] = say.together().step_s / work[shares.size()].stride.step_s;
    const double discount = DiscountOf(delta, parent, max_staleness_);
    *delta.mutable_cutback() = MakeCutback(discount, cap, limit);
    shares.push_back(static_cast<float>(say.scale() * claim * cap * limit * discount));
  }
  return shares;
}

std::optional<float> Sharer::PaceOf(RegionId region) const {
  const auto pace = paces_.find(region);
  if (pace == paces_.end() || pace->second < kSlowestPace ||
      std::abs(std::log(pace->second)) < std::log(kNearPace)) {
    return std::nullopt;
  }
  return static_cast<float>(pace->second);
}

proto::OuterRule RuleAtPace(proto::OuterRule rule, float pace) {
  if (rule.hold() == 0 || !(pace > 0)) return rule;
  const double pull = 1 - rule.hold();
  const double most = std::max(pull, OuterTuning().most_pull);
  rule.set_hold(static_cast<float>(1 - std::min(most, pull * pace)));
  return rule;
}

}  // namespace headwater
