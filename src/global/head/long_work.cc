#include "global/head/long_work.h"

#include <algorithm>
#include <vector>

#include "base/median.h"

namespace headwater {
namespace {

// In whole seconds, as the ledger has its times.
double UsualPeriodS(const Ledger& ledger) {
  constexpr VersionNumber kVersions = 8;
  const VersionNumber newest = ledger.version().value();
  std::vector<double> periods;
  std::optional<double> before;
  for (VersionNumber version = newest - std::min(newest, kVersions); version <= newest; ++version) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    if (!manifest.ok()) continue;
    const auto time_s = static_cast<double>(manifest->time_s());
    if (before) periods.push_back(time_s - *before);
    before = time_s;
  }
  return LowerMedian(std::move(periods));
}

}  // namespace

void LongWork::OnAdopt(VersionNumber version, std::uint64_t settled_sequence) {
  const Ledger& ledger = context_.ledger;
  adopted_ = version;
  version_steps_ = ledger.at(ledger.IndexOf(ledger.version().value())).drift().version_steps();
  if (sealed_ && sealed_->sequence <= settled_sequence) sealed_.reset();
}

LongWork::Work LongWork::OnSeal(const ClosedDelta& delta) {
  Work work{Length(delta.counted_steps), delta.base, delta.sequence};
  // A site that is far faster than the run also makes many steps, but in the usual time.
  const double took_s = delta.counted_steps * delta.stride.step_s;
  if (work.length > 0 && !TookLong(took_s, UsualPeriodS(context_.ledger))) work.length = 0;
  if (work.length > 0) sealed_ = work;
  // An outage must not become the usual, but a new pace must.
  own_steps_ = delta.counted_steps / std::max(1.0, work.length / 4);
  return work;
}

Prospect LongWork::Of(const Work& work, VersionNumber parent) const {
  return ProspectOf(context_.self, work.length, work.base, parent, context_.ledger.last_outage(),
                    context_.config.max_staleness);
}

proto::Outlook LongWork::Outlook(double open_steps, std::optional<VersionNumber> open_base) const {
  const Work work = sealed_.value_or(Open(open_steps, open_base.value_or(adopted_)));
  proto::Outlook outlook;
  if (work.length == 0) return outlook;
  const Prospect prospect = Of(work, adopted_);
  outlook.set_outage(prospect.ends_outage);
  // A stripe leaves a sealed delta out of R by itself, once that is stale.
  const double for_age =
      sealed_ ? 1 : Discount(AgeOf(work.base, adopted_), context_.config.max_staleness);
  const double discount = std::min(prospect.discount, for_age);
  if (!prospect.ends_outage && discount < 1) outlook.set_discount(static_cast<float>(discount));
  return outlook;
}

// A user's own rule holds for every version.
double LongWork::Length(double steps) const {
  return context_.config.whitens() ? LengthOf(steps, std::max(version_steps_, own_steps_)) : 0;
}

}  // namespace headwater
