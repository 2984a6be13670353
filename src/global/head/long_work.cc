#include "global/head/long_work.h"

#include <algorithm>
#include <utility>

#include "global/leader/reunion.h"
#include "global/leader/update_rule.h"
#include "work/lateness.h"

namespace headwater {
namespace {

// Outages that follow each other must not become the usual, but a new pace must.
constexpr std::size_t kDeltasOfANewPace = 3;
constexpr VersionNumber kRecentVersions = 4;

}  // namespace

VersionNumber BaseOfMost(const ClosedDelta& delta) {
  const bool is_rebased = !delta.rebased.empty() && delta.counted_steps < 0.75 * delta.steps;
  return is_rebased ? std::min(delta.base, delta.rebased.begin()->first) : delta.base;
}

void LongWork::OnAdopt(VersionNumber version, std::uint64_t settled_sequence) {
  const Ledger& ledger = context_.ledger;
  adopted_ = version;
  drift_ = ledger.at(ledger.IndexOf(ledger.version().value())).drift();
  if (sealed_sequence_ <= settled_sequence) sealed_.reset();
  const MissedOutage missed = ledger.last_outage().MissedBy(context_.self);
  if (missed.version > 0) missed_outage_ = missed;
}

LongWork::Sealed LongWork::OnSeal(const ClosedDelta& delta, VersionNumber parent) {
  const ReportedWork work = Measure(delta);
  const bool ends_outage = Of(work, parent).ends_outage;
  if (!std::exchange(told_outage_, false) && !ends_outage) return {work.length};
  return {work.length, ends_outage ? 1 : UsualGain()};
}

// No single version tells, since those around a cut may hold few regions.
double LongWork::UsualGain() const {
  const Ledger& ledger = context_.ledger;
  const VersionNumber newest = ledger.version().value();
  std::set<RegionId> regions = WorkedSince(ledger, newest - std::min(newest, kRecentVersions));
  regions.insert(context_.self);
  const Progress progress = ledger.progress();
  const RunSoFar run{progress.steps - progress.restore.undone_steps,
                     ledger.at(ledger.IndexOf(newest)).drift()};
  const std::vector shares(regions.size(), 1.0F);
  const ClusterConfig& config = context_.config;
  return ComingGain(config, OuterRuleFor(config, shares, run.drift.version_steps(), run))
      .value_or(1);
}

ReportedWork LongWork::Measure(const ClosedDelta& delta) {
  ReportedWork work{context_.self, delta.base, Length(delta.counted_steps, delta.stride.step_s),
                    delta.counted_steps * delta.stride.step_s};
  if (own_steps_.size() == kDeltasOfANewPace) own_steps_.pop_front();
  own_steps_.push_back(delta.counted_steps);
  const VersionNumber of_most = BaseOfMost(delta);
  if (work.length > 0 && of_most < work.base &&
      appraiser().RunWentOn(of_most, delta.steps * delta.stride.step_s)) {
    work.length = 0;
  }
  if (work.length == 0) return work;
  sealed_ = work;
  sealed_sequence_ = delta.sequence;
  return work;
}

proto::Outlook LongWork::Review(VersionNumber newest) {
  const std::uint64_t max_staleness = context_.config.max_staleness;
  newest_ = newest;
  const ReportedWork work = sealed_.value_or(Open());
  proto::Outlook outlook;
  if (work.length == 0) return outlook;
  if (reached_ <= adopted_ && adopted_ + max_staleness < newest) {
    reached_ = work.base + static_cast<VersionNumber>(work.length);
  }
  const MissedOutage missed = context_.ledger.last_outage().MissedBy(context_.self);
  if (work.base < missed.version) missed_ = missed.version;
  // A delta may be sealed early in an outage, and be long without ending it.
  const Appraisal appraisal = Of(OpenIsAnOutage(newest) ? Open() : work, newest);
  outlook.set_outage(appraisal.ends_outage);
  told_outage_ |= appraisal.ends_outage;
  // A stripe leaves a sealed delta out of R by itself, once that is stale.
  if (!appraisal.ends_outage && appraisal.discount < 1 && (!sealed_ || appraisal.missed_outage)) {
    outlook.set_discount(static_cast<float>(appraisal.discount));
  }
  return outlook;
}

Appraiser LongWork::appraiser() const {
  return {context_.ledger, context_.ledger.last_outage(), context_.config.max_staleness};
}

ReportedWork LongWork::Open() const {
  const RegionView region = region_.view();
  return {context_.self, region.open_base.value_or(adopted_),
          Length(region.open_steps, region.open_step_s), region.open_steps * region.open_step_s};
}

Appraisal LongWork::Of(const ReportedWork& work, VersionNumber parent) const {
  return appraiser().Of(work, parent);
}

bool LongWork::OpenIsAnOutage(VersionNumber parent) const {
  const ReportedWork open = Open();
  return Of(open, parent).ends_outage && !(sealed_ && Of(*sealed_, parent).ends_outage) &&
         !context_.ledger.last_outage().EndedAfter(open.base);
}

// A user's own rule holds for every version. A region that is faster than the run also makes many
// steps, but in the usual time.
double LongWork::Length(double steps, double step_s) const {
  if (!context_.config.whitens()) return 0;
  const double own_steps = own_steps_.empty() ? 0 : std::ranges::min(own_steps_);
  return LengthOf(steps, std::max<double>({drift_.version_steps(), own_steps,
                                           drift_.version_seconds() / step_s}));
}

}  // namespace headwater
