#include "global/leader/shares.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "base/check.h"
#include "global/leader/update_rule.h"
#include "work/cutback.h"

namespace headwater {
namespace {

constexpr double kNearPace = 1.15;
// A slower region would follow the run too many versions late.
constexpr double kSlowestPace = 0.2;
constexpr VersionNumber kVersionsRecalled = 32;

double Positive(float value) { return std::isnormal(value) && value > 0 ? value : 1; }

Contribution ContributionOf(const proto::DeltaHeader& delta) {
  const double steps = Positive(delta.steps());
  return {.member = std::to_string(delta.id().region()),
          .stride = {static_cast<double>(std::max<std::uint64_t>(delta.tokens(), 1)) / steps,
                     Positive(delta.step_seconds()), Positive(delta.batch()),
                     delta.noise() > 0 ? std::min(1.0F, delta.noise()) : 0},
          .steps = std::max(1.0, steps),
          .unit = UnitNumbered(delta.tally().counts())};
}

std::vector<Contribution> ContributionsOf(std::span<const proto::DeltaHeader> deltas) {
  std::vector<Contribution> work;
  for (const proto::DeltaHeader& delta : deltas) work.push_back(ContributionOf(delta));
  return work;
}

Weigher::Expected ByName(const std::function<bool(RegionId)>& working) {
  return [working](const std::string& region) {
    return working(static_cast<RegionId>(std::stoul(region)));
  };
}

}  // namespace

void MakeMean(std::span<const proto::DeltaHeader> deltas, std::span<float> shares) {
  double total = 0;
  for (std::size_t index = 0; index < deltas.size(); ++index) {
    const Cutback cutback = FromProto(deltas[index].cutback());
    total += shares[index] / cutback.discount;
  }
  for (float& share : shares) share = static_cast<float>(share / total);
}

Sharer::Sharer(const std::function<bool(RegionId)>& has_sites) : has_sites_(ByName(has_sites)) {}

void Sharer::Recall(const Ledger& ledger) {
  const VersionNumber newest = ledger.version().value_or(0);
  for (VersionNumber version = newest - std::min(newest, kVersionsRecalled); version < newest;) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(++version));
    if (!manifest.ok()) continue;
    for (const proto::Judgement& judgement : manifest->judgements()) {
      if (!(judgement.size() > 0)) continue;
      proto::DeltaHeader delta;
      *delta.mutable_id() = judgement.delta();
      delta.set_tokens(judgement.tokens());
      delta.set_steps(judgement.steps());
      weigher_.Recall(ContributionOf(delta));
    }
  }
}

std::vector<float> Sharer::Deal(std::span<proto::DeltaHeader> deltas,
                                std::span<const double> discounts,
                                const std::function<bool(RegionId)>& working, Instant now) {
  HW_CHECK(!deltas.empty() && discounts.size() == deltas.size());
  const std::vector<Contribution> work = ContributionsOf(deltas);
  const Weigher::Expected expected = ByName(working);
  const std::vector<Weight> weights = weigher_.Enter(work, expected, now);
  const Say say = weigher_.Close(expected, now).value();
  std::vector<float> shares;
  for (proto::DeltaHeader& delta : deltas) {
    const auto& [claim, cap] = weights[shares.size()];
    paces_[delta.id().region()] = say.together().step_s / work[shares.size()].stride.step_s;
    const double discount = discounts[shares.size()];
    *delta.mutable_cutback() = MakeCutback(discount, cap);
    shares.push_back(static_cast<float>(say.scale() * claim * cap * discount));
  }
  return shares;
}

void Sharer::CountSteps(std::span<proto::DeltaHeader> deltas, std::span<const float> shares) {
  const double steps = NewStepsIn(deltas, shares);
  if (!(steps > 0)) return;
  const auto part = static_cast<float>(step_count_.MadeUp(steps, weigher_, has_sites_) / steps);
  for (proto::DeltaHeader& delta : deltas) {
    delta.set_made_up_steps(std::lerp(delta.made_up_steps(), delta.steps(), part));
  }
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
