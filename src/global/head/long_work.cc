#include "global/head/long_work.h"

#include <algorithm>

#include "global/leader/reunion.h"

namespace headwater {
namespace {

// Outages that follow each other must not become the usual, but a new pace must.
constexpr std::size_t kDeltasOfANewPace = 3;

}  // namespace

VersionNumber BaseOfMost(const ClosedDelta& delta) {
  const bool is_rebased = !delta.rebased.empty() && delta.counted_steps < 0.75 * delta.steps;
  return is_rebased ? std::min(delta.base, delta.rebased.begin()->first) : delta.base;
}

void LongWork::OnAdopt(VersionNumber version, std::uint64_t settled_sequence) {
  const Ledger& ledger = context_.ledger;
  adopted_ = version;
  drift_ = ledger.at(ledger.IndexOf(ledger.version().value())).drift();
  if (sealed_ && sealed_->sequence <= settled_sequence) sealed_.reset();
  const Outage& last = ledger.last_outage();
  if (last.version > 0 && !last.regions.contains(context_.self)) {
    missed_outage_ = {last.version, static_cast<std::uint64_t>(last.length)};
  }
}

LongWork::Work LongWork::OnSeal(const ClosedDelta& delta) {
  Work work{Length(delta.counted_steps, delta.stride.step_s), delta.base,
            delta.counted_steps * delta.stride.step_s, delta.sequence};
  if (own_steps_.size() == kDeltasOfANewPace) own_steps_.pop_front();
  own_steps_.push_back(delta.counted_steps);
  const VersionNumber of_most = BaseOfMost(delta);
  if (work.length > 0 && of_most < work.base &&
      RunWentOn(context_.ledger, of_most, delta.steps * delta.stride.step_s)) {
    work.length = 0;
  }
  if (work.length > 0) sealed_ = work;
  return work;
}

proto::Outlook LongWork::Review(VersionNumber newest) {
  const std::uint64_t max_staleness = context_.config.max_staleness;
  newest_ = newest;
  const Work work = sealed_.value_or(Open());
  proto::Outlook outlook;
  if (work.length == 0) return outlook;
  if (reached_ <= adopted_ && adopted_ + max_staleness < newest) {
    reached_ = work.base + static_cast<VersionNumber>(work.length);
  }
  const Outage& last = context_.ledger.last_outage();
  if (work.base < last.version && !last.regions.contains(context_.self)) missed_ = last.version;
  const Prospect prospect = Of(work, newest);
  outlook.set_outage(prospect.ends_outage);
  // A stripe leaves a sealed delta out of R by itself, once that is stale.
  const double for_age = sealed_ ? 1 : Discount(AgeOf(work.base, newest), max_staleness);
  const double discount = std::min(prospect.discount, for_age);
  if (!prospect.ends_outage && discount < 1) outlook.set_discount(static_cast<float>(discount));
  return outlook;
}

LongWork::Work LongWork::Open() const {
  const RegionView region = region_.view();
  return {Length(region.open_steps, region.open_step_s), region.open_base.value_or(adopted_),
          region.open_steps * region.open_step_s};
}

Prospect LongWork::Of(const Work& work, VersionNumber parent) const {
  if (work.length == 0 || RunWentOn(context_.ledger, work.base, work.took_s)) return {};
  return ProspectOf(context_.self, work.length, work.base, parent, context_.ledger.last_outage(),
                    context_.config.max_staleness);
}

bool LongWork::OpenIsAnOutage(VersionNumber parent) const {
  const Work open = Open();
  return Of(open, parent).ends_outage && !(sealed_ && Of(*sealed_, parent).ends_outage) &&
         !FollowsOutage(open.base, context_.ledger.last_outage());
}

// A user's own rule holds for every version. A region that is faster than the run also makes many
// steps, but in the usual time.
double LongWork::Length(double steps, double step_s) const {
  if (!context_.config.whitens() || !TookLong(steps * step_s)) return 0;
  const double own_steps = own_steps_.empty() ? 0 : std::ranges::min(own_steps_);
  return LengthOf(steps, std::max<double>({drift_.version_steps(), own_steps,
                                           drift_.version_seconds() / step_s}));
}

}  // namespace headwater
