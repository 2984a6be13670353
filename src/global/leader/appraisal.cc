#include "global/leader/appraisal.h"

#include <algorithm>

#include "work/lateness.h"

namespace headwater {

bool HasTooOldWork(const proto::DeltaHeader& delta, VersionNumber parent,
                   std::uint64_t max_staleness) {
  std::uint64_t oldest = delta.base();
  for (const auto& rebased : delta.rebased()) oldest = std::min(oldest, rebased.trained_from());
  return TooOld(oldest, parent, max_staleness);
}

Appraisal Appraiser::Of(const ReportedWork& work, VersionNumber parent) const {
  const std::uint64_t age = AgeOf(work.base, parent);
  const Appraisal for_age{.discount = Discount(age, max_staleness_)};
  if (work.length == 0 || RunWentOn(work.base, work.took_s)) return for_age;

  const std::uint64_t missed = last_.MissedBy(work.region).AddedAge(work.base, parent);
  // If the last outage's version holds the region's earlier work, this work goes on from there.
  const bool goes_on = last_.EndedAfter(work.base) && last_.version <= parent && missed == 0;
  const std::uint64_t passed = goes_on ? AgeOf(last_.version, parent) : age + missed;
  // RunWentOn can't tell of work from before the last outage's end, so that needs a margin.
  const double margin = last_.EndedAfter(work.base) ? 2 : 1;
  if (work.length > margin * static_cast<double>(passed + 1)) {
    return {.discount = for_age.discount, .ends_outage = true};
  }
  return {.discount = Discount(age + missed, max_staleness_), .missed_outage = missed > 0};
}

Appraisal Appraiser::Of(const proto::DeltaHeader& delta, VersionNumber parent) const {
  Appraisal appraisal = Of(ReportedWork{delta.id().region(), delta.base(), delta.length(),
                                        delta.steps() * delta.step_seconds()},
                           parent);
  // The region has discounted these updates already, for the ages that it expected.
  for (const proto::DeltaHeader::Rebased& rebased : delta.rebased()) {
    const double due = Discount(AgeOf(rebased.trained_from(), parent), max_staleness_);
    const double still_due = due / Discount(rebased.age(), max_staleness_);
    appraisal.discount = std::min(appraisal.discount, still_due);
  }
  return appraisal;
}

bool Appraiser::RunWentOn(VersionNumber base, double took_s) const {
  const VersionNumber newest = ledger_.version().value();
  // The version that ended an outage holds as much training as the work that missed it.
  if (base >= newest || last_.EndedAfter(base)) return false;
  const Result<Progress> then = ledger_.ProgressAt(base);
  if (!then.ok()) return true;
  const proto::Drift usual = ledger_.at(ledger_.IndexOf(newest)).drift();
  return 2 * (ledger_.progress().steps - then->steps) * usual.version_seconds() >
         took_s * usual.version_steps();
}

}  // namespace headwater
