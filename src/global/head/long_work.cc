#include "global/head/long_work.h"

#include <algorithm>

namespace headwater {

void LongWork::OnAdopt(VersionNumber version, std::uint64_t settled_sequence) {
  const Ledger& ledger = context_.ledger;
  adopted_ = version;
  version_steps_ = ledger.at(ledger.IndexOf(ledger.version().value())).drift().version_steps();
  if (sealed_ && sealed_->sequence <= settled_sequence) sealed_.reset();
}

LongWork::Work LongWork::OnSeal(const ClosedDelta& delta) {
  const Work work{Length(delta.counted_steps), delta.base, delta.sequence};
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
