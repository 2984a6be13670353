#include "global/leader/lessor.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "global/leader/data_share.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(100);
// A lease is refilled before it is down to an hour.
constexpr double kLongestLeaseS = 2 * 3600;
// A lease lasts for this long at least. A silent region keeps its own for as long, in any case.
constexpr double kLeastLeaseS = 20;
constexpr double kLeastLeasePeriods = 4;
constexpr double kRoomS = 0.125;
constexpr std::size_t kLeastRoom = 1024;
// A recall is repeated in many agendas, so it counts as far more than its bytes.
constexpr std::size_t kRoomOfARecall = 64;
constexpr std::size_t kRoomOfALease = 8;
constexpr Duration kRecallsTurn = std::chrono::seconds(2);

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

void Lessor::Amend(std::optional<proto::Manifest>& proposal, Arrears& arrears, double period_s,
                   bool cut_is_open, Instant now) {
  if (!proposal && reviewed_at_ && now < *reviewed_at_ + kReviewEvery) return;
  if (!first_index_) {
    first_index_ = ledger_.size();
    arrears.BeginBallot(ledger_);
  }
  const data::Positions& positions = ledger_.positions();
  Draft draft{positions, arrears, FromSeconds(kLeastLeaseS + kLeastLeasePeriods * period_s)};
  arrears.Pass(now - std::exchange(reviewed_at_, now).value_or(now), draft.least, ledger_);
  if (proposal && proposal->has_restore() && !positions.sets().empty()) {
    HW_CHECK(restorable_.value().first == proposal->restore().from());
    *draft.entry.mutable_restored() = draft.positions.Restore(restorable_.value().second);
  }
  if (proposal) {
    for (proto::Judgement& each : *proposal->mutable_judgements()) {
      const RegionId region = each.delta().region();
      arrears.OnJudged(each, draft.positions,
                       roster_.report(region).uptime_s() > ToSeconds(PatienceWith(region)));
      draft.positions.Judge(each);
    }
  }
  for (const auto& [set, asks] : Listen(draft)) {
    if (draft.changes.size() * kRoomOfALease > Room()) break;
    TakeFailures(draft, set, asks);
    Reclaim(draft, set, Deal(draft, set, asks));
  }
  has_news_ |= std::exchange(recalls_, draft.recalls) != draft.recalls;
  const auto turn = static_cast<std::size_t>(now.time_since_epoch() / kRecallsTurn);
  has_news_ |=
      std::exchange(recalls_turn_, turn) != turn && recalls_.size() * kRoomOfARecall > Room();

  if (!proposal && (draft.entry.ByteSizeLong() == 0 || (cut_is_open && !draft.is_urgent))) return;
  if (!proposal) proposal.emplace();
  if (!draft.positions.sets().empty()) AddState(draft.entry);
  if (draft.entry.ByteSizeLong() > 0) *proposal->mutable_data() = std::move(draft.entry);
  for (const auto& [of, change] : draft.changes) changes_[of] = change;
}

// Heartbeats overtake a large proposal, so it may be sent again with each of them.
std::size_t Lessor::Room() const {
  return std::max(kLeastRoom, static_cast<std::size_t>(kRoomS * DataBytesPerS(config_)));
}

void Lessor::AddState(proto::DataEntry& entry) {
  if (unwritten_state_.empty()) {
    const data::Positions& positions = ledger_.positions();
    if (positions.whole_at() != 0 && ledger_.size() + 1 < positions.whole_at() + data::kWholeEvery)
      return;
    *entry.mutable_whole() = positions.State();
    if (entry.whole().ByteSizeLong() <= Room()) return;
    unwritten_state_ = entry.whole().SerializeAsString();
    entry.clear_whole();
    entry.set_begins_slices(true);
  }
  entry.set_slice(unwritten_state_.substr(0, Room()));
  unwritten_state_.erase(0, entry.slice().size());
  entry.set_ends_slices(unwritten_state_.empty());
}

bool Lessor::Answers(RegionId region) const {
  return region < roster_.size() && roster_.live(region) &&
         roster_.report(region).nonce() == ledger_.standing(region).nonce;
}

std::map<std::uint32_t, std::vector<Lessor::Ask>> Lessor::Listen(Draft& draft) {
  std::map<std::uint32_t, std::vector<Ask>> asks;
  // A drained hub's sites train on, but their work waits. If others can do it, it counts as silent.
  const bool some_train = std::ranges::any_of(roster_.live_regions(), [this](RegionId region) {
    const proto::Report& report = roster_.report(region);
    const auto trains = [](const auto& row) {
      return row.second.set.samples_s() > 0 && !row.second.set.rests();
    };
    return !report.resting() &&
           std::ranges::any_of(demands_.RowsOf(region, report.nonce()), trains);
  });
  demands_.Enter(Room(), draft.positions, draft.entry);
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    if (!Answers(region) || (some_train && roster_.report(region).resting())) continue;
    draft.arrears.OnHeard(region, report.demand().settled());
    if (report.resting()) draft.arrears.Forgive(region);
    for (const auto& [set, row] : demands_.RowsOf(region, report.nonce())) {
      if (set < draft.positions.sets().size() && row.set.unused_size() == data::kTiers)
        asks[set].push_back({region, row.index, &row.set});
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
  const auto arrears_of = [&](const Ask& ask) -> Arrears::InSet& {
    return draft.arrears.Of(ask.region, positions.spec.key());
  };
  std::vector<proto::DataLease> second_tries;
  for (const Ask& ask : asks) {
    if (IsOld(set, ask)) continue;
    data::Ranges once = data::Ranges(ask.set->failed_once()).Within(positions.LeaseOf(ask.region));
    data::Ranges failed(ask.set->failed_twice());
    for (const auto& [region, places] : passed_on) {
      if (region != ask.region) failed.Add(once.Take(places));
    }
    const auto fitness = [&](const Ask& each) {
      return std::tuple(each.region != ask.region && each.set->has_loop(),
                        !arrears_of(each).record.has_failed,
                        each.set->samples_s() > each.set->yielding_samples_s());
    };
    const auto other = once.empty() ? asks.begin() : std::ranges::max_element(asks, {}, fitness);
    // These have come back untried from a region that delivers nothing.
    if (arrears_of(ask).has_delivered && arrears_of(*other).record.has_failed)
      failed.Add(once.Take(passed_on[ask.region]));
    if (!std::get<0>(fitness(*other))) {
      failed.Add(once);
    } else if (draft.Return(set, ask.region, data::Encode(once))) {
      arrears_of(*other).record.Deliver();  // Otherwise they would be recalled at once.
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

Duration Lessor::PatienceWith(RegionId region) const {
  if (region >= roster_.size()) return data::kLongestPause;
  return std::max(data::kLongestPause, FromSeconds(roster_.report(region).demand().patience_s()));
}

bool Lessor::IsSilent(const Draft& draft, RegionId region) const {
  const Arrears::OfRegion& since = draft.arrears.Of(region);
  return std::max({since.unheard, since.unsettled - config_.silence,
                   since.fruitless - PatienceWith(region)}) > draft.least;
}

// A silent region may be training, and its work would then be repeats. So it keeps its lease until
// others have nothing else of the pass.
void Lessor::Reclaim(Draft& draft, std::uint32_t set, bool others_wait) const {
  const data::SetPositions& positions = draft.positions.sets()[set];
  const data::Span pass = data::TiersOf(positions)[0];
  std::vector<RegionId> regions;
  for (const auto& [region, lease] : positions.leases) {
    const bool is_gone = region < roster_.size() && roster_.gone(region);
    if ((is_gone || (others_wait && lease.begin()->first < pass.end)) && IsSilent(draft, region) &&
        roster_.settled()) {
      regions.emplace_back(region);
    }
  }
  // An entry's returns come before its leases, so it can't take back what it has just leased.
  std::erase_if(regions, [&](RegionId region) { return draft.changes.contains({set, region}); });
  for (const RegionId region : regions) {
    draft.Return(set, region, data::Encode(positions.LeaseOf(region)));
    draft.changes[{set, region}] = {ledger_.size() + 1};
    draft.is_urgent |= others_wait;
    draft.arrears.OnReclaimed(region, positions.spec.key());
  }
}

bool Lessor::Deal(Draft& draft, std::uint32_t set, const std::vector<Ask>& asks) const {
  const double least_s = ToSeconds(draft.least);
  const data::SetPositions& positions = draft.positions.sets()[set];
  const auto tiers = data::TiersOf(positions);
  std::vector<data::Taker> takers;
  for (const auto& [region, index, asked] : asks) {
    data::Taker& taker = takers.emplace_back(
        data::Taker{asked->samples_s(), asked->batches(), {asked->unused(0), asked->unused(1)}});
    Arrears::InSet& arrears = draft.arrears.Of(region, positions.spec.key());
    taker.record = arrears.record;
    taker.yielding_samples_s =
        IsSilent(draft, region) ? taker.samples_s : asked->yielding_samples_s();
    taker.rests = asked->rests();
    // An older demand would be served twice, or return places that the region has got again.
    const auto change = changes_.find({set, region});
    taker.in_doubt = arrears.lags = IsOld(set, {region, index});
    if (taker.in_doubt) {
      if (change != changes_.end()) taker.unused = change->second.unused;
    } else if (draft.Return(set, region, asked->returning())) {
      taker.in_doubt = true;  // It must see them gone before it can get them again.
      draft.changes[{set, region}] = {ledger_.size() + 1, taker.unused};
    }
  }
  const bool others_wait = data::Deal(
      takers, {positions.free.Within(tiers[0]).count(), positions.free.Within(tiers[1]).count()},
      {least_s, kLongestLeaseS});
  for (std::size_t at = 0; at < asks.size(); ++at) {
    const data::Taker& taker = takers[at];
    const RegionId region = asks[at].region;
    draft.is_urgent |= !taker.rests && static_cast<double>(taker.unused[0] + taker.unused[1]) <
                                           taker.samples_s * least_s / 4;
    for (std::uint32_t tier = 0; tier < data::kTiers; ++tier) {
      const std::uint64_t due = taker.due.at(tier);
      const std::uint64_t unused = taker.unused.at(tier);
      // A hub deals the places of failed work again at once, so its recall must be there before.
      const bool yields = tier == 0 && others_wait && !taker.is_sound() &&
                          !positions.LeaseOf(region).Within(tiers[0]).empty();
      if (due < unused || yields)
        draft.recalls.push_back({region, set, positions.PassesOver(), tier, due});
      if (due <= unused) continue;
      const data::Ranges places = positions.free.Within(tiers.at(tier)).TakeLowest(due - unused);
      draft.positions.Lease(*draft.entry.add_leased() = LeaseOf(set, region, data::Encode(places)));
      draft.changes[{set, region}] = {ledger_.size() + 1, taker.due};
    }
  }
  return others_wait;
}

void Lessor::AddRecalls(RegionId region, proto::Agenda& agenda) const {
  std::vector<Recall> own;
  std::ranges::copy_if(recalls_, std::back_inserter(own),
                       [region](const Recall& each) { return each.region == region; });
  const std::size_t most = Room() / kRoomOfARecall;
  for (std::size_t at = 0; at < std::min(most, own.size()); ++at) {
    const Recall& each = own[(recalls_turn_ * most + at) % own.size()];
    proto::DataRecall& recall = *agenda.add_recalls();
    recall.set_set(each.set);
    recall.set_passes_over(each.passes_over);
    recall.set_tier(each.tier);
    recall.set_keep(each.keep);
  }
}

}  // namespace headwater
