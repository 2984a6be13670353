#include "work/say.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace headwater {
namespace {

// In a direction that a few steps settle, every member's work is the whole correction, and the
// model moves by the sum of their weights times that. It would swing for ever at 2. Steps that are
// 4 times apart need at most 1.57.
constexpr double kMostTotal = 1.6;
// Members of nearly one pace get a plain weighted mean, whatever the jitter in their step times.
constexpr double kTotalIgnored = 0.05;
// Only members that are this many times slower than the fastest are capped.
constexpr double kVerySlow = 5;
constexpr double kLeastTotalOfVerySlow = 0.4;

template <typename Value>
double MeanByTokens(std::span<const Stride> members, Value value) {
  double sum = 0;
  double tokens_per_s = 0;
  for (const Stride& member : members) {
    sum += value(member) * member.step_tokens / member.step_s;
    tokens_per_s += member.step_tokens / member.step_s;
  }
  return sum / tokens_per_s;
}

}  // namespace

Say::Say(std::span<const Stride> members, double noise) : noise_(noise) {
  HW_CHECK(!members.empty());
  fastest_step_s_ = std::ranges::min(members, {}, &Stride::step_s).step_s;
  double claims = 0;
  double very_slow_claims = 0;
  double claims_per_s = 0;
  double tokens_per_s = 0;
  for (const Stride& member : members) {
    claims += Claim(member);
    very_slow_claims += very_slow(member) ? Claim(member) : 0;
    claims_per_s += Claim(member) / member.step_s;
    tokens_per_s += member.step_tokens / member.step_s;
  }
  // The model should make as many steps a second as the member of a typical token does. So slow
  // members add to the total weight, and don't hold the fast ones back.
  const double steps_per_s = MeanByTokens(members, [](const auto& of) { return 1 / of.step_s; });
  const double total = std::max(1.0, claims * steps_per_s / claims_per_s - kTotalIgnored);
  const double slow_total = total * very_slow_claims / claims;
  const double room = std::max(kLeastTotalOfVerySlow, kMostTotal - (total - slow_total));
  if (slow_total > room) cap_ = room / slow_total;
  scale_ = total / claims * std::min(1.0, kMostTotal / (total - (1 - cap_) * slow_total));

  const double step_s = 1 / (scale_ * claims_per_s);
  const double log_batch = MeanByTokens(members, [](const auto& of) { return std::log(of.batch); });
  together_ = {tokens_per_s * step_s, step_s, std::exp(log_batch),
               MeanByTokens(members, [](const auto& of) { return of.noise; })};
}

double Say::Claim(const Stride& member) const {
  return member.step_tokens / std::pow(member.batch, noise_ / 2);
}

bool Say::very_slow(const Stride& member) const {
  return member.step_s > kVerySlow * fastest_step_s_;
}

}  // namespace headwater
