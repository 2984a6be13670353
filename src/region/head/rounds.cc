#include "region/head/rounds.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/median.h"

namespace headwater::regional {
namespace {

// Below this, a round is all overhead however small the model.
constexpr Duration kShortestRound = std::chrono::milliseconds(10);
// Covers a round trip and a scheduler's delay when steps are very short.
constexpr Duration kShortestUpload = std::chrono::milliseconds(20);
constexpr int kStepsUntilHung = 4;
constexpr Duration kShortestHang = std::chrono::seconds(10);
// A first step may compile the model.
constexpr Duration kLongestFirstStep = std::chrono::seconds(120);
constexpr Duration kShortestLastCall = std::chrono::seconds(1);
// A round with more updates than credit sums them as they come, into three fp32 vectors. So staged
// updates may take as much as two of those, or kStagingBytes in a small stripe. More than
// kMostCredit at once would fill the link no better.
constexpr double kStagingBytesPerValue = 8;
constexpr double kStagingBytes = 256 << 20;
constexpr std::uint64_t kLeastCredit = 8;
constexpr std::uint64_t kMostCredit = 64;
// Sites that follow the run's schedule are within about a version of each other.
constexpr int kMostStepsHeld = 16;
constexpr double kLongestDeferralSeconds = 3600;

Duration TimeToHang(Duration step) { return std::max(kShortestHang, kStepsUntilHung * step); }

constexpr auto kIsQuarantined = [](const auto& entry) { return entry.second.quarantined; };

}  // namespace

std::uint64_t CreditFor(std::uint64_t values, double bytes_per_value) {
  const double room = std::max(kStagingBytesPerValue, kStagingBytes / static_cast<double>(values));
  return std::clamp(static_cast<std::uint64_t>(room / bytes_per_value), kLeastCredit, kMostCredit);
}

void Rounds::SetIntake(Intake intake, Instant now) {
  if (std::exchange(intake_, intake) != Intake::kAll) return;
  last_credit_by_ = now + std::max(kShortestLastCall, 2 * (length() + upload_));
}

bool Rounds::at_rest(Instant now) const {
  const auto busy = [&](const auto& entry) {
    const Seat& seat = entry.second;
    const bool on_its_way = seat.stage == Stage::kCalled || seat.stage == Stage::kQueued;
    return seat.stage == Stage::kUploading || (on_its_way && may_upload(seat, now));
  };
  // A site that only follows the run has no pace, or has left its last call unanswered.
  const auto trains = [&](const auto& entry) {
    const Seat& seat = entry.second;
    if (seat.stage == Stage::kCalled) return seat.step && now < seat.hung_at;
    return seat.step || seat.stage != Stage::kIdle;
  };
  const auto in_vain = [&](const auto& entry) {
    const Seat& seat = entry.second;
    return seat.quarantined || now - seat.refused_since.value_or(now) >
                                   TimeToHang(std::max(period(), seat.step.value_or(Duration())));
  };
  const auto counts = [&](const auto& entry) { return trains(entry) && !in_vain(entry); };
  if (intake_ == Intake::kAll && std::ranges::any_of(seats_, in_vain)) {
    return std::ranges::none_of(seats_, counts);
  }
  return !has_work_ && !folding_work_ && held_.empty() &&
         (intake_ == Intake::kAll ? std::ranges::none_of(seats_, trains)
                                  : std::ranges::none_of(seats_, busy));
}

bool Rounds::may_call(const Seat& seat) const {
  return intake_ == Intake::kAll || (intake_ == Intake::kLeavingSites && seat.hurried);
}

bool Rounds::is_deferred(const Seat& seat) const {
  return !seat.hurried && seat.deferred_versions > 0 && advanced_at_ < seat.deferred_until;
}

bool Rounds::may_upload(const Seat& seat, Instant now) const {
  return may_call(seat) || now < last_credit_by_;
}

void Rounds::Enter(SiteId site, Instant now) {
  if (seats_.empty() && !has_work_) {
    last_deadline_ = last_close_ = now;
    typical_step_ = {};
  }
  Seat& seat = seats_[site];
  // It may be a site that has dialed again, whose earlier updates come first.
  for (const Staged& update : staged_) {
    if (seated(update.site)) continue;
    seat.delivered_for = std::max(seat.delivered_for, update.round + held_.count(update.site));
  }
}

void Rounds::Pace(SiteId site, Duration step) {
  const auto seat = seats_.find(site);
  if (seat == seats_.end() || step <= Duration::zero()) return;
  seat->second.step = step;
  seat->second.hung_at = std::min(seat->second.hung_at, advanced_at_ + TimeToHang(step));
  paced_ = true;
}

void Rounds::Hurry(SiteId site) { seats_.at(site).hurried = true; }

void Rounds::SetRefused(SiteId site, bool refused, Instant now) {
  std::optional<Instant>& since = seats_.at(site).refused_since;
  since = refused ? since.value_or(now) : std::optional<Instant>();
}

void Rounds::Defer(SiteId site, double steps, std::uint64_t versions) {
  if (!seated(site)) return;
  Seat& seat = seats_.at(site);
  const double seconds = steps * ToSeconds(seat.step.value_or(typical_step()));
  seat.deferred_until = advanced_at_ + FromSeconds(std::min(seconds, kLongestDeferralSeconds));
  seat.deferred_versions = versions;
}

void Rounds::OnVersion() {
  for (auto& [site, seat] : seats_) {
    if (seat.deferred_versions > 0) --seat.deferred_versions;
  }
}

void Rounds::Offered(SiteId site, Instant now) {
  Seat& seat = seats_.at(site);
  HW_CHECK(seat.stage == Stage::kCalled);
  seat.stage = Stage::kQueued;
  seat.offered_at = now;
  queue_.push_back(site);
}

void Rounds::Passed(SiteId site) {
  Seat& seat = seats_.at(site);
  HW_CHECK(seat.stage == Stage::kCalled);
  seat.stage = Stage::kIdle;
  // With no work in it the round would never close, and so never call this site again.
  model_wanted_ = true;
}

void Rounds::Delivered(SiteId site, Instant now) {
  Seat& seat = seats_.at(site);
  HW_CHECK(seat.stage == Stage::kUploading);
  seat.stage = Stage::kIdle;
  seat.delivered_for = std::max(round_, seat.delivered_for + 1);
  staged_.push_back({site, seat.delivered_for});
  uploads_.push_back(seat.upload.emplace(now - seat.offered_at));
  has_work_ = true;
}

bool Rounds::Hold(SiteId site) {
  const auto seat = seats_.find(site);
  if (seat == seats_.end() || seat->second.hurried || intake_ != Intake::kAll) return false;
  // Each may have its site's next update behind it, and the other sites must still get credit.
  const bool has_next = seat->second.stage == Stage::kUploading ||
                        std::ranges::count(staged_, site, &Staged::site) > 0;
  if (!held_.contains(site) && 2 * (held_.size() + 1) + (has_next ? 1 : 0) > credit_) return false;
  const auto rounds = static_cast<int>(round_ - held_.try_emplace(site, round_).first->second);
  return rounds < 2 || rounds * length() < kMostStepsHeld * typical_step();
}

void Rounds::Release(SiteId site) {
  if (held_.erase(site) == 0) return;
  (folding_ ? folding_work_ : has_work_) = true;
}

void Rounds::Folded(Instant now) {
  if (folding_work_) plan_.Follow({typical_step(), upload_, now - last_close_, all_keep_up()});
  folding_ = folding_work_ = false;
  in_work_ = 0;
}

void Rounds::CutShort() { cut_short_ = upload_ < typical_step_; }

Rounds::Effects Rounds::Advance(Instant now) {
  if (std::exchange(paced_, false)) UpdateTypicalStep();
  advanced_at_ = now;
  Effects effects;
  for (auto& [site, seat] : seats_) {
    const std::optional<Instant> time = call_time(site, seat);
    if (!time || *time > now) continue;
    seat.stage = Stage::kCalled;
    seat.called_for = seat.hurried ? round_ : next_round_of(seat);
    seat.hung_at = now + (seat.step ? TimeToHang(*seat.step) : kLongestFirstStep);
    effects.calls.push_back(site);
  }
  if (ready_to_close(now)) effects.close = Close(now);
  GrantCredit(effects, now);
  return effects;
}

std::optional<Instant> Rounds::next_wake(Instant now) const {
  std::optional<Instant> wake;
  const auto consider = [&](std::optional<Instant> time) {
    if (time && *time > now && (!wake || *time < *wake)) wake = time;
  };
  for (const auto& [site, seat] : seats_) {
    consider(seat.stage == Stage::kCalled ? seat.hung_at : call_time(site, seat));
  }
  consider(closing_time());
  return wake;
}

bool Rounds::slow(SiteId site) const {
  const auto seat = seats_.find(site);
  return seat != seats_.end() && seat->second.step > typical_step_ * 5 / 4;
}

bool Rounds::hung(SiteId site) const {
  const auto seat = seats_.find(site);
  return seat != seats_.end() && seat->second.stage == Stage::kCalled &&
         advanced_at_ >= seat->second.hung_at;
}

Duration Rounds::typical_step() const {
  return typical_step_ > Duration::zero() ? typical_step_ : kShortestRound;
}

Duration Rounds::length() const {
  return std::max(kShortestRound,
                  (may_be_quick_ && plan_.quick() ? 1 : round_steps_) * typical_step_);
}

std::uint64_t Rounds::next_round_of(const Seat& seat) const {
  return std::max({round_, seat.called_for + 1, seat.delivered_for + 1});
}

// Where uploads take longer than a round should, they set its length.
Instant Rounds::deadline() const { return std::max(last_close_, last_deadline_ + length()); }

// A step's slack covers seals and uneven steps. Without it, a tenth of the main job's updates
// missed their round. But rounds that follow each other without a gap have no time to wait in.
Instant Rounds::closing_time() const {
  return deadline() + std::max(kShortestUpload, upload_ + (gapless() ? Duration() : typical_step_));
}

std::optional<Instant> Rounds::call_time(SiteId site, const Seat& seat) const {
  if (seat.stage != Stage::kIdle || !may_call(seat) || held_.contains(site)) return std::nullopt;
  if (seat.hurried) {
    return seat.delivered_for < round_ && !folding_ ? std::optional(last_close_) : std::nullopt;
  }
  if (is_deferred(seat)) return seat.deferred_until;
  const std::uint64_t round = next_round_of(seat);
  // A hub that is held up collects no more than two updates of a site.
  if (round > round_ + (folding_ ? 0 : 1)) return std::nullopt;
  // Such a round never gets to the time of a quick site's call.
  if (cut_short_ && round == round_) return last_close_;
  if (gapless()) return last_close_;
  const Instant due = round == round_ ? deadline() : deadline() + period();
  const Duration slower_by = std::max(upload_, seat.upload.value_or(upload_)) - upload_;
  return due - seat.step.value_or(typical_step_) - slower_by;
}

bool Rounds::may_yet_deliver(SiteId site, const Seat& seat) const {
  if (seat.delivered_for >= round_ || held_.contains(site) ||
      seat.step > std::max(length(), 2 * typical_step_)) {
    return false;
  }
  // One that hasn't answered an earlier round's call is stuck.
  if (seat.stage == Stage::kCalled) return seat.called_for >= round_;
  return seat.stage != Stage::kIdle ||
         (seat.called_for < round_ && may_call(seat) && !is_deferred(seat));
}

bool Rounds::ready_to_close(Instant now) const {
  if (folding_ || in_work_ > 0 || (!has_work_ && !model_wanted_ && held_.empty())) return false;
  const bool all_quarantined = std::ranges::all_of(seats_, kIsQuarantined);
  const auto comes = [&](const auto& entry) {
    return (all_quarantined || !kIsQuarantined(entry)) &&
           may_yet_deliver(entry.first, entry.second);
  };
  return cut_short_ || now >= closing_time() || std::ranges::none_of(seats_, comes);
}

void Rounds::UpdateTypicalStep() {
  std::vector<Duration> steps;
  for (const auto& [site, seat] : seats_) {
    if (seat.step) steps.push_back(*seat.step);
  }
  if (!steps.empty()) typical_step_ = LowerMedian(std::move(steps));
  // A round may close a step early, and that step may have held a compilation.
  last_deadline_ = std::min(last_deadline_, last_close_ + typical_step_);
}

// A site that rounds don't wait for would miss twice as many of them, and lose some of its say.
// One whose link takes far over a step would get models faster than it can take them.
bool Rounds::all_keep_up() const {
  return std::ranges::all_of(seats_, [this](const auto& entry) {
    const Seat& seat = entry.second;
    if (seat.quarantined) return true;
    // Its first model may still be on its way.
    if (!seat.step) return seat.stage != Stage::kCalled || hung(entry.first);
    return seat.step <= 2 * typical_step_ &&
           seat.upload.value_or(Duration::max()) <= typical_step_ + upload_;
  });
}

std::vector<SiteId> Rounds::HandOn() {
  std::vector<SiteId> sites;
  std::set<SiteId> seen;
  for (const Staged& update : std::exchange(staged_, {})) {
    if (update.round <= round_ && !held_.contains(update.site) && seen.insert(update.site).second) {
      sites.push_back(update.site);
    } else {
      staged_.push_back({update.site, std::max(update.round, round_ + 1)});
      if (seated(update.site)) seats_.at(update.site).delivered_for = staged_.back().round;
    }
  }
  in_work_ = sites.size();
  return sites;
}

void Rounds::GrantCredit(Effects& effects, Instant now) {
  std::erase_if(queue_, [this](SiteId site) { return !seats_.contains(site); });
  auto uploading = static_cast<std::size_t>(std::ranges::count_if(
      seats_, [](const auto& entry) { return entry.second.stage == Stage::kUploading; }));
  const auto next = [&] {
    return std::ranges::find_if(
        queue_, [&](SiteId id) { return may_upload(seats_.at(id), now) && !held_.contains(id); });
  };
  const std::size_t in_memory = staged_.size() + in_work_ + held_.size();
  for (; next() != queue_.end() && uploading + in_memory < credit_; ++uploading) {
    const auto site = next();
    seats_.at(*site).stage = Stage::kUploading;
    effects.credits.push_back(*site);
    queue_.erase(site);
  }
  // Half the credit is summed while the other half arrives.
  if (!queue_.empty() && !folding_ && in_work_ == 0 &&
      2 * staged_.size() >= credit_ - held_.size()) {
    effects.gather = HandOn();
  }
}

Rounds::Closing Rounds::Close(Instant now) {
  Closing closing{HandOn(), ToSeconds(now - last_close_)};
  // Deadlines keep their beat through a close that is a little early or late. After a longer wait,
  // as when this hub was paused, the next round has its full length.
  last_deadline_ = now > closing_time() + typical_step_ + kShortestUpload
                       ? now
                       : std::min(deadline(), now + typical_step_);
  if (std::exchange(cut_short_, false)) last_deadline_ = now + typical_step_ - length();
  last_close_ = now;
  // Waiting longer would cost all sites more than a missed round costs the last few.
  std::ranges::sort(uploads_);
  if (!uploads_.empty()) upload_ = uploads_[3 * (uploads_.size() - 1) / 4];
  uploads_.clear();
  ++round_;
  folding_ = true;
  folding_work_ = has_work_;
  has_work_ = !staged_.empty();
  model_wanted_ = false;
  return closing;
}

}  // namespace headwater::regional
