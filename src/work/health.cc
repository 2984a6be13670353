#include "work/health.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/median.h"

namespace headwater {
namespace {

// How far above the median a loss may be, as a share of it. Sites' data may differ that much.
constexpr double kUsualExcess = 0.5;
// Of two members neither is the usual one, so both count unless they are very far apart.
constexpr double kMostExcessOfTwo = 2.5;
// Members with different data can differ twofold.
constexpr double kFarLoss = 2.5;
constexpr double kTimesSpread = 6;
constexpr double kTimesUsualSize = 4;
// Their names cross every link with each version.
constexpr std::size_t kMostOutliers = 2;

// The median, and how far above it a member is an outlier.
std::pair<double, double> UsualLoss(std::vector<double> losses) {
  const double median = LowerMedian(losses);
  for (double& loss : losses) loss = std::abs(loss - median);
  return {median, std::max(kUsualExcess * std::abs(median), kTimesSpread * LowerMedian(losses))};
}

double FarShare(const Vitals& member, const Health& health) {
  const bool is_far = member.loss && health.loss && IsFarLoss(*member.loss, *health.loss);
  return is_far ? member.tokens / std::max(1.0, health.tokens) : 0;
}

}  // namespace

bool IsFarLoss(double loss, double usual) {
  return loss - usual > (kFarLoss - 1) * std::abs(usual);
}

void Vitals::Add(const Vitals& more) {
  tokens += more.tokens;
  const double share = tokens > 0 ? more.tokens / tokens : 1;
  size = std::lerp(size, more.size, share);
  if (more.claimed.steps_s > 0) claimed = more.claimed;
  if (more.loss) loss = std::lerp(loss.value_or(*more.loss), *more.loss, share);
}

bool LossCadence::IsSilent(const Vitals& site) {
  auto& [open, longest, reported_from] = sites_[site.member];
  ++open;
  if (site.loss) longest = std::max(longest, std::exchange(open, 0));
  return open >= 2 * longest;
}

std::optional<VersionNumber> LossCadence::OldestReport(std::span<const Vitals> sites) const {
  std::optional<VersionNumber> oldest;
  for (const Vitals& site : sites) {
    if (site.loss || site.silent > 0) continue;
    const VersionNumber from = sites_.at(site.member).reported_from;
    oldest = std::min(oldest.value_or(from), from);
  }
  return oldest;
}

Health HealthOf(std::span<const Vitals> members) {
  std::vector<double> losses;
  std::vector<double> sizes;
  std::vector<Throughput> claims;
  double tokens = 0;
  for (const Vitals& member : members) {
    if (member.loss) losses.push_back(*member.loss);
    if (member.size > 0) sizes.push_back(member.size);
    if (member.claimed.steps_s > 0) claims.push_back(member.claimed);
    tokens += member.tokens;
  }
  Health health{.size = LowerMedian(sizes), .claimed = MedianOf(claims), .tokens = tokens};
  const auto [median, room] = UsualLoss(losses);
  const double most_counted =
      median + (losses.size() == 2 ? kMostExcessOfTwo * std::abs(median) : room);
  // Above 1 for an outlier.
  const auto excess = [&, median = median, room = room](const Vitals& member) {
    const double above = member.loss.value_or(median) - median;
    return std::max(above > 0 ? above / room : 0,
                    member.size > 0 ? member.size / (kTimesUsualSize * health.size) : 0);
  };
  Vitals counted;
  for (const Vitals& member : members) {
    if (member.loss && *member.loss <= most_counted) counted.Add(member);
    if (tokens > 0) health.silent += member.silent * member.tokens / tokens;
    if (excess(member) > 1) health.outliers.push_back(member);
  }
  health.loss = counted.loss;
  for (const Vitals& member : members) health.far += FarShare(member, health);
  std::ranges::stable_sort(health.outliers, std::greater(), excess);
  return health;
}

void Write(const Health& health, proto::Tally& tally) {
  if (health.loss) tally.set_loss(static_cast<float>(*health.loss));
  tally.set_size(static_cast<float>(health.size));
  tally.set_step_tokens(static_cast<float>(health.claimed.step_tokens));
  tally.set_steps_s(static_cast<float>(health.claimed.steps_s));
  double unnamed = health.far;
  for (const Vitals& site :
       std::span(health.outliers).first(std::min(health.outliers.size(), kMostOutliers))) {
    proto::Outlier& added = *tally.add_outliers();
    added.set_name(site.member);
    if (site.loss) added.set_loss(static_cast<float>(*site.loss));
    added.set_size(static_cast<float>(site.size));
    added.set_share(static_cast<float>(site.tokens / std::max(1.0, health.tokens)));
    unnamed -= FarShare(site, health);
  }
  tally.set_silent(static_cast<float>(health.silent + std::max(0.0, unnamed)));
}

Vitals VitalsOf(const proto::Judgement& judgement) {
  const proto::Tally& tally = judgement.tally();
  Vitals vitals{.tokens = static_cast<double>(judgement.tokens()),
                .size = std::isfinite(tally.size()) ? tally.size() : 0,
                .claimed = {tally.step_tokens(), tally.steps_s(), UnitNumbered(tally.counts())}};
  if (tally.has_loss() && std::isfinite(tally.loss())) vitals.loss = tally.loss();
  if (tally.silent() > 0) vitals.silent = std::min(1.0F, tally.silent());
  return vitals;
}

}  // namespace headwater
