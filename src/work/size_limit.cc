#include "work/size_limit.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

#include "base/median.h"
#include "work/outage.h"

namespace headwater {
namespace {

// Honest sites jump by less, as when one unfreezes a layer a round before the others.
constexpr double kTimesExpected = 5;
// Work at one learning rate varies by less.
constexpr double kSameRate = 2;
// How far a member may be above its peers for good, as with other data or a smaller batch.
constexpr double kTimesPeers = 10;
// The first pieces of work of a warm-up each grow severalfold.
constexpr std::uint32_t kNewFor = 4;
// Members that start within this many pieces of each other have no seniority.
constexpr std::uint32_t kYoungFor = 32;
// So many pieces in a row within kTimesPeers prove a member's past.
constexpr std::uint32_t kProvenAfter = 16;
// About what a step of Adam changes in pretraining, as a share of the weights.
constexpr double kLikelyStep = 0.005;
// How fast the past follows, for each piece of work. A short burst must not become the past.
constexpr double kRise = 1.25;
constexpr double kRiseWhileLimited = 1.05;
constexpr double kFall = 0.9;
// Peers are warming up while their size is over this many times its mean so far.
constexpr double kWarmingUp = 1.2;
// Records whose sizes are within this factor are alike.
constexpr double kAlike = 1.5;

// Of pieces with so many steps.
StepSize NoiseOf(double if_noise, double steps) { return {if_noise / std::sqrt(steps), if_noise}; }

}  // namespace

StepSize StepSize::Of(double size, double steps) { return {size / steps, size / std::sqrt(steps)}; }

double StepSize::For(double steps) const {
  return std::max(if_agreeing * steps, if_noise * std::sqrt(steps));
}

bool StepSize::IsFarBelow(const StepSize& other) const {
  return kTimesExpected * if_agreeing < other.if_agreeing &&
         kTimesExpected * if_noise < other.if_noise;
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

SizeLimit::SizeLimit(const proto::SizeRecord& record) : record_(record) {
  for (const float figure :
       {record.if_agreeing(), record.if_noise(), record.step(), record.limited_steps(),
        record.peers_peak(), record.peers_mean(), record.lead(), record.steps()}) {
    if (!std::isfinite(figure) || figure < 0) record_.Clear();
  }
}

StepSize SizeLimit::BesideOnePeer(const Piece& work, const StepSize& usual, const SizeLimit& peer,
                                  double weights) {
  // What several peers have settled is not open again once only one is left.
  if (was_limited() && !record_.has_lead()) return usual;
  const double own = record_.passed() < kNewFor ? work.size : past().For(work.steps);
  const double ratio = own / usual.For(work.steps);
  const double before = record_.lead();
  const bool have_just_met = peer.record_.passed() < kYoungFor;
  const double lead =
      std::max({1.0, kFall * before, have_just_met ? ratio : std::min(ratio, before)});
  record_.set_lead(static_cast<float>(lead));
  const double between = std::sqrt(work.size / work.steps * usual.if_agreeing);
  if (between > kLikelyStep * std::max(weights, kLeastWeights)) return usual;
  return {lead * usual.if_agreeing, lead * usual.if_noise};
}

void SizeLimit::CompareWithPeers(const Piece& work, const StepSize& usual) {
  const auto theirs = static_cast<float>(usual.if_noise);
  // Its own size bounds the peak, since most of those that work just now may be wrong.
  const auto own = static_cast<float>(StepSize::Of(work.size, work.steps).if_noise);
  record_.set_peers_peak(std::max(record_.peers_peak(), std::min(own, theirs)));
  if (record_.like_peers() >= kProvenAfter) return;
  const bool is_like = work.size <= kTimesPeers * usual.For(work.steps);
  record_.set_like_peers(is_like ? record_.like_peers() + 1 : 0);
  record_.set_met(record_.met() + 1);
  record_.set_peers_mean(
      std::lerp(record_.peers_mean(), theirs, 1 / static_cast<float>(record_.met())));
  if (record_.like_peers() < kProvenAfter) return;
  record_.clear_met();
  record_.clear_peers_mean();
}

SizeLimit::Room SizeLimit::RoomFor(const Piece& work, const StepSize& usual,
                                   const StepSize& usual_past) const {
  // Steps pile up while a suspect is held, and the rest of a burst must not hide among them.
  double trusted =
      was_limited() ? std::min<double>(work.steps, record_.limited_steps()) : work.steps;
  const auto room = [&](const StepSize& size) {
    return size.For(trusted) * std::sqrt(work.steps / trusted);
  };
  const StepSize own = past();
  if (record_.passed() == 0 || own.if_agreeing == 0) return {room(usual)};
  // Nor may it hide among the many steps of an outage, unless the peers have grown as much.
  if (work.steps > kLongSteps && record_.step() > 0 &&
      work.step > kTimesExpected * std::max<double>(record_.step(), usual.if_agreeing)) {
    trusted = std::min(trusted, std::pow(own.if_noise / own.if_agreeing, 2));
    return {room(usual), own.For(trusted)};
  }
  if (usual_past.if_noise == 0) return {room(usual), room(own)};
  // Its steps are taken to agree only as far as those of its peers do.
  const double grown = own.if_noise / usual_past.if_noise * room(usual);
  return {room(usual), std::min(room(own), std::max(grown, own.if_noise * std::sqrt(work.steps)))};
}

double SizeLimit::Judge(const Piece& work, const StepSize& usual, const StepSize& usual_past) {
  const bool is_new = record_.passed() < kNewFor;
  const Room room = RoomFor(work, usual, usual_past);
  const bool passes = work.size <= std::max(kTimesExpected * room.past,
                                            (is_new ? kTimesPeers : kTimesExpected) * room.peers);
  // One piece that passes between limited ones, as with more steps than its peers', shows little.
  const bool sets_past = passes && is_new && !was_limited();
  // Its peers' first steps would be a past that lets it pass once they shrink.
  const StepSize earlier = record_.passed() == 0 ? StepSize() : past();
  record_.set_limited_steps(passes ? 0 : static_cast<float>(work.steps));
  if (passes) {
    record_.clear_wrong();
    record_.set_passed(std::min(kYoungFor, record_.passed() + 1));
    record_.set_steps(static_cast<float>(record_.steps() + work.steps));
    record_.set_step(static_cast<float>(std::max(work.step, kFall * record_.step())));
  }
  // Peers that are still warming up don't show yet what size they will have.
  const bool doubted = record_.met() > 1 && usual.if_noise < kWarmingUp * record_.peers_mean();
  const auto follow = [&](double before, double now, double of_peers) {
    // Work that is far out is no evidence, or the past would stay while the peers shrink.
    if ((!passes || doubted) && now > kTimesPeers * of_peers) now = of_peers;
    if (sets_past) return std::max(now, kFall * before);
    const double risen = std::max(before * (passes ? kRise : kRiseWhileLimited), of_peers);
    const double most = std::max(before, std::min(risen, of_peers * kTimesPeers / kTimesExpected));
    return std::clamp(now, kFall * before, most);
  };
  const StepSize now = StepSize::Of(work.size, work.steps);
  SetPast(record_.passed() == 0
              ? usual
              : StepSize{follow(earlier.if_agreeing, now.if_agreeing, usual.if_agreeing),
                         follow(earlier.if_noise, now.if_noise, usual.if_noise)});
  return passes ? 1 : std::max(room.peers, room.past) / work.size;
}

double SizeLimit::Uphold(const Piece& work) {
  const StepSize before = past();
  const double limit = Judge(work, before, before);
  if (limit < 1) SetPast(before);
  return limit;
}

double SizeLimit::JudgeAlone(const Piece& work, double paused_peak, double known_steps) {
  const StepSize peak = NoiseOf(paused_peak, work.steps);
  const bool jumps = work.size > kTimesExpected * past().For(work.steps);
  // The mean rate of these steps over the last known one, if a linear warm-up has gone on.
  const double growth = known_steps > 0 ? 1 + work.steps / (2 * known_steps) : 1;
  const double expected = growth * std::max(past().For(work.steps), peak.For(work.steps));
  if (paused_peak > 0 && work.size > kTimesExpected * expected) {
    if (record_.passed() == 0) SetPast(peak);
    return Uphold(work);
  }
  const StepSize own = StepSize::Of(work.size, work.steps);
  // A past that rises with no witness has to be proven again.
  if (jumps || own.if_noise > record_.peers_peak()) record_.clear_like_peers();
  if (record_.peers_peak() > 0 && own.if_noise > record_.peers_peak())
    record_.set_peers_peak(static_cast<float>(own.if_noise));
  return Judge(work, own, past());
}

void SizeLimit::NoteExcess(const Piece& work, double peak, std::uint32_t age) {
  if (work.size <= kTimesExpected * peak * std::sqrt(work.steps)) return;
  // A few may be the large first steps of a next phase, unless the first phase has only just begun.
  record_.set_wrong(age < kProvenAfter ? kProvenAfter
                                       : std::min(kProvenAfter, record_.wrong() + 1));
}

bool SizeLimit::IsWrongForAnyPhase(const Piece& work, double peak, bool peers_pause) const {
  if (!peers_pause && record_.has_lead() && record_.like_peers() < kProvenAfter) return false;
  return record_.wrong() >= kProvenAfter ||
         work.size > (peers_pause ? kSameRate : kTimesExpected) * peak * std::sqrt(work.steps);
}

bool SizeLimit::IsLike(const SizeLimit& other) const {
  const auto stage = [](const proto::SizeRecord& of) {
    return std::tuple(of.limited_steps() > 0, of.passed() == 0, of.passed() < kNewFor,
                      of.passed() < kYoungFor, of.like_peers() < kProvenAfter, of.alone(),
                      of.wrong() < kProvenAfter);
  };
  const auto near = [](float one, float two) { return one <= kAlike * two && two <= kAlike * one; };
  const proto::SizeRecord& theirs = other.record_;
  return stage(record_) == stage(theirs) && near(record_.if_noise(), theirs.if_noise()) &&
         near(record_.if_agreeing(), theirs.if_agreeing()) &&
         near(record_.peers_peak(), theirs.peers_peak()) && near(record_.lead(), theirs.lead()) &&
         near(record_.steps(), theirs.steps());
}

void SizeLimit::SetPast(const StepSize& past) {
  record_.set_if_agreeing(static_cast<float>(past.if_agreeing));
  record_.set_if_noise(static_cast<float>(past.if_noise));
}

}  // namespace headwater
