#include "global/leader/lessor.h"

#include <algorithm>

#include "base/check.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(100);
// A lease is refilled before it is down to an hour.
constexpr double kLongestLeaseS = 2 * 3600;
// A lease lasts for this long at least. A silent region keeps its own for as long, in any case.
constexpr double kLeastLeaseS = 20;
constexpr double kLeastLeasePeriods = 4;

proto::DataLease LeaseOf(std::uint32_t set, std::uint32_t region, data::Coded places) {
  proto::DataLease lease;
  lease.set_set(set);
  lease.set_region(region);
  *lease.mutable_places() = std::move(places);
  return lease;
}

}  // namespace

bool Lessor::Draft::Return(std::uint32_t set, std::uint32_t region, const data::Coded& places) {
  const proto::DataLease lease = LeaseOf(set, region, places);
  if (places.empty() || !positions.Return(lease)) return false;
  *entry.add_returned() = lease;
  return true;
}

bool Lessor::CanRestore(VersionNumber version) {
  if (restorable_ && restorable_->first == version) return true;
  Result<data::Positions> then = PositionsAt(ledger_, ledger_.IndexOf(version));
  if (!then.ok()) return false;
  restorable_.emplace(version, *std::move(then));
  return true;
}

void Lessor::Amend(std::optional<proto::Manifest>& proposal, const data::Positions& positions,
                   double period_s, bool cut_is_open, Instant now) {
  if (!proposal && now < review_at_) return;
  HW_CHECK(positions.index() == ledger_.size());
  review_at_ = now + kReviewEvery;
  if (!first_index_) first_index_ = ledger_.size();

  Draft draft{.positions = positions};
  if (proposal && proposal->has_restore() && !positions.sets().empty()) {
    HW_CHECK(restorable_.value().first == proposal->restore().from());
    draft.positions.Restore(restorable_.value().second);
    *draft.entry.mutable_whole() = draft.positions.State();
  }
  if (proposal) {
    for (proto::Judgement& each : *proposal->mutable_judgements()) draft.positions.Judge(each);
  }
  const double least_s = kLeastLeaseS + kLeastLeasePeriods * period_s;
  for (const auto& [set, asks] : Listen(draft, now)) {
    TakeFailures(draft, set, asks);
    Reclaim(draft, set, now - FromSeconds(least_s));
    Deal(draft, set, asks, least_s);
  }
  has_news_ |= std::exchange(recalls_, draft.recalls) != draft.recalls;

  if (!proposal && (draft.entry.ByteSizeLong() == 0 || (cut_is_open && !draft.is_urgent))) return;
  if (!proposal) proposal.emplace();
  const bool whole_is_due =
      positions.whole_at() == 0 || ledger_.size() + 1 >= positions.whole_at() + data::kWholeEvery;
  if (whole_is_due && !draft.positions.sets().empty() && !draft.entry.has_whole()) {
    *draft.entry.mutable_whole() = positions.State();
  }
  if (draft.entry.ByteSizeLong() > 0) *proposal->mutable_data() = std::move(draft.entry);
  for (const auto& [of, change] : draft.changes) changes_[of] = change;
}

bool Lessor::Answers(RegionId region) const {
  return region < roster_.size() && roster_.live(region) &&
         roster_.report(region).nonce() == ledger_.standing(region).nonce;
}

std::map<std::uint32_t, std::vector<Lessor::Ask>> Lessor::Listen(Draft& draft, Instant now) {
  std::map<std::uint32_t, std::vector<Ask>> asks;
  // A drained hub's sites train on, but their work waits. If others can do it, it counts as silent.
  const bool some_train = std::ranges::any_of(roster_.live_regions(), [this](RegionId region) {
    return !roster_.report(region).resting() && !roster_.report(region).demand().sets().empty();
  });
  for (const RegionId region : roster_.live_regions()) {
    const proto::DataDemand& demand = roster_.report(region).demand();
    for (const proto::DataSet& spec : demand.new_sets()) {
      if (draft.positions.Declare(spec)) *draft.entry.add_sets() = spec;
    }
    for (const proto::DataBar& bar : demand.bars()) {
      if (draft.positions.Bar(bar)) *draft.entry.add_bars() = bar;
    }
    if (!Answers(region) || (some_train && roster_.report(region).resting())) continue;
    answered_at_[region] = now;
    for (const proto::DataDemand::Set& set : demand.sets()) {
      if (set.set() < draft.positions.sets().size() && set.unused_size() == data::kTiers) {
        asks[set.set()].push_back({region, demand.index(), &set});
      }
    }
  }
  draft.is_urgent = !draft.entry.sets().empty() || !draft.entry.bars().empty();
  return asks;
}

bool Lessor::IsOld(std::uint32_t set, const Ask& ask) const {
  const auto change = changes_.find({set, ask.region});
  return ask.index < (change == changes_.end() ? first_index_.value() : change->second.index);
}

void Lessor::TakeFailures(Draft& draft, std::uint32_t set, const std::vector<Ask>& asks) {
  const data::SetPositions& positions = draft.positions.sets()[set];
  const auto note_change = [&](const Ask& ask) {
    draft.changes[{set, ask.region}] = {ledger_.size() + 1,
                                        {ask.set->unused(0), ask.set->unused(1)}};
  };
  const auto retries = [&](const Ask& ask) { return ask.set->retries() && !IsOld(set, ask); };
  if (std::ranges::any_of(asks, retries) && draft.positions.Retry(set)) {
    draft.entry.add_retried(set);
    draft.is_urgent = true;
  }
  auto& passed_on = passed_on_[set];
  for (auto& [region, places] : passed_on) {
    places.Remove(data::Span{0, positions.PassesOver() * positions.spec.size()});
  }
  std::vector<proto::DataLease> second_tries;
  for (const Ask& ask : asks) {
    if (IsOld(set, ask)) continue;
    data::Ranges once = data::Ranges(ask.set->failed_once()).Within(positions.LeaseOf(ask.region));
    data::Ranges failed(ask.set->failed_twice());
    for (const auto& [region, places] : passed_on) {
      if (region != ask.region) failed.Add(once.Take(places));
    }
    const auto other = std::ranges::find_if(asks, [&ask](const Ask& each) {
      return each.region != ask.region && each.set->samples_s() > 0;
    });
    if (other == asks.end()) {
      const auto will_try = [&ask](const Ask& each) {
        return each.region != ask.region && each.set->has_loop();
      };
      if (std::ranges::none_of(asks, will_try)) failed.Add(once);
    } else if (draft.Return(set, ask.region, data::Encode(once))) {
      passed_on[ask.region].Add(once);
      second_tries.push_back(LeaseOf(set, other->region, data::Encode(once)));
      note_change(ask);
      note_change(*other);
    }
    if (const auto lease = LeaseOf(set, ask.region, data::Encode(failed));
        draft.positions.Fail(lease)) {
      *draft.entry.add_failed() = lease;
      note_change(ask);
    }
  }
  for (const proto::DataLease& lease : second_tries)
    draft.positions.Lease(*draft.entry.add_leased() = lease);
  draft.is_urgent |=
      positions.free.empty() && !(second_tries.empty() && draft.entry.failed().empty());
}

// A silent region may be training, and its work would then be repeats. So it keeps its lease until
// the pass has nothing else to give.
void Lessor::Reclaim(Draft& draft, std::uint32_t set, Instant silent_since) const {
  const data::SetPositions& positions = draft.positions.sets()[set];
  const data::Span pass = data::TiersOf(positions)[0];
  const bool is_needed = positions.free.Within(pass).empty();
  std::vector<RegionId> regions;
  for (const auto& [region, lease] : positions.leases) {
    const auto answered = answered_at_.find(region);
    if ((answered == answered_at_.end() ? began_ : answered->second) > silent_since) continue;
    const bool is_gone = region < roster_.size() && roster_.gone(region);
    if (is_gone || (is_needed && lease.begin()->first < pass.end)) regions.emplace_back(region);
  }
  for (const RegionId region : regions) {
    draft.Return(set, region, data::Encode(positions.LeaseOf(region)));
    draft.changes[{set, region}] = {ledger_.size() + 1};
  }
}

void Lessor::Deal(Draft& draft, std::uint32_t set, const std::vector<Ask>& asks,
                  double least_s) const {
  const data::SetPositions& positions = draft.positions.sets()[set];
  const auto tiers = data::TiersOf(positions);
  std::vector<data::Taker> takers;
  for (const auto& [region, index, asked] : asks) {
    data::Taker& taker = takers.emplace_back(
        data::Taker{asked->samples_s(), asked->batches(), {asked->unused(0), asked->unused(1)}});
    // An older demand would be served twice, or return places that the region has got again.
    const auto change = changes_.find({set, region});
    taker.in_doubt = IsOld(set, {region, index});
    if (taker.in_doubt) {
      if (change != changes_.end()) taker.unused = change->second.unused;
    } else if (draft.Return(set, region, asked->returning())) {
      taker.in_doubt = true;  // It must see them gone before it can get them again.
      draft.changes[{set, region}] = {ledger_.size() + 1, taker.unused};
    }
  }
  data::Deal(takers,
             {positions.free.Within(tiers[0]).count(), positions.free.Within(tiers[1]).count()},
             {least_s, kLongestLeaseS});
  for (std::size_t at = 0; at < asks.size(); ++at) {
    const data::Taker& taker = takers[at];
    const RegionId region = asks[at].region;
    draft.is_urgent |=
        static_cast<double>(taker.unused[0] + taker.unused[1]) < taker.samples_s * least_s / 4;
    for (std::uint32_t tier = 0; tier < data::kTiers; ++tier) {
      const std::uint64_t due = taker.due.at(tier);
      const std::uint64_t unused = taker.unused.at(tier);
      if (due < unused) draft.recalls.push_back({region, set, positions.PassesOver(), tier, due});
      if (due <= unused) continue;
      const data::Ranges places = positions.free.Within(tiers.at(tier)).TakeLowest(due - unused);
      draft.positions.Lease(*draft.entry.add_leased() = LeaseOf(set, region, data::Encode(places)));
      draft.changes[{set, region}] = {ledger_.size() + 1, taker.due};
    }
  }
}

void Lessor::AddRecalls(RegionId region, proto::Agenda& agenda) const {
  for (const Recall& each : recalls_) {
    if (each.region != region) continue;
    proto::DataRecall& recall = *agenda.add_recalls();
    recall.set_set(each.set);
    recall.set_passes_over(each.passes_over);
    recall.set_tier(each.tier);
    recall.set_keep(each.keep);
  }
}

}  // namespace headwater
