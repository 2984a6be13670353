#include "work/weigher.h"

#include <algorithm>

namespace headwater {
namespace {

// A member has stopped once it has missed this many rounds, and this many times its last work's
// time has passed.
constexpr std::uint64_t kPatience = 2;
constexpr double kLongestWaitS = 86'400;
// A member that has stopped keeps its past for this many rounds, which covers a restart.
constexpr std::uint64_t kRoundsRemembered = 1000;

}  // namespace

std::vector<Weight> Weigher::Enter(std::span<const Contribution> work, const Expected& expected,
                                   Instant now) {
  if (work.empty()) return {};
  for (const Contribution& one : work) {
    Member& member = members_[one.member];
    member.stride = one.stride;
    member.size = StepSize::Of(one.size, one.steps);
    const double took_s = std::max(1.0, one.steps) * one.stride.step_s;
    member.due_by = now + FromSeconds(std::min(kLongestWaitS, kPatience * took_s));
    member.round = round_;
    member.working = true;
  }
  DropIdle(expected, now);
  const Say say(OfWorking(&Member::stride), noise_);
  const StepSize usual = UsualSize(OfWorking(&Member::size));
  std::vector<Weight> weights;
  for (const Contribution& one : work) {
    weights.push_back({say.Claim(one.stride), say.Cap(one.stride),
                       members_.at(one.member).limit.Judge(one.size, one.steps, usual)});
  }
  return weights;
}

std::optional<Say> Weigher::Close(const Expected& expected, Instant now) {
  DropIdle(expected, now);
  ++round_;
  std::erase_if(members_, [this](const auto& entry) {
    return !entry.second.working && round_ - entry.second.round > kRoundsRemembered;
  });
  const std::vector<Stride> strides = OfWorking(&Member::stride);
  if (strides.empty()) return std::nullopt;
  const Say say(strides, noise_);
  noise_ = say.together().noise;
  return say;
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
