#include "ledger/run_health.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"

namespace headwater {
namespace {

// journal/run-health.md has the reasons for these.
constexpr double kSmoothingSteps = 10;
constexpr double kFallingSteps = 50;
constexpr double kRisingSteps = 1000;
constexpr double kLeastRise = 0.15;
constexpr double kTimesJitter = 8;
constexpr double kLeastSteps = 30;
constexpr std::uint64_t kLeastVersions = 5;
// A loss that stays high for so long is the new normal, as after a change of the data.
constexpr double kLongestSpikeSteps = 10'000;
// A region that has had no delta in so many versions no longer counts.
constexpr std::uint64_t kFreshVersions = 32;
constexpr std::size_t kRecentVersions = 240;

// The weight of news that took `steps`, in a mean that forgets over `memory` steps.
double WeightOf(double steps, double memory) { return 1 - std::exp(-steps / memory); }

}  // namespace

void RunHealth::Take(const proto::Manifest& manifest) {
  for (const proto::Kept& kept : manifest.kept()) {
    usual_at_kept_.try_emplace(kept.version(), usual_);
  }
  if (manifest.has_restore()) {
    usual_ = usual_at_kept_[manifest.restore().from()];
    // No sound loss will ever be measured on the versions that it leaves behind.
    spikes_.push_back({.last_good = last_good_, .last = manifest.version() - 1});
    restores_.push_back({.version = manifest.version(), .from = manifest.restore().from()});
    last_good_ = manifest.version();
    spiking_ = false;
    regions_.clear();
  } else if (manifest.has_payload()) {
    TakeVersion(manifest);
  }
  for (const VersionNumber version : manifest.released()) usual_at_kept_.erase(version);
}

void RunHealth::TakeVersion(const proto::Manifest& manifest) {
  const VersionNumber version = manifest.version();
  std::optional<VersionNumber> base;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied() || judgement.tokens() == 0) continue;
    const Vitals news = VitalsOf(judgement);
    auto& [vitals, outliers, newest] = regions_[judgement.delta().region()];
    const auto& steps = judgement.tally().steps();
    const double most_steps = steps.empty() ? 1 : static_cast<double>(std::ranges::max(steps));
    const double weight = newest == 0 ? 1 : WeightOf(most_steps, kSmoothingSteps);
    // Tokens a version, since a slow region has a delta in only some.
    const double versions = newest == 0 ? 1 : std::max(1.0, static_cast<double>(version - newest));
    vitals.tokens = std::lerp(vitals.tokens, news.tokens / versions, weight);
    vitals.size = std::lerp(vitals.size, news.size, weight);
    if (news.loss) vitals.loss = std::lerp(vitals.loss.value_or(*news.loss), *news.loss, weight);
    vitals.claimed = news.claimed;
    outliers.assign(judgement.tally().outliers().begin(), judgement.tally().outliers().end());
    newest = version;
    const VersionNumber from =
        judgement.has_trained_from() ? judgement.trained_from() : judgement.base();
    if (news.loss) base = std::min(base.value_or(from), from);
  }
  std::erase_if(regions_,
                [&](const auto& each) { return version - each.second.version > kFreshVersions; });
  std::vector<Vitals> all;
  std::vector<double> losses;
  for (const auto& [id, region] : regions_) {
    all.push_back(region.vitals);
    if (region.vitals.loss) losses.push_back(*region.vitals.loss);
  }
  const Health health = HealthOf(all);
  recent_.push_back({version, health.loss, health.size});
  if (recent_.size() > kRecentVersions) recent_.pop_front();
  if (base) Watch(LowerMedian(std::move(losses)), manifest.steps(), version, *base);
}

void RunHealth::Watch(double loss, double steps, VersionNumber version, VersionNumber base) {
  const bool knows = usual_.steps >= kLeastSteps && usual_.versions >= kLeastVersions;
  const double room = std::max(kLeastRise * std::abs(usual_.loss), kTimesJitter * usual_.jitter);
  const double rise = knows ? loss - usual_.loss : 0;
  if (!spiking_ && rise > room) {
    spikes_.push_back({.last_good = last_good_, .first = version});
    spiking_ = true;
  }
  if (spiking_) {
    Spike& spike = spikes_.back();
    spike.last = version;
    spike.steps += steps;
    spiking_ = rise > room / 3 && spike.steps < kLongestSpikeSteps;
    if (spike.steps >= kLongestSpikeSteps) usual_ = {};
  } else {
    if (rise <= room / 3) last_good_ = std::max(last_good_, base);
    Learn(loss, steps);
  }
  median_loss_ = loss;
}

void RunHealth::Learn(double loss, double steps) {
  if (usual_.versions++ == 0) median_loss_ = usual_.loss = loss;
  usual_.steps += steps;
  // At first, both are plain means.
  const double least_weight = 1 / static_cast<double>(usual_.versions);
  const auto follow = [&](double& mean, double news, double memory) {
    mean = std::lerp(mean, news, std::max(least_weight, WeightOf(steps, memory)));
  };
  // Only rises count, or the steep fall of a young run would pass for noise.
  follow(usual_.jitter, 2 * std::max(0.0, loss - std::max(median_loss_, usual_.loss)),
         kRisingSteps / 5);
  follow(usual_.loss, loss, loss < usual_.loss ? kFallingSteps : kRisingSteps);
}

bool RunHealth::WasGood(VersionNumber version) const {
  return std::ranges::none_of(spikes_, [&](const Spike& spike) {
    return version > spike.last_good && version <= spike.last;
  });
}

bool RunHealth::IsAncestor(VersionNumber version) const {
  VersionNumber newest = UINT64_MAX;
  for (auto restore = restores_.rbegin(); restore != restores_.rend() && restore->version > version;
       ++restore) {
    if (restore->version <= newest) newest = restore->from;
  }
  return version <= newest;
}

std::vector<Throughput> RunHealth::ClaimsBeside(RegionId region) const {
  std::vector<Throughput> claims;
  for (const auto& [id, other] : regions_) {
    if (id != region) claims.push_back(other.vitals.claimed);
  }
  return claims;
}

proto::RunHealth RunHealth::Report(const std::map<std::uint64_t, proto::Kept>& kept) const {
  proto::RunHealth report;
  for (const Point& point : recent_) {
    proto::RunHealth::Point& added = *report.add_recent();
    added.set_version(point.version);
    if (point.loss) added.set_loss(static_cast<float>(*point.loss));
    added.set_size(static_cast<float>(point.size));
  }
  for (const auto& [id, region] : regions_) {
    proto::RunHealth::Region& added = *report.add_regions();
    added.set_id(id);
    if (region.vitals.loss) added.set_loss(static_cast<float>(*region.vitals.loss));
    added.set_size(static_cast<float>(region.vitals.size));
    added.mutable_outliers()->Assign(region.outliers.begin(), region.outliers.end());
  }
  if (!spiking_) return report;
  proto::RunHealth::Spike& spike = *report.mutable_spike();
  spike.set_since(spikes_.back().first);
  spike.set_usual_loss(static_cast<float>(usual_.loss));
  spike.set_loss(static_cast<float>(median_loss_));
  for (const auto& [version, each] : kept) {
    if (version <= spikes_.back().last_good && each.has_payload() && WasGood(version) &&
        IsAncestor(version)) {
      spike.set_good_version(version);
    }
  }
  return report;
}

}  // namespace headwater
