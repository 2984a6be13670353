#include "global/leader/open_cut.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/convert.h"

namespace headwater {
namespace {

// Longer than the mesh and the repair of lost parcels need to get around a broken connection.
constexpr double kPatienceS = 5;
// A link that has just halved doubles one version's time. That is cheaper than starting again.
constexpr double kOverdue = 2.2;

using Arrears = std::map<RegionId, double>;

std::optional<RegionId> Outlier(const Arrears& arrears) {
  const auto worst = std::ranges::max_element(arrears, {}, &Arrears::value_type::second);
  if (worst == arrears.end() || worst->second <= 0) return std::nullopt;
  const double least = std::ranges::min_element(arrears, {}, &Arrears::value_type::second)->second;
  if (worst->second <= 2 * least) return std::nullopt;
  return worst->first;
}

}  // namespace

const proto::Cut* CutHolding(const proto::Agenda& agenda, const DeltaId& delta) {
  for (const proto::Cut& cut : agenda.cuts()) {
    if (std::ranges::any_of(cut.deltas(), [&](const auto& id) { return FromProto(id) == delta; })) {
      return &cut;
    }
  }
  return nullptr;
}

OpenCut::OpenCut(Ballot ballot, proto::Cut cut, std::vector<proto::DeltaHeader> deltas, Instant now)
    : ballot_(ballot),
      cut_(std::move(cut)),
      deltas_(std::move(deltas)),
      turn_at_(now),
      moved_at_(now),
      sampled_at_(now) {}

bool OpenCut::HasDeltaOf(RegionId region) const {
  return std::ranges::any_of(deltas_,
                             [region](const auto& delta) { return delta.id().region() == region; });
}

bool OpenCut::Needs(RegionId region, const HubRoster& roster) const {
  if (cut_.proposed()) return false;
  if (std::ranges::count(cut_.owners(), region) > 0) return true;
  const auto delta = std::ranges::find(cut_.deltas(), region, &proto::DeltaId::region);
  if (delta == cut_.deltas().end()) return false;
  const auto index = static_cast<int>(delta - cut_.deltas().begin());
  return std::ranges::any_of(cut_.owners(), [&](RegionId owner) {
    const proto::CutProgress* progress = ProgressIn(roster.report(owner));
    if (progress == nullptr || index >= progress->missing_pieces_size()) {
      return !held_.contains(region);
    }
    return progress->missing_pieces(index) > 0;
  });
}

const proto::CutProgress* OpenCut::ProgressIn(const proto::Report& report) const {
  if (report.ballot() != ballot_) return nullptr;
  const auto found = std::ranges::find(report.cuts(), cut_.serial(), &proto::CutProgress::serial);
  return found == report.cuts().end() ? nullptr : &*found;
}

std::optional<proto::PayloadRef> OpenCut::Stored(const HubRoster& roster) const {
  for (const RegionId region : roster.live_regions()) {
    const proto::CutProgress* candidate = ProgressIn(roster.report(region));
    if (candidate == nullptr || !candidate->has_stored()) continue;
    const Digest digest = FromProto(candidate->stored().digest());
    const auto stored_alike = [&](const proto::Report& report) {
      const proto::CutProgress* progress = ProgressIn(report);
      return progress != nullptr && FromProto(progress->stored().digest()) == digest;
    };
    if (roster.MajorityHas(stored_alike)) return candidate->stored();
  }
  return std::nullopt;
}

bool OpenCut::AwaitsOnlyDisks(const HubRoster& roster) const {
  const auto has_arrived = [this](const proto::Report& report) {
    const proto::CutProgress* progress = ProgressIn(report);
    return progress != nullptr &&
           std::ranges::all_of(progress->missing_slices(), std::logical_not());
  };
  std::set<Digest> stored;
  for (const RegionId region : roster.live_regions()) {
    const proto::Report& report = roster.report(region);
    // It could take the place of a voter whose disk hangs.
    if (report.voting() && report.current() && !has_arrived(report)) return false;
    if (const auto* progress = ProgressIn(report); progress != nullptr && progress->has_stored())
      stored.insert(FromProto(progress->stored().digest()));
  }
  return stored.size() <= 1 && roster.MajorityHas(has_arrived);
}

void OpenCut::TakeTurn(Instant now) { turn_at_ = moved_at_ = now; }

std::optional<RegionId> OpenCut::FindLaggard(const HubRoster& roster, double expected_s,
                                             Instant now) {
  Arrears owned;
  for (const RegionId owner : cut_.owners()) ++owned[owner];
  for (const auto& [owner, count] : owned) may_lack_slices_ |= roster.report(owner).disk_failing();
  Arrears slices;  // As a share of what each owns.
  Arrears pieces;
  double missing = 0;
  for (const RegionId region : roster.live_regions()) {
    const proto::CutProgress* progress = ProgressIn(roster.report(region));
    if (progress == nullptr ||
        std::cmp_less_equal(progress->missing_slices_size(), owned.rbegin()->first.value()) ||
        progress->missing_pieces_size() != cut_.deltas_size()) {
      continue;
    }
    for (const auto& [owner, count] : owned) {
      missing += progress->missing_slices(static_cast<int>(owner));
      // A slow receiver lacks everyone's slices alike, and says nothing about the owners.
      if (owned.contains(region)) {
        slices[owner] += progress->missing_slices(static_cast<int>(owner)) / count;
      }
    }
    for (int index = 0; index < cut_.deltas_size(); ++index) {
      missing += progress->missing_pieces(index);
      pieces[cut_.deltas(index).region()] += progress->missing_pieces(index);
    }
  }
  if (missing != missing_) moved_at_ = now;
  missing_ = missing;

  const double patience_s = kPatienceS + expected_s / 8;
  if (const double span_s = ToSeconds(now - sampled_at_); span_s >= patience_s) {
    arrivals_per_s_ = (std::exchange(sampled_missing_, missing) - missing) / span_s;
    sampled_at_ = now;
  }

  const bool stalled = ToSeconds(now - moved_at_) > patience_s;
  // The estimates may be wrong for all links, and then a new cut would take as long again.
  const double taken_s = ToSeconds(now - turn_at_);
  const bool overdue =
      taken_s > kPatienceS + kOverdue * expected_s && missing > arrivals_per_s_ * taken_s / 2;
  if ((!stalled && !overdue) || AwaitsOnlyDisks(roster)) return std::nullopt;
  // A slow contributor delays every owner alike, so an owner that stands out is itself the cause.
  if (const auto owner = Outlier(slices)) return owner;
  if (const auto contributor = Outlier(pieces)) return contributor;
  if (!stalled) return std::nullopt;
  // Nothing moves, and no hub stands out. Any other plan is better than waiting.
  const Arrears& owed =
      std::ranges::any_of(pieces, [](auto entry) { return entry.second > 0; }) ? pieces : slices;
  const auto worst = std::ranges::max_element(owed, {}, &Arrears::value_type::second);
  return worst == owed.end() ? RegionId(cut_.owners(0)) : worst->first;
}

}  // namespace headwater
