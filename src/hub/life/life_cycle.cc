#include "hub/life/life_cycle.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

constexpr const char* kStarting = "it is starting, and checks its disk";
constexpr const char* kSpare = "it is a spare";

Status Unjudged(std::string_view cause) {
  return Error{ErrorCode::kUnavailable,
               fmt::format("work that is not yet in a version may be lost: the hub stopped before "
                           "it had its last verdict, as {}",
                           cause)};
}

LifeCycle::Log StillNeeds(const std::string& disk) {
  return {spdlog::level::warn,
          fmt::format("no spare has taken over, so the hub still needs {}", disk)};
}

}  // namespace

LifeCycle::LifeCycle(Rules rules) : rules_(std::move(rules)), waiting_for_(kStarting) {}

LifeCycle::Effects LifeCycle::OnTick(const Facts& facts, Instant now) {
  Effects effects;
  if (over_) return effects;
  disk_has_claim_ = facts.on_disk.has_value();
  if (!hands_over_) Follow(facts.stint, effects);
  if (!facts.stint) return effects;
  // Only now, since a stripe that still ran would write the counter that a record removes.
  KeepDisk(facts, now, effects);
  if (over_ || hands_over_) return effects;
  if (!assignment_) {
    if (now >= listen_at_.value_or(now)) effects.emplace_back(Listen());
    WaitFor(
        facts.conflict.empty() ? kSpare : "it is a spare, and takes no stripe: " + facts.conflict,
        effects);
  } else if (stage_ == Stage::kResting && now >= rests_until_) {
    stage_ = Stage::kGathering;
    effects.emplace_back(*assignment_);
  } else if (stage_ == Stage::kServing && facts.offered) {
    const Effects ended =
        OnEnded({"a head has started anew", Ending::Next::kAwaitHead, /*loses_work=*/true});
    effects.insert(effects.end(), ended.begin(), ended.end());
  }
  return effects;
}

// Leaves the assignment if its stint is over, and takes that of the new one.
void LifeCycle::Follow(const std::optional<Stint>& stint, Effects& effects) {
  if (assignment_ && (!stint || stint->serial != assignment_->stint)) {
    Rest({}, effects);
    assignment_.reset();
    if (!rules_.has_spares && !over_) {
      Fail({ErrorCode::kRefused, "another process has taken over this region; stop one of them"},
           effects);
    }
  }
  if (assignment_ || !stint || over_) return;
  if (held_ && (!stint->claim || stint->claim->stripe != held_)) {
    effects.emplace_back(
        Log{spdlog::level::warn, fmt::format("fenced: another machine holds stripe {}", *held_)});
    held_.reset();
  }
  if (!stint->claim) return;
  held_ = stint->claim->stripe;
  assignment_ = Open{*held_, stint->serial};
  if (!rules_.alone)
    effects.emplace_back(Log{spdlog::level::info, fmt::format("holding stripe {}", *held_)});
  effects.emplace_back(StopListening());
}

// An older claim on the disk is safe: after a restart it only loses, or is fenced again.
void LifeCycle::KeepDisk(const Facts& facts, Instant now, Effects& effects) {
  const std::optional<Claim>& claim = facts.stint.value().claim;
  if (rules_.has_spares && (claim != facts.on_disk || facts.nameless_copy) && now >= record_at_)
    effects.emplace_back(Record{claim});
}

LifeCycle::Effects LifeCycle::OnGathered(const std::string& lacking) {
  HW_CHECK(stage_ == Stage::kGathering);
  if (lacking.empty()) return {Start()};
  Effects effects;
  WaitFor(lacking, effects);
  return effects;
}

void LifeCycle::OnStarted() {
  HW_CHECK(stage_ == Stage::kGathering);
  stage_ = Stage::kServing;
  has_served_ = true;
}

LifeCycle::Effects LifeCycle::OnFailed(const Failure& failure, Instant now) {
  Effects effects;
  // Ending the process shows a mistake at once, and lets a spare take over.
  if (!(has_served_ || failure.may_pass) || failure.spare_willing) {
    if (rules_.replaceable && failure.disk_troubled && failure.spare_willing)
      effects.emplace_back(GiveUp());
    Fail(failure.error, effects);
    return effects;
  }
  Rest(now + kRetryAfter, effects);
  WaitFor((has_served_ ? "it can't start again: " : "it can't start yet: ") + failure.error.message,
          effects);
  return effects;
}

LifeCycle::Effects LifeCycle::OnEnded(const Ending& ending) {
  HW_CHECK(stage_ == Stage::kServing);
  Effects effects;
  const std::uint64_t stint = assignment_.value().stint;
  switch (ending.next) {
    case Ending::Next::kStartAgain:
    case Ending::Next::kAwaitHead:
      break;
    case Ending::Next::kWithdraw:
      effects.emplace_back(Withdraw{stint});
      break;
    case Ending::Next::kSupersede:
      effects.emplace_back(Supersede{stint});
      break;
    case Ending::Next::kExit:
      over_ = true;
      effects.emplace_back(Exit{{ErrorCode::kRefused, ending.cause}});
      break;
  }
  effects.emplace_back(Log{spdlog::level::warn, "the hub stops here, as " + ending.cause});
  if (finishing_) outcome_ = ending.loses_work ? Unjudged(ending.cause) : Status();
  if (ending.next == Ending::Next::kAwaitHead && !finishing_) {
    stage_ = Stage::kGathering;
    waiting_for_ = kStarting;
    effects.emplace_back(Regather());
  } else if (finishing_ && !over_ && rules_.has_spares) {
    stage_ = Stage::kResting;
    hands_over_ = true;
    lend_until_ = Instant::max();
    effects.insert(effects.end(), {Vacate{stint}, Close()});
  } else {
    Rest({}, effects);
  }
  return effects;
}

LifeCycle::Effects LifeCycle::OnVacated(bool to_a_spare, Instant now) {
  Effects effects;
  lend_until_ = now + kLongestHandover;
  over_ = over_ || !to_a_spare;
  if (to_a_spare) WaitFor("it hands its stripe to a spare", effects);
  if (!to_a_spare) effects.emplace_back(StillNeeds(rules_.disk));
  return effects;
}

LifeCycle::Effects LifeCycle::OnNotRecorded(const Error& error, Instant now) {
  record_at_ = now + kRetryAfter;
  return {
      Log{spdlog::level::err, "can't record which stripe this machine holds: " + error.message}};
}

LifeCycle::Effects LifeCycle::OnNotListening(const Error& error, Instant now) {
  if (std::exchange(listen_at_, now + kRetryAfter)) return {};
  return {Log{spdlog::level::warn, error.message}};
}

// It closes nothing, since that may hang on the disk. The end of the process frees its ports.
LifeCycle::Effects LifeCycle::OnDiskLost() {
  over_ = true;
  const Error cause{
      ErrorCode::kIo,
      fmt::format("the disk of {} has hung or refused writes for {:g} s, or has long been too "
                  "slow, so a spare takes this stripe; repair the disk, and serve again",
                  rules_.disk, ToSeconds(Placement::kDiskPatience * rules_.takeover))};
  return {GiveUp(), Log{spdlog::level::err, cause.message}, Exit{cause}};
}

LifeCycle::Effects LifeCycle::OnLeave(Lending lending, Instant now) {
  if (over_) return {};
  if (stage_ == Stage::kServing) {
    if (std::exchange(finishing_, true)) return {};
    // Only an ending can say otherwise.
    outcome_ = Unjudged("another machine took its stripe");
    return {Finish()};
  }
  if (hands_over_) return HandOver(lending, now);
  // A new worker may need this disk to hand in its hub's work.
  if (!lend_until_) lend_until_ = now + rules_.takeover;
  const bool lends =
      lending == Lending::kUnderWay || (lending == Lending::kPossible && now < *lend_until_);
  if (lends) return {};
  over_ = true;
  return rules_.has_spares && disk_has_claim_ ? Effects{StillNeeds(rules_.disk)} : Effects();
}

LifeCycle::Effects LifeCycle::HandOver(Lending lending, Instant now) {
  if (lend_until_ == Instant::max()) return {};
  switch (lending) {
    case Lending::kUnderWay:
    case Lending::kOwed:
      lend_until_ = now + kLongestHandover;
      return {};
    case Lending::kInVain:
      outcome_ = Error{ErrorCode::kIo,
                       fmt::format("the spare's disk can't store the stripe, so keep {}, and serve "
                                   "it again",
                                   rules_.disk)};
      [[fallthrough]];
    case Lending::kDone:
      over_ = true;
      return {};
    case Lending::kNo:
    case Lending::kPossible:
      break;
  }
  if (now < lend_until_) return {};
  over_ = true;
  return {StillNeeds(rules_.disk)};
}

std::string LifeCycle::waiting_for() const { return waiting_for_ == kSpare ? "" : waiting_for_; }

void LifeCycle::Rest(Instant until, Effects& effects) {
  if (stage_ == Stage::kServing) waiting_for_ = kStarting;
  if (finishing_) over_ = true;
  stage_ = Stage::kResting;
  rests_until_ = until;
  effects.emplace_back(Close());
}

void LifeCycle::Fail(Error cause, Effects& effects) {
  Rest({}, effects);
  over_ = true;
  effects.emplace_back(Exit{std::move(cause)});
}

void LifeCycle::WaitFor(const std::string& cause, Effects& effects) {
  if (std::exchange(waiting_for_, cause) != cause)
    effects.emplace_back(Log{spdlog::level::info, cause});
}

}  // namespace headwater
