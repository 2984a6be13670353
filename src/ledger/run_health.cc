#include "ledger/run_health.h"

#include <algorithm>
#include <cmath>

#include "ledger/ledger_tip.h"

namespace headwater {
namespace {

// journal/run-health.md has the reasons for these.
constexpr double kFarSize = 10;
constexpr std::size_t kLeastSizes = 8;
// Of a version's tokens. One of two equal regions is a minority too.
constexpr double kMinority = 0.4;
constexpr double kMostDoubted = 0.1;
// Sites mend their own weights sooner than versions follow.
constexpr std::uint64_t kVersionsToMend = 16;
// A region that has had no delta in so many versions no longer counts.
constexpr std::uint64_t kFreshVersions = 32;
constexpr std::size_t kRecentVersions = 240;

}  // namespace

double RunHealth::Region::MainLoss() const {
  const auto main = std::ranges::find_if(
      outliers, [](const proto::Outlier& site) { return site.has_loss() && site.share() > 0.5; });
  return main == outliers.end() ? vitals.loss.value() : main->loss();
}

double RunHealth::Region::Doubted() const {
  if (!vitals.loss || far || watch.high() || watch.worsened()) return 1;
  double share = vitals.silent;
  for (const proto::Outlier& site : outliers) {
    if (site.has_loss() && IsFarLoss(site.loss(), *vitals.loss)) share += site.share();
  }
  return share;
}

void RunHealth::Take(const proto::Manifest& manifest) {
  for (const proto::Kept& kept : manifest.kept())
    watch_at_kept_.try_emplace(kept.version(), watch_);
  if (manifest.has_restore()) {
    const VersionNumber from = manifest.restore().from();
    watch_ = watch_at_kept_[from];
    watch_.Calm();
    // No sound loss will ever be measured on the versions that it leaves behind.
    good_.push_back({manifest.version() + (WasGood(from) ? 0 : kVersionsToMend)});
    restores_.push_back({.version = manifest.version(), .from = from});
    regions_.clear();
    leap_ = 0;
  } else if (manifest.has_payload()) {
    TakeVersion(manifest);
  }
  for (const VersionNumber version : manifest.released()) watch_at_kept_.erase(version);
  if (!manifest.evaluations().empty()) TakeEvaluations(manifest);
  if (!manifest.accepts_loss()) return;
  accepted_at_ = manifest.index();
  AcceptLoss();
}

void RunHealth::AcceptLoss() {
  watch_.Accept();
  for (auto& [id, region] : regions_) {
    region.watch.Accept();
    region.far = false;
    if (region.vitals.loss) region.accepted = region.MainLoss();
  }
}

void RunHealth::TakeEvaluations(const proto::Manifest& manifest) {
  const auto is_ancestor = std::bind_front(&RunHealth::IsAncestor, this);
  for (const proto::Evaluation& each : manifest.evaluations()) evaluations_.Take(each, is_ancestor);
  std::vector<std::uint64_t> kept;
  for (const auto& [version, watch] : watch_at_kept_) kept.push_back(version);
  evaluations_.Thin(kept, is_ancestor);

  // The sites' loss then rose with their data, so that is its usual level now.
  const Evaluations::Findings found =
      evaluations_.Judge(is_ancestor, std::bind_front(&RunHealth::WasGood, this));
  const bool ends_spike = watch_.high() && IsEvaluatedSound(spike_since_, found);
  if (ends_spike) watch_.Accept();
  for (auto& [id, region] : regions_) {
    if (ends_spike || (region.watch.high() && IsEvaluatedSound(region.high_since, found)))
      region.watch.Accept();
  }
}

// A ruined version may still beat a much older one. So the same evaluator must have measured one
// that is no older than the last good version that is kept.
bool RunHealth::IsEvaluatedSound(VersionNumber since, const Evaluations::Findings& found) const {
  if (found.marks.empty() || found.worsening) return false;
  const auto& [version, mark] = *found.marks.rbegin();
  if (version < since || mark.grade != Evaluations::Findings::Grade::kSteady || !mark.anchor)
    return false;
  return std::none_of(watch_at_kept_.upper_bound(*mark.anchor), watch_at_kept_.end(),
                      [&](const auto& kept) { return kept.first < since && WasGood(kept.first); });
}

void RunHealth::TakeVersion(const proto::Manifest& manifest) {
  const VersionNumber version = manifest.version();
  std::optional<VersionNumber> base;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied() || judgement.tokens() == 0) continue;
    const Vitals news = VitalsOf(judgement);
    auto& [vitals, outliers, newest, watch, far, high_since, accepted, reported_from] =
        regions_[judgement.delta().region()];
    const auto& steps = judgement.tally().steps();
    const double most_steps = steps.empty() ? 1 : static_cast<double>(std::ranges::max(steps));
    const double weight = newest == 0 ? 1 : SmoothingWeight(most_steps);
    // Tokens a version, since a slow region has a delta in only some.
    const double versions = newest == 0 ? 1 : std::max(1.0, static_cast<double>(version - newest));
    vitals.tokens = std::lerp(vitals.tokens, news.tokens / versions, weight);
    vitals.size = std::lerp(vitals.size, news.size, weight);
    if (news.loss) vitals.loss = std::lerp(vitals.loss.value_or(*news.loss), *news.loss, weight);
    vitals.claimed = news.claimed;
    vitals.silent = news.silent;
    outliers.assign(judgement.tally().outliers().begin(), judgement.tally().outliers().end());
    newest = version;
    const VersionNumber from =
        judgement.has_trained_from() ? judgement.trained_from() : judgement.base();
    if (!news.loss) continue;
    is_signed_ = is_signed_ || *news.loss < 0;
    if (!watch.high()) high_since = version;
    watch.Take(vitals.loss.value(), most_steps, is_signed_);
    base = std::min(base.value_or(from), from);
    reported_from = from;
    if (judgement.tally().has_reported_from())
      reported_from = std::min<VersionNumber>(from, judgement.tally().reported_from());
  }
  std::erase_if(regions_,
                [&](const auto& each) { return version - each.second.version > kFreshVersions; });
  std::vector<Vitals> all;
  for (const auto& [id, region] : regions_) all.push_back(region.vitals);
  const Health health = HealthOf(all);
  if (recent_.size() >= kLeastSizes) {
    const auto since =
        recent_.end() - std::min<std::ptrdiff_t>(std::ssize(recent_), kFreshVersions);
    const double largest = std::ranges::max_element(since, recent_.end(), {}, &Point::size)->size;
    if (largest > 0 && health.size > kFarSize * largest) {
      leap_ = version;
      Doubt(version);
    }
  }
  recent_.push_back({version, health.loss, health.size});
  if (recent_.size() > kRecentVersions) recent_.pop_front();
  if (health.silent > kMostDoubted) Doubt(version);
  if (base) Judge(manifest.steps(), version, *base);
}

// Sites measure their loss on their own weights, where their newest steps hide a bad version. Only
// those whose work ruins it show how bad it is. So nearly all of the work must look sound.
void RunHealth::Judge(double steps, VersionNumber version, VersionNumber base) {
  std::vector<std::pair<double, double>> losses;  // With their tokens.
  double reported = 0;
  for (const auto& [id, region] : regions_) {
    if (!region.vitals.loss) continue;
    losses.emplace_back(region.MainLoss(), region.vitals.tokens);
    reported += region.vitals.tokens;
  }
  std::ranges::sort(losses);
  auto main = losses.begin();
  for (double below = main->second; below < kMinority * reported; below += main->second) ++main;
  if (!watch_.high()) spike_since_ = version;
  watch_.Take(main->first, steps, is_signed_);

  const double median = losses[(losses.size() - 1) / 2].first;
  double tokens = 0;
  double doubted = 0;
  bool rising = watch_.rising();
  for (auto& [id, region] : regions_) {
    const double usual = std::max(median, region.accepted.value_or(median));
    region.far = region.vitals.loss && IsFarLoss(region.MainLoss(), usual) &&
                 region.MainLoss() - usual > watch_.room();
    tokens += region.vitals.tokens;
    doubted += region.vitals.tokens * region.Doubted();
    rising = rising || region.watch.rising();
  }
  if (watch_.high() || watch_.worsened() || doubted > kMostDoubted * tokens) {
    Doubt(version);
  } else if (!rising) {
    const VersionNumber vouched = std::min(base, ReportedFrom(kMostDoubted * tokens - doubted));
    good_.back().end = std::max<std::uint64_t>(good_.back().end, vouched + 1);
  }
}

VersionNumber RunHealth::ReportedFrom(double spare) const {
  std::map<VersionNumber, double> sound_tokens;
  for (const auto& [id, region] : regions_)
    sound_tokens[region.reported_from] += region.vitals.tokens * (1 - region.Doubted());
  for (const auto& [version, tokens] : sound_tokens) {
    spare -= tokens;
    if (spare < 0) return version;
  }
  return 0;
}

void RunHealth::Doubt(VersionNumber version) {
  if (good_.back().end > good_.back().first) good_.emplace_back();
  good_.back().first = version + kVersionsToMend;
}

bool RunHealth::WasGood(VersionNumber version) const {
  return std::ranges::any_of(good_, [&](const Stretch& stretch) {
    return version >= stretch.first && version < stretch.end;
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
  bool in_doubt = watch_.high();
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
    const bool spikes_alone = region.watch.high() && !watch_.high();
    if (!spikes_alone && !(region.far && watch_.knows())) continue;
    added.set_far_loss(static_cast<float>(region.MainLoss()));
    in_doubt = true;
  }
  if (leap_ > 0 && recent_.back().version - leap_ < kFreshVersions) report.set_leap(leap_);
  if (watch_.high()) {
    proto::RunHealth::Spike& spike = *report.mutable_spike();
    spike.set_since(spike_since_);
    spike.set_usual_loss(static_cast<float>(watch_.usual()));
    spike.set_loss(static_cast<float>(watch_.loss()));
  }
  AddVerdict(kept, in_doubt || report.has_leap(), report);
  report.set_milestones_are_full(CountMilestones(kept) >= kMaxMilestones);
  return report;
}

void RunHealth::AddVerdict(const std::map<std::uint64_t, proto::Kept>& kept, bool sites_doubt,
                           proto::RunHealth& report) const {
  const auto is_ancestor = std::bind_front(&RunHealth::IsAncestor, this);
  const auto by_sites = std::bind_front(&RunHealth::WasGood, this);
  const Evaluations::Findings found = evaluations_.Judge(is_ancestor, by_sites);
  evaluations_.Describe(is_ancestor, report);
  for (const auto& [version, mark] : found.marks) {
    proto::RunHealth::Figure& added = *report.add_losses();
    added.set_version(version);
    added.set_value(mark.loss);
  }
  if (found.worsening) *report.mutable_worsening() = *found.worsening;
  if (!sites_doubt && !found.worsening) return;
  std::vector<std::uint64_t> restorable;
  for (const auto& [version, each] : kept) {
    if (each.has_payload() && IsAncestor(version)) restorable.push_back(version);
  }
  const std::optional<std::uint64_t> good = found.LastGood(restorable, by_sites, sites_doubt);
  if (!good) return;
  report.set_good_version(*good);
  if (found.marks.contains(*good)) report.set_good_loss(found.marks.at(*good).loss);
}

}  // namespace headwater
