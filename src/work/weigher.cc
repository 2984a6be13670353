#include "work/weigher.h"

#include <algorithm>

#include "base/median.h"

namespace headwater {
namespace {

// A member has stopped once it has missed this many rounds, and this many times its last work's
// time has passed.
constexpr std::uint64_t kPatience = 2;
constexpr double kLongestWaitS = 86'400;
// A member that has left keeps its past for this many rounds, and upholds its peers' limits.
constexpr std::uint64_t kRoundsRemembered = 1000;
// The first rounds after a failover may lack most members, whose earlier sizes stand in for them.
constexpr std::uint64_t kRoundsRecalled = 16;
// Time enough for a member to prove its past. A region that is cut off hears no newer size.
constexpr std::uint64_t kRoundsVouched = 32;

}  // namespace

void Weigher::Recall(const std::string& member, const SizeLimit& limit) {
  Member& known = members_[member];
  known.limit = limit;
  if (known.working) return;
  known.unheard = true;
  known.round = round_;
}

void Weigher::Recall(const Contribution& work) {
  Member& known = members_[work.member];
  known.stride = work.stride;
  known.size = StepSize::Of(work.size, work.steps);
  known.recalled = true;
}

void Weigher::StartOver() {
  Weigher fresh(stays_);
  for (const auto& [name, member] : members_) fresh.Recall(name, member.limit);
  *this = std::move(fresh);
}

void Weigher::HearOutsiders(const StepSize& size) {
  if (size.if_noise == 0) return;
  outsiders_ = size;
  outsiders_until_ = round_ + kRoundsVouched;
}

SizeLimit Weigher::LimitOf(const std::string& member) const {
  const auto found = members_.find(member);
  return found == members_.end() ? SizeLimit() : found->second.limit;
}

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
    member.recalled = member.unheard = false;
  }
  DropIdle(expected, now);
  const std::size_t working = OfWorking(&Member::unit).size();
  // A first piece may be tiny, as when only one of a site's optimizers has stepped. It must not be
  // all that another member is measured by.
  for (Member* member : newcomers) {
    if (working < 3) member->size = {};
  }
  const Say say(Strides(expected), noise_);
  const Testimony testimony = Hear(expected);
  std::vector<Weight> weights;
  for (const Contribution& one : work) {
    const Stride stride = InCommonUnit(one);
    const double limit = one.size > 0 ? Limit(one, members_.at(one.member), testimony) : 1;
    weights.push_back({say.Claim(stride), say.Cap(stride), limit});
  }
  return weights;
}

bool Weigher::Stays(const std::string& member, const Expected& expected) const {
  return expected(member) || (stays_ && stays_(member));
}

Weigher::Testimony Weigher::Hear(const Expected& expected) const {
  Testimony heard{.outsiders = round_ < outsiders_until_ ? outsiders_ : StepSize()};
  std::vector<StepSize> sizes;
  std::vector<StepSize> pasts;
  for (const auto& [name, member] : members_) {
    const bool is_awaited = member.recalled && round_ < kRoundsRecalled && expected(name);
    const bool is_witness = (member.working || is_awaited) && member.size.if_noise > 0;
    if (is_witness) {
      heard.witnesses.push_back(&member);
      sizes.push_back(member.size);
      pasts.push_back(member.limit.past());
    }
    if (member.limit.was_limited()) continue;
    heard.peak = std::max<double>(heard.peak, member.limit.record().peers_peak());
    heard.steps = std::max<double>(heard.steps, member.limit.record().steps());
    heard.pieces = std::max(heard.pieces, member.limit.record().passed());
    if (is_witness) {
      heard.largest = {std::max(heard.largest.if_agreeing, member.size.if_agreeing),
                       std::max(heard.largest.if_noise, member.size.if_noise)};
      continue;
    }
    heard.some_are_away = true;
    heard.some_pause |= Stays(name, expected);
    heard.some_are_unheard |= member.unheard && round_ - member.round < kRoundsRecalled;
  }
  heard.usual = UsualSize(sizes);
  heard.usual_past = UsualSize(pasts);
  return heard;
}

double Weigher::Limit(const Contribution& work, Member& member, const Testimony& testimony) {
  const SizeLimit::Piece piece{work.size, work.steps, work.step};
  SizeLimit& limit = member.limit;
  StepSize usual = testimony.usual;
  // If it trained on through its judge's restart, the peers that it had then are likely to be back
  // soon too.
  const bool peers_return =
      testimony.some_are_unheard && !work.restarted && !limit.record().alone();
  const bool peers_pause = testimony.some_pause || peers_return;
  const std::vector<const Member*>& witnesses = testimony.witnesses;
  const std::size_t peers = witnesses.size() - (member.size.if_noise > 0 ? 1 : 0);
  if (work.restarted) limit.ForgetExcess();
  limit.SetAlone(peers == 0 && !peers_pause);
  // Only work that counts in full can acquit a member, so none is its own witness.
  if (limit.was_limited() && testimony.largest.if_noise > 0) {
    usual = {std::min(usual.if_agreeing, testimony.largest.if_agreeing),
             std::min(usual.if_noise, testimony.largest.if_noise)};
  } else if (limit.was_limited() && testimony.some_are_away) {
    if (limit.IsWrongForAnyPhase(piece, testimony.peak, peers_pause)) return limit.Uphold(piece);
  }
  if (peers == 0) {
    const double peak = peers_pause ? testimony.peak : 0;
    return witnesses.empty() && peak == 0 ? 1 : limit.JudgeAlone(piece, peak, testimony.steps);
  }
  if (peers == 1 && usual.IsFarBelow(testimony.outsiders)) usual = testimony.outsiders;
  limit.CompareWithPeers(piece, usual);
  if (peers == 1) {
    const Member* peer = witnesses.front() == &member ? witnesses.back() : witnesses.front();
    usual = limit.BesideOnePeer(piece, usual, peer->limit, work.weights);
  } else {
    limit.BesideSeveralPeers();
  }
  const double factor = limit.Judge(piece, usual, testimony.usual_past);
  if (factor < 1)
    limit.NoteExcess(piece, std::max(testimony.peak, usual.if_noise), testimony.pieces);
  return factor;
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
    return !entry.second.working && round_ - entry.second.round > kRoundsRemembered &&
           !Stays(entry.first, expected);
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
