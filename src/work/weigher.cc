#include "work/weigher.h"

#include <algorithm>

#include "base/median.h"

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
  std::vector<Member*> newcomers;
  for (const Contribution& one : work) {
    const Stride stride = InCommonUnit(one);
    const auto [found, is_new] = members_.try_emplace(one.member);
    Member& member = found->second;
    if (is_new) newcomers.push_back(&member);
    member.stride = stride;
    member.unit = one.unit;
    member.size = StepSize::Of(one.size, one.steps);
    const double took_s = std::max(1.0, one.steps) * one.stride.step_s;
    member.due_by = now + FromSeconds(std::min(kLongestWaitS, kPatience * took_s));
    member.round = round_;
    member.working = true;
  }
  DropIdle(expected, now);
  const std::vector<Stride> strides = OfWorking(&Member::stride);
  // A first piece may be tiny, as when only one of a site's optimizers has stepped. It must not be
  // all that another member is measured by.
  for (Member* member : newcomers) {
    if (strides.size() < 3) member->size = {};
  }
  const Say say(strides, noise_);
  const StepSize usual = UsualSize(OfWorking(&Member::size));
  std::vector<Weight> weights;
  for (const Contribution& one : work) {
    const Stride stride = InCommonUnit(one);
    weights.push_back({say.Claim(stride), say.Cap(stride),
                       members_.at(one.member).limit.Judge(one.size, one.steps, usual)});
  }
  return weights;
}

std::vector<bool> Weigher::FindSuspects(std::span<const Contribution> work,
                                        const Expected& expected, Instant now) const {
  std::vector<bool> suspects;
  for (const Weight& weight : Weigher(*this).Enter(work, expected, now)) {
    const auto member = members_.find(work[suspects.size()].member);
    suspects.push_back(weight.limit < 1 && member != members_.end() &&
                       !member->second.limit.was_limited());
  }
  return suspects;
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
