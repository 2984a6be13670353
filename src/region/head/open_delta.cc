#include "region/head/open_delta.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/panels.h"
#include "work/cutback.h"
#include "work/lateness.h"
#include "work/outage.h"

namespace headwater::regional {
namespace {

constexpr const char* kReplaced = "the region's model was replaced";
constexpr double kLongRounds = 16;
// A quick site among slow ones makes a long update in a round or two, with no outage.
constexpr double kLeastRoundsAway = 8;
constexpr double kFarSteps = 128;
// What a site did in an outage counts for this many steps, if the outage ended without it.
constexpr double kLateSteps = 16;

Vitals VitalsOf(const SiteUpdate& update, double weights) {
  const double size = update.squares.finite ? ChangeIn(update, weights) : 0;
  return {
      update.site, static_cast<double>(update.tokens), update.loss,
      std::min(kLargestLoss, size / static_cast<double>(std::max<std::uint64_t>(1, update.steps))),
      update.claimed};
}

// Work that claims no tokens counts for almost nothing, but a round of it alone is not lost.
Contribution ContributionOf(const SiteUpdate& update) {
  const auto steps = static_cast<double>(std::max<std::uint64_t>(1, update.steps));
  const double batch = static_cast<double>(std::max<std::uint64_t>(1, update.tokens)) / steps;
  return {update.site, {batch, update.step_s, batch, update.noise}, steps, update.unit};
}

Launch LaunchOf(const SiteUpdate& update) {
  return {update.site, update.sources.at(0).session,
          static_cast<std::uint32_t>(update.sources.size())};
}

double FractionInMatrices(const Layout& layout) {
  std::uint64_t values = 0;
  for (const Panel& panel : PanelsOf(layout, {0, layout.parameter_values()})) {
    if (panel.rows > 0) values += panel.values.count;
  }
  return static_cast<double>(values) /
         static_cast<double>(std::max<std::uint64_t>(1, layout.parameter_values()));
}

}  // namespace

float OpenDelta::Entry::factor() const {
  return static_cast<float>(weight.claim * weight.cap * discount);
}

OpenDelta::OpenDelta(const ClusterConfig& config, Weigher::Expected seated)
    : max_staleness_(config.max_staleness),
      whitens_(config.whitens()),
      long_steps_(std::max(kLongSteps, kLongRounds * config.round_steps)),
      seated_(std::move(seated)) {}

void OpenDelta::Grant(std::uint64_t incarnation) {
  incarnation_ = incarnation;
  for (const std::string& site : std::exchange(unvetted_, {}))
    misjudged_ |= !quarantine_(site).empty();
}

void OpenDelta::Reset(const std::shared_ptr<const Layout>& layout) {
  layout_ = layout;
  whitened_fraction_ = whitens_ ? FractionInMatrices(*layout) : 0;
  weigher_ = Weigher();
  unvetted_.clear();
  misjudged_ = false;
  for (Entry& entry : round_) entry.refusal = kReplaced;
  open_.reset();
  tally_.RefuseAll();
  trained_.clear();
  vitals_.clear();
}

std::vector<std::optional<OpenDelta::Weighted>> OpenDelta::Enter(
    std::span<const SiteUpdate> updates, std::uint64_t version, Instant now) {
  std::vector<Contribution> sound;
  for (const SiteUpdate& update : updates) {
    Entry& entry = round_.emplace_back(Entry{update, Screen(update)});
    if (entry.refusal.empty()) Age(entry, version);
    if (entry.update.layout != layout_ || entry.update.incarnation < incarnation_) {
      entry.refusal = kReplaced;
    }
    if (entry.refusal.empty()) sound.push_back(ContributionOf(entry.update));
  }
  const std::vector<Weight> weights = weigher_.Enter(sound, seated_, now);
  auto weight = weights.begin();
  std::vector<std::optional<Weighted>> weighted;
  for (Entry& entry : std::span(round_).last(updates.size())) {
    weighted.emplace_back();
    if (!entry.refusal.empty()) continue;
    entry.weight = *weight++;
    MindOutage(entry, now);
    if (incarnation_ == 0) unvetted_.insert(entry.update.site);
    // After so many steps the update is no noisy direction, but a place, which whitening would
    // miss.
    const bool far = static_cast<double>(entry.update.steps) > std::max(kFarSteps, long_steps_);
    weighted.back() = {entry.factor(), far || entry.discount < 1};
  }
  return weighted;
}

std::string OpenDelta::Screen(const SiteUpdate& update) const {
  if (std::string reason = quarantine_(update.site); !reason.empty()) return reason;
  return FollowsRefused(update) ? kFollowsRefused : ScreenUpdate(update, weights_);
}

// Such an update also holds what the refused one's codes left out.
bool OpenDelta::FollowsRefused(const SiteUpdate& update) const {
  if (update.follows_refused) return true;
  const auto refused = refused_.find(update.site);
  return refused != refused_.end() &&
         refused->second == std::pair(update.sources.at(0).session, update.last_reset);
}

// Alone, a long update would move the model by only its share of an outage's progress, and its site
// would fall back to that.
bool OpenDelta::AwaitsPeers(const SiteUpdate& update, std::span<const SiteUpdate> all,
                            Duration round) const {
  if (!IsLong(update) || last_was_long_.contains(update.site)) return false;
  if (update.layout != layout_ || !Screen(update).empty()) return false;
  if (static_cast<double>(update.steps) * update.step_s < kLeastRoundsAway * ToSeconds(round))
    return false;
  std::set<std::string> back = last_was_long_;
  for (const SiteUpdate& each : all) {
    if (!IsLong(each)) return true;
    back.insert(each.site);
  }
  return std::ranges::any_of(weigher_.Working(), [&](const std::string& site) {
    return seated_(site) && !back.contains(site);
  });
}

// The leader discounts a whole delta by its oldest work. So an update that would make the delta
// older than S is discounted here, for the age that it is sure to reach. The leader learns that
// age, and takes off the rest if the update turns out to be older.
void OpenDelta::Age(Entry& entry, std::uint64_t version) const {
  const std::uint64_t base = entry.update.base_version;
  const std::uint64_t began_at = open_ ? began_at_ : version;
  // Where the whole region is later than this, the leader's discount of the whole delta is right.
  const std::uint64_t lag =
      std::min(AgeOf(began_at, std::max(newest_, after_unjudged_)), max_staleness_ - 1);
  const std::uint64_t age =
      AgeOf(base, began_at) + lag + (IsLong(entry.update) ? missed_.AddedAge(base, version) : 0);
  // A region that is so far behind that no work of its can count trains on, without receipts.
  const bool is_lost = TooOld(version, newest_ + max_staleness_, max_staleness_);
  const std::uint64_t newest = is_lost ? version : std::max(version, newest_);
  if (base < restore_.version) {
    entry.refusal = fmt::format(
        "it is from before a restore: it was trained from version {}, and version {} took the run "
        "back to {}",
        base, restore_.version, restore_.from);
  } else if (TooOld(base, newest + max_staleness_, max_staleness_)) {
    // It could become too old while the delta is still fresh, and take the delta with it.
    entry.refusal = fmt::format(
        "it is stale: it was trained from version {}, the run is at {}, and the region takes no "
        "work that is over {} versions behind",
        base, newest, OldestAge(max_staleness_) - max_staleness_);
  } else if (age > max_staleness_) {
    entry.discount = Discount(age, max_staleness_);
    entry.age = age;
  }
}

// As in work/outage.h, for sites that were without their hub. Those that return first may have had
// all of the weight, and a later one must not add the same progress again.
void OpenDelta::MindOutage(Entry& entry, Instant now) const {
  const auto steps = static_cast<double>(entry.update.steps);
  if (!IsLong(entry.update) || !Rejoins(entry.update, now)) return;
  const double share = entry.factor() * Weigher(weigher_).Close(seated_, now).value().scale();
  const double fits = std::min(1.0, (1 - return_.value().share) / share);
  entry.discount *= std::max(fits, std::min(1.0, kLateSteps / (steps * entry.discount)));
}

bool OpenDelta::IsLong(const SiteUpdate& update) const {
  return whitens_ && static_cast<double>(update.steps) > long_steps_;
}

// Whether it has long work from before the first site came back. If all of its site's updates are
// long, that must be most of it.
bool OpenDelta::Rejoins(const SiteUpdate& update, Instant now) const {
  if (!return_) return false;
  const auto steps = static_cast<double>(update.steps);
  const double since = ToSeconds(now - return_->began) / update.step_s;
  return 4 * since < steps ||
         (steps - since > long_steps_ && !last_was_long_.contains(update.site));
}

OpenDelta::Round OpenDelta::EndRound(std::uint64_t version, double seconds, Instant now) {
  const bool has_work = round_has_work();
  const std::optional<Say> say = weigher_.Close(seated_, now);
  HW_CHECK(say || !has_work);
  unclaimed_s_ = say ? unclaimed_s_ + seconds : 0;
  Round round{.scale = say ? say->scale() : 0};
  const double steps_before = open_ ? open_->steps : 0;
  RoundAllowance allowed;
  for (Entry& entry : std::exchange(round_, {})) {
    if (entry.refusal.empty() && IsLong(entry.update)) {
      if (!Rejoins(entry.update, now)) return_ = {now};
      return_.value().share += entry.factor() * round.scale;
      last_was_long_.insert(entry.update.site);
    } else {
      last_was_long_.erase(entry.update.site);
    }
    if (!entry.refusal.empty()) {
      round.outcomes.push_back(Refuse(entry.update, std::move(entry.refusal)));
    } else {
      round.outcomes.push_back(Take(entry, round.scale, version));
      allowed.Add(entry.update.allowance.For(layout_->parameter_values(), weights_),
                  round.outcomes.back().share);
    }
  }
  if (!has_work) return round;
  allowed.AddTo(open_.value().allowed);
  open_.value().made_up_steps +=
      step_count_.MadeUp(open_.value().steps - steps_before, weigher_, seated_);
  open_.value().seconds += std::exchange(unclaimed_s_, 0);
  Stride& stride = open_.value().stride = say.value().together();
  // Whitening gives the mean the size of one update, as if one optimizer had all the sites' tokens.
  stride.batch *= std::pow(stride.step_tokens / stride.batch, whitened_fraction_);
  return round;
}

ClosedDelta& OpenDelta::Open(std::uint64_t version) {
  if (open_) return *open_;
  began_at_ = version;
  return open_.emplace(ClosedDelta{.sequence = sequence_, .base = version});
}

UpdateOutcome OpenDelta::Take(const Entry& entry, double scale, std::uint64_t version) {
  const SiteUpdate& update = entry.update;
  refused_.erase(update.site);
  ClosedDelta& open = Open(version);
  if (entry.age) {
    std::uint64_t& least = open.rebased.try_emplace(update.base_version, *entry.age).first->second;
    least = std::min(least, *entry.age);
  } else {
    open.base = std::min(open.base, update.base_version);
  }
  const auto share = static_cast<float>(entry.factor() * scale);
  open.tokens += update.tokens;
  unit_ = std::max(unit_, update.unit);
  fp32_tensors_ = std::max(fp32_tensors_, update.fp32_tensors);
  vitals_.try_emplace(update.site, Vitals{update.site})
      .first->second.Add(VitalsOf(update, weights_));
  // The leader weighs a delta by its tokens a step. Counting the cutbacks here would undo them.
  open.steps += entry.weight.claim * scale * ContributionOf(update).steps;
  open.counted_steps += entry.factor() * scale * ContributionOf(update).steps;
  tally_.Add(LaunchOf(update), update.sources.at(0).update, update.tokens, update.steps);
  if (update.capped) tally_.NoteCapped(update.site);
  if (update.loss) cadence_.OnLoss(update.site, update.base_version);
  for (const proto::Trained& places : update.trained) data::Add(places, trained_);
  if (entry.age) NoteDiscount(update, Discount(*entry.age, max_staleness_));
  return {.site = update.site,
          .sources = update.sources,
          .tokens = update.tokens,
          .sequence = sequence_,
          .share = share,
          .cutback = MakeCutback(entry.discount, entry.weight.cap),
          .vitals = VitalsOf(update, weights_),
          .batches = update.batches,
          .trained = update.trained};
}

void OpenDelta::NoteDiscount(const SiteUpdate& update, double for_age) {
  tally_.AddDiscounted(LaunchOf(update),
                       std::llround((1 - for_age) * static_cast<double>(update.tokens)));
  for (const proto::Trained& places : update.trained)
    data::NoteDiscount(places, static_cast<float>(for_age), trained_);
}

UpdateOutcome OpenDelta::Refuse(const SiteUpdate& update, std::string reason) {
  refused_[update.site] = {update.sources.at(0).session, update.last_reset};
  tally_.AddRefused(LaunchOf(update), update.sources.at(0).update,
                    Countable(update) ? update.tokens : 0);
  return {.site = update.site,
          .sources = update.sources,
          .tokens = update.tokens,
          .refusal = std::move(reason),
          .vitals = VitalsOf(update, weights_),
          .batches = update.batches};
}

void OpenDelta::Forget(const Launch& launch) {
  const std::uint64_t tokens = tally_.Forget(launch);
  if (open_) open_->tokens -= tokens;
  vitals_.erase(launch.name);
}

ClosedDelta OpenDelta::Close(std::uint64_t version) {
  Open(version);
  ClosedDelta closed = std::exchange(open_, std::nullopt).value();
  closed.tally = tally_.Close();
  *closed.tally.mutable_trained() = data::Encode(std::exchange(trained_, {}));
  closed.tally.set_counts(static_cast<std::uint32_t>(std::exchange(unit_, Unit::kUnknown)));
  closed.tally.set_seconds(static_cast<float>(closed.seconds));
  closed.tally.set_fp32_tensors(std::exchange(fp32_tensors_, 0));
  std::vector<Vitals> sites;
  for (auto& [name, vitals] : std::exchange(vitals_, {})) {
    vitals.silent = cadence_.IsSilent(vitals) ? 1 : 0;
    sites.push_back(std::move(vitals));
  }
  Write(HealthOf(sites), closed.tally);
  if (const auto from = cadence_.OldestReport(sites)) closed.tally.set_reported_from(*from);
  ++sequence_;
  ++unjudged_;
  after_unjudged_ = std::max({after_unjudged_, newest_, version}) + 1;
  return closed;
}

void OpenDelta::Judged(std::uint64_t newest) {
  HW_CHECK(unjudged_ > 0);
  after_unjudged_ = newest + --unjudged_;
}

bool OpenDelta::round_has_work() const {
  return std::ranges::any_of(round_, [](const Entry& entry) { return entry.refusal.empty(); });
}

std::optional<std::uint64_t> OpenDelta::base() const {
  return open_ ? std::optional(open_->base) : std::nullopt;
}

}  // namespace headwater::regional
