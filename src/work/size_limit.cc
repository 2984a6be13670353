#include "work/size_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/median.h"

namespace headwater {
namespace {

// Honest sites jump by less, as when one unfreezes a layer a round before the others.
constexpr double kTimesExpected = 5;
// How far a member may be above its peers for good, as with other data or a smaller batch.
constexpr double kTimesPeers = 10;
// The first pieces of work of a warm-up each grow severalfold.
constexpr std::uint64_t kNewFor = 4;
// Members that start within this many pieces of each other have no seniority.
constexpr std::uint64_t kYoungFor = 32;
// So many pieces in a row within kTimesPeers prove a member's past.
constexpr std::uint64_t kProvenAfter = 16;
// About what a step of Adam changes in pretraining, as a share of the weights.
constexpr double kLikelyStep = 0.005;
// How fast the past follows, for each piece of work. A short burst must not become the past.
constexpr double kRise = 1.25;
constexpr double kRiseWhileLimited = 1.05;
constexpr double kFall = 0.9;

}  // namespace

StepSize StepSize::Of(double size, double steps) { return {size / steps, size / std::sqrt(steps)}; }

double StepSize::For(double steps) const {
  return std::max(if_agreeing * steps, if_noise * std::sqrt(steps));
}

StepSize UsualSize(std::span<const StepSize> members) {
  std::vector<double> if_agreeing;
  std::vector<double> if_noise;
  for (const StepSize& member : members) {
    if (member.if_noise == 0) continue;
    if_agreeing.push_back(member.if_agreeing);
    if_noise.push_back(member.if_noise);
  }
  return {LowerMedian(std::move(if_agreeing)), LowerMedian(std::move(if_noise))};
}

StepSize SizeLimit::BesideOnePeer(double size, double steps, const StepSize& usual,
                                  const SizeLimit& peer, double weights) {
  const double ratio = (passed_ < kNewFor ? size : past_.For(steps)) / usual.For(steps);
  lead_ = std::max({1.0, kFall * lead_, peer.passed_ < kYoungFor ? ratio : std::min(ratio, lead_)});
  const double between = std::sqrt(size / steps * usual.if_agreeing);
  if (between > kLikelyStep * std::max(weights, kLeastWeights)) return usual;
  return {lead_ * usual.if_agreeing, lead_ * usual.if_noise};
}

void SizeLimit::CompareWithPeers(double size, double steps, const StepSize& usual) {
  if (like_peers_ == kProvenAfter) return;
  like_peers_ = size <= kTimesPeers * usual.For(steps) ? like_peers_ + 1 : 0;
  // Peers that are still warming up don't show yet what size they will have.
  doubted_ = like_peers_ < kProvenAfter && usual.if_agreeing <= peers_peak_;
  peers_peak_ = std::max(peers_peak_, usual.if_agreeing);
}

void SizeLimit::Recall(double size, double steps, double limit) {
  const StepSize now = StepSize::Of(size * limit, steps);
  past_ = {std::max(now.if_agreeing, kFall * past_.if_agreeing),
           std::max(now.if_noise, kFall * past_.if_noise)};
  passed_ = kNewFor;
  limited_steps_ = limit < 1 ? steps : 0;
}

double SizeLimit::Judge(double size, double steps, const StepSize& usual) {
  if (size == 0 || usual.if_noise == 0) return 1;
  const bool is_new = passed_ < kNewFor;
  // Steps pile up while a suspect is held, and the rest of a burst must not hide among them.
  const double trusted = was_limited() ? std::min(steps, limited_steps_) : steps;
  const double peers = usual.For(trusted) * std::sqrt(steps / trusted);
  const double past = past_.For(trusted) * std::sqrt(steps / trusted);
  const bool passes =
      size <= std::max(kTimesExpected * past, (is_new ? kTimesPeers : kTimesExpected) * peers);
  // One piece that passes between limited ones, as with more steps than its peers', shows little.
  const bool sets_past = passes && is_new && !was_limited();
  passed_ += passes ? 1 : 0;
  limited_steps_ = passes ? 0 : steps;
  // It has no past yet. Its peers' first steps would be one that lets it pass once they shrink.
  if (passed_ == 0) return peers / size;

  const auto follow = [&](double before, double now, double of_peers) {
    // Work that is far out is no evidence, or the past would stay while the peers shrink.
    if ((!passes || doubted_) && now > kTimesPeers * of_peers) now = of_peers;
    if (sets_past) return std::max(now, kFall * before);
    const double risen = std::max(before * (passes ? kRise : kRiseWhileLimited), of_peers);
    const double most = std::max(before, std::min(risen, of_peers * kTimesPeers / kTimesExpected));
    return std::clamp(now, kFall * before, most);
  };
  const StepSize now = StepSize::Of(size, steps);
  past_ = {follow(past_.if_agreeing, now.if_agreeing, usual.if_agreeing),
           follow(past_.if_noise, now.if_noise, usual.if_noise)};
  return passes ? 1 : std::max(peers, past) / size;
}

}  // namespace headwater
