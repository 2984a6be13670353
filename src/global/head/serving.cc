#include "global/head/serving.h"

#include <algorithm>

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Longer than a hub that starts needs to hear from a leader.
constexpr Duration kLeaderWait = 3s;

}  // namespace

// Spares may have replaced a head while it lacked a worker, just as while it was down.
void Serving::Suspend() {
  served_.reset();
  // The last shift's region may have had a sketch of a later version than the hub's own.
  if (must_reach_ && shown_) must_reach_ = std::max<VersionNumber>(*must_reach_, shown_->number);
  if (tenancy_.has_spares() && agreement_.recovered()) ticket_ = agreement_.Confirm();
}

bool Serving::OnShownElsewhere(const Shown& others) {
  if ((agreement_.recovered() && !ticket_) || !leaderless() || !tenancy_.may_show() || !shown_ ||
      shown_->number < others.version || context_.ledger.size() < others.entries ||
      !agreement_.TrustOwnLedger()) {
    return false;
  }
  context_.log.info("no spare has been further than this disk, so it serves without a leader");
  must_reach_ = shown_->number;
  ticket_.reset();
  return true;
}

// Another machine may have gone on showing versions while this one caught up.
void Serving::OnGranted() {
  if (must_reach_) must_reach_ = std::max(*must_reach_, tenancy_.shown_by_others());
}

bool Serving::caught_up() const {
  return must_reach_ && lockstep_.sound() &&
         lockstep_.applied().value().number >= std::max(*must_reach_, offered_);
}

void Serving::NoteLeader() {
  if (agreement_.leader()) led_at_ = context_.now();
}

void Serving::Advance() {
  if (lockstep_.wrong()) served_.reset();
  if (!agreement_.recovered() || !lockstep_.sound()) return;
  if (!must_reach_) {
    must_reach_ = shown_ ? std::max<VersionNumber>(shown_->number, tenancy_.shown_by_others())
                         : context_.ledger.version();
  }
  if (ticket_ && agreement_.Confirmed(*ticket_)) ticket_.reset();
  if (ticket_ || !caught_up() || !tenancy_.may_show() || (!served_ && !belongs())) return;
  if (!served_) context_.log.info("serving from version {}", lockstep_.applied()->number);
  NoteShown(lockstep_.applied());
  served_ = lockstep_.applied();
  // A model that is being rebuilt is not shown until it is back where it was.
  must_reach_ = lockstep_.applied()->number;
}

bool Serving::leaderless() const { return context_.now() >= led_at_ + kLeaderWait; }

// A disk may be current, and yet of another history, if the others' were put back from a backup.
bool Serving::belongs() const {
  return agreement_.leader() || (leaderless() && agreement_.strangers().empty());
}

std::optional<Version> Serving::on_disk() const {
  if (served_) return served_;
  const bool rebuilt = leaderless() && belongs() && lockstep_.sound() && lockstep_.at_end();
  return rebuilt ? lockstep_.applied() : std::nullopt;
}

// Without a leader, a hub may never learn whether its disk is an old copy. But even that holds only
// chosen versions, and each site knows the newest that it has seen. So the region trains from the
// last version on the disk, unless a site or an earlier process is known to have been further.
std::optional<Version> Serving::OfferToRegion(const SiteClaims& claims) {
  if (!lockstep_.level() || !tenancy_.may_show()) return std::nullopt;
  if (served_) return serves_applied() ? served_ : std::nullopt;
  if (!on_disk()) return std::nullopt;
  const Version& version = lockstep_.applied().value();
  if (!claims.AllWithin(version.number) || version.number < offered_ ||
      (shown_ && version.number < shown_->number)) {
    return std::nullopt;
  }
  // The next process takes `shown_` for the most that any has shown.
  if (shown_) NoteShown(version);
  offered_ = version.number;
  return version;
}

void Serving::NoteShown(const std::optional<Version>& version) {
  if (!version || (shown_ && version->number <= shown_->number)) return;
  journal_.NoteShown(*version);
  shown_ = version;
}

}  // namespace headwater
