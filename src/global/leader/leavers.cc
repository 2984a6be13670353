#include "global/leader/leavers.h"

#include <algorithm>
#include <utility>

#include "global/leader/closing.h"

namespace headwater {
namespace {

// Longer than a round trip, so that two successors seldom compete.
constexpr Duration kOfferAgain = std::chrono::seconds(1);
// Routes differ for a moment whenever a hub dies or starts.
constexpr Duration kOutreachedFor = std::chrono::seconds(10);
// No cut is made meanwhile, so a leader that needn't go doesn't offer for ever.
constexpr std::size_t kMostOffersToBetter = 5;

}  // namespace

void Leavers::MindRoutes(RegionId self, Instant now) {
  better_ = Successors();
  std::erase_if(better_, [&](RegionId region) { return !ReachesMore(region, self); });
  outreached_at_ = better_.empty() ? std::nullopt : std::optional(outreached_at_.value_or(now));
  if (now < outreached_at_.value_or(now) + kOutreachedFor || offers_ >= kMostOffersToBetter)
    better_.clear();
}

bool Leavers::ReachesMore(RegionId region, RegionId self) const {
  // A hub has no route to a region that its cluster file lacks, and can't say so.
  if (roster_.known_to(region) < roster_.size()) return false;
  if (roster_.lacks_region() && roster_.known_to(region) > roster_.size()) return true;
  const auto own = roster_.facts(self).no_route;
  const auto theirs = roster_.facts(region).no_route;
  return theirs != own && (theirs & own) == theirs;
}

bool Leavers::handing_over() const {
  return !better_.empty() ||
         (leaving_ && roster_.report(*leaving_).leaving() && !Successors().empty());
}

std::optional<RegionId> Leavers::NextSuccessor(Instant now) {
  if (now < offer_at_) return std::nullopt;
  offer_at_ = now + kOfferAgain;
  const std::vector<RegionId> successors = better_.empty() ? Successors() : better_;
  return successors[offers_++ % successors.size()];
}

bool Leavers::HasLastDelta() const {
  return std::ranges::any_of(roster_.live_regions(), [this](RegionId region) {
    const proto::Report& report = roster_.report(region);
    return report.resting() && report.has_open_base();
  });
}

bool Leavers::Review(const Terms& terms, const std::deque<OpenCut>& cuts, VersionNumber newest,
                     bool closing_is_due) {
  std::vector<RegionId> free;
  if (roster_.settled() && !closing_is_due) free = FreeToGo(terms, cuts, newest);
  if (leaving_ && handing_over()) std::erase(free, *leaving_);
  return std::exchange(free_to_go_, free) != free;
}

bool Leavers::may_go(RegionId region) const { return std::ranges::count(free_to_go_, region) > 0; }

std::vector<RegionId> Leavers::Successors() const {
  std::vector<RegionId> regions = roster_.live_regions();
  std::erase_if(regions, [&](RegionId region) {
    const proto::Report& report = roster_.report(region);
    return !report.voting() || !report.current() || report.leaving() || report.ballot() != ballot_;
  });
  return regions;
}

std::vector<RegionId> Leavers::FreeToGo(const Terms& terms, const std::deque<OpenCut>& cuts,
                                        VersionNumber newest) const {
  std::vector<RegionId> leavers = roster_.live_regions();
  std::erase_if(leavers, [&](RegionId region) { return !roster_.report(region).leaving(); });
  if (leavers.empty()) return leavers;
  const bool run_stops = leavers.size() == roster_.live_regions().size();
  const auto finished = [&](RegionId region) {
    const proto::Report& report = roster_.report(region);
    // Each disk of a stopped run should hold its last version, unless that hub is far behind.
    const std::uint64_t applied = report.applied().number();
    const bool lags_for_no_slices = region < terms.hubs.size() && terms.hubs[region].fetches &&
                                    !terms.hubs[region].left_behind && !report.disk_failing() &&
                                    applied + kLittleBehind >= newest;
    const bool lacks_last =
        run_stops && (report.current() || lags_for_no_slices) && applied < newest;
    return !report.working() && report.deltas().empty() && !lacks_last;
  };
  // Hubs that stop together need each other's votes and shards until the last has finished.
  const bool all_finished = std::ranges::all_of(leavers, finished);
  const bool majority_stays =
      roster_.MajorityHas([](const proto::Report& report) { return !report.leaving(); });
  // Any of them may be another's relay, so one that needs no relay goes last.
  const auto is_relayed = [&](RegionId region) { return roster_.report(region).relayed(); };
  const bool some_relayed = majority_stays && std::ranges::any_of(leavers, is_relayed);
  std::erase_if(leavers, [&](RegionId region) {
    if (some_relayed && !(all_finished && is_relayed(region))) return true;
    if (std::ranges::count(terms.owners, region) > 0 || !majority_stays) return !all_finished;
    return !finished(region) || std::ranges::any_of(cuts, [&](const OpenCut& cut) {
      return cut.Needs(region, roster_);
    });
  });
  return leavers;
}

}  // namespace headwater
