#include "work/weigher.h"

#include <algorithm>

#include "base/median.h"

namespace headwater {
namespace {

// A member has stopped once it has missed this many rounds, and this many times its last work's
// time has passed.
constexpr std::uint64_t kPatience = 2;
constexpr double kLongestWaitS = 86'400;

}  // namespace

void Weigher::Recall(const Contribution& work) {
  Member& known = members_[work.member];
  known.stride = work.stride;
  known.recalled = true;
}

std::vector<Weight> Weigher::Enter(std::span<const Contribution> work, const Expected& expected,
                                   Instant now) {
  if (work.empty()) return {};
  for (const Contribution& one : work) {
    const Stride stride = InCommonUnit(one);
    Member& member = members_[one.member];
    member.stride = stride;
    member.unit = one.unit;
    const double took_s = std::max(1.0, one.steps) * one.stride.step_s;
    member.due_by = now + FromSeconds(std::min(kLongestWaitS, kPatience * took_s));
    member.round = round_;
    member.working = true;
    member.recalled = false;
  }
  DropIdle(expected, now);
  const Say say(Strides(expected), noise_);
  std::vector<Weight> weights;
  for (const Contribution& one : work) {
    const Stride stride = InCommonUnit(one);
    weights.push_back({say.Claim(stride), say.Cap(stride)});
  }
  return weights;
}

std::vector<Stride> Weigher::Strides(const Expected& expected) const {
  std::vector<Stride> strides = OfWorking(&Member::stride);
  if (strides.empty() || round_ >= kPatience) return strides;
  const Stride like = strides.front();
  for (const auto& [name, member] : members_) {
    if (!member.recalled || !expected(name)) continue;
    const double tokens = member.stride.step_tokens;
    strides.push_back({tokens, like.step_s, like.batch * tokens / like.step_tokens, like.noise});
  }
  return strides;
}

std::vector<std::string> Weigher::Working() const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (member.working) names.push_back(name);
  }
  return names;
}

std::optional<Say> Weigher::Close(const Expected& expected, Instant now) {
  DropIdle(expected, now);
  const std::vector<Stride> strides = Strides(expected);
  ++round_;
  std::erase_if(members_, [&](const auto& entry) {
    return !entry.second.working && round_ - entry.second.round > kPatience;
  });
  if (strides.empty()) return std::nullopt;
  const Say say(strides, noise_);
  noise_ = say.together().noise;
  ForgetOtherUnits();
  return say;
}

// The first step in a new unit counts like a typical member's, since nothing else relates them.
Stride Weigher::InCommonUnit(const Contribution& work) {
  const auto [worth, is_new] = worth_.try_emplace(work.unit, 1);
  if (is_new) {
    std::vector<double> peers;
    for (const Stride& peer : OfWorking(&Member::stride)) peers.push_back(peer.step_tokens);
    if (!peers.empty()) worth->second = LowerMedian(std::move(peers)) / work.stride.step_tokens;
  }
  Stride stride = work.stride;
  stride.step_tokens *= worth->second;
  stride.batch *= worth->second;
  return stride;
}

// Once one unit is left it becomes the common one, since the tier above compares batches in it.
void Weigher::ForgetOtherUnits() {
  if (worth_.size() < 2) return;
  const std::vector<Unit> units = OfWorking(&Member::unit);
  if (std::ranges::min(units) != std::ranges::max(units)) return;
  for (auto& [name, member] : members_) {
    member.stride.step_tokens /= worth_.at(units.front());
    member.stride.batch /= worth_.at(units.front());
  }
  worth_ = {{units.front(), 1}};
}

void Weigher::DropIdle(const Expected& expected, Instant now) {
  for (auto& [name, member] : members_) {
    if (!member.working || member.round == round_) continue;
    member.working = expected(name) && (round_ - member.round <= kPatience || now <= member.due_by);
  }
}

template <typename Field>
std::vector<Field> Weigher::OfWorking(Field Member::*field) const {
  std::vector<Field> fields;
  for (const auto& [name, member] : members_) {
    if (member.working) fields.push_back(member.*field);
  }
  return fields;
}

}  // namespace headwater
