#include "region/head/subleases.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "data/order.h"
#include "data/survey.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;
using data::kTiers;
using data::Ranges;

// A review passes over all holders and their sets, so many of those make it rarer.
constexpr Duration kReviewEvery = 20ms;
constexpr Duration kReviewEveryForEach = 200us;
constexpr Duration kReviewEveryForEachSet = 30us;
// Further ones wait until the rank has read these.
constexpr std::uint64_t kMostUnreadAllotments = 1024;
constexpr data::Reach kReach{.least_s = 8, .most_s = 1200};
// A site with no samples goes on outside the pass once the hub has had no leader for so long,
constexpr Duration kCutAfter = 3s;
// or once it has waited for so long, as when the leader doesn't hear the hub.
constexpr Duration kLongestHunger = 15s;

}  // namespace

Subleases::Subleases(RegionId self, Duration silence, const Roster& roster, const RunView& run,
                     Holders::IsUnsettled is_unsettled, Send send)
    : self_(self),
      silence_(silence),
      run_(run),
      send_(std::move(send)),
      holders_(silence, roster, std::move(is_unsettled)) {}

void Subleases::OnSettled(const UpdateOutcome& outcome) {
  holders_.OnSettled(outcome, now());
  data::Trained trained;
  for (const proto::Trained& each : outcome.trained) data::Add(each, trained);
  if (!trained.empty()) data::Add(data::Finished(trained), folded_[outcome.sequence]);
}

void Subleases::OnJudged(std::uint64_t sequence) {
  folded_.erase(folded_.begin(), folded_.upper_bound(sequence));
}

void Subleases::Advance(bool granted, Duration round, Instant time) {
  if (!clock_) clock_.emplace(time, std::max(AwakeClock::kLongestStep, silence_ / 10));
  clock_->Advance(time);
  if (run_.has_leader) in_touch_at_ = now();
  if (!run_.positions || (now() < review_at_ && granted == granted_)) return;
  review_at_ = now() + kReviewEvery + kReviewEveryForEach * std::ssize(holders_.by_session());
  const data::Positions& positions = *run_.positions;
  holders_.Advance(run_.intake == Intake::kAll ? std::optional(round) : std::nullopt, now());

  std::map<std::uint64_t, std::vector<Party>> parties;
  for (std::uint32_t number = 0; number < positions.sets().size(); ++number) {
    const data::SetPositions& set = positions.sets()[number];
    if (set.LeaseOf(self_).empty()) {
      stores_.erase(number);
      continue;
    }
    parties[set.spec.key()];
    if (!granted_) stores_[number].inherited = set.LeaseOf(self_);
  }
  granted_ = granted;
  for (auto& [session, holder] : holders_.by_session()) {
    review_at_ += kReviewEveryForEachSet * std::ssize(holder.holdings);
    for (auto& [key, holding] : holder.holdings) parties[key].push_back({&holder, &holding});
  }

  proto::DataDemand demand;
  demand.set_index(positions.index());
  demand.set_settled(now() >= silence_);
  demand.set_patience_s(static_cast<std::uint32_t>(ToSeconds(holders_.patience())));
  for (auto& [key, of_set] : parties) {
    const std::optional<std::uint32_t> number = positions.NumberOf(key);
    if (!number && std::ranges::all_of(of_set, [&positions](const Party& party) {
          const proto::DataClaim::Set& claim = party.holding->claim;
          return claim.only_if_known() && positions.Alike(claim.set()) == nullptr;
        })) {
      proto::DataTerms terms;
      terms.set_refusal("the run has no such data set");
      Tell(key, terms.SerializeAsString(), of_set);
      continue;
    }
    const auto most = std::ranges::max_element(
        of_set, {}, [](const Party& party) { return party.holding->claim.set().passes(); });
    if (most != of_set.end() && (!number || most->holding->claim.set().passes() >
                                                positions.sets()[*number].spec.passes())) {
      *demand.add_new_sets() = most->holding->claim.set();
    }
    if (number) {
      ReviewSet(*number, of_set, demand);
    } else if (const proto::DataSet* alike = positions.Alike(most->holding->claim.set())) {
      proto::DataTerms terms;
      *terms.mutable_set() = *alike;
      Tell(key, terms.SerializeAsString(), of_set);
    } else if (const proto::DataSet* rival = positions.Rival(most->holding->claim.set())) {
      proto::DataTerms terms;
      terms.set_refusal(data::RefusalOfCopy(most->holding->claim.set(), *rival));
      Tell(key, terms.SerializeAsString(), of_set);
    } else if (positions.sets().size() >= data::kMostSets) {
      proto::DataTerms terms;
      terms.set_refusal(
          fmt::format("the run has {} data sets, which is the limit", data::kMostSets));
      Tell(key, terms.SerializeAsString(), of_set);
    }
  }
  demand_ = parties.empty() ? nullptr : std::make_shared<proto::DataDemand>(std::move(demand));
}

void Subleases::ReviewSet(std::uint32_t number, std::vector<Party>& parties,
                          proto::DataDemand& demand) {
  const data::SetPositions& set = run_.positions->sets()[number];
  const auto tiers = data::TiersOf(set);
  Store& store = stores_[number];
  Ranges pool = set.LeaseOf(self_);
  store.returning = pool.Take(store.returning);
  const std::vector<Holding*> silent = Account(set, parties, pool);
  // Before its grant, the hub's ledger may be old. That is better than nothing only in a cut.
  if (now() < silence_ || (!granted_ && now() - in_touch_at_ < kCutAfter)) {
    pool.Remove(store.inherited);
  }

  proto::DataDemand::Set& asked = *demand.add_sets();
  Ranges failed;
  for (Party& party : parties) {
    const Ranges own(party.holding->claim.failed());
    failed.Add(pool.Take(own));
    party.revoked.Add(own.Without(set.LeaseOf(self_)));
    // A site that comes when nothing else is left may well have been mended for these.
    if (set.failed.empty() || !set.free.empty()) party.holder->met.insert(set.spec.key());
    if (!party.holder->met.contains(set.spec.key())) asked.set_retries(true);

    Ranges barred(party.holding->claim.barred());
    if (const Ranges leased = barred.Take(set.LeaseOf(self_)); !leased.empty()) {
      proto::DataBar& bar = *demand.add_bars();
      bar.set_set(number);
      *bar.mutable_places() = data::Encode(leased);
    }
    party.revoked.Add(barred);
  }

  std::vector<data::Taker> takers;
  takers.reserve(parties.size());
  for (const Party& party : parties) takers.push_back(TakerOf(party, set));
  PassOn(std::move(failed), parties, asked);
  std::array pools{pool.Within(tiers[0]), pool.Within(tiers[1])};
  data::ByTier unused{pools[0].count(), pools[1].count()};
  for (const data::Taker& taker : takers) {
    for (std::size_t tier = 0; tier < kTiers; ++tier) unused.at(tier) += taker.unused.at(tier);
  }

  // What the pool lacks for a recall, all sites give up in the same proportion.
  std::array<double, kTiers> kept{1, 1};
  bool others_wait = false;
  for (const proto::DataRecall& recall :
       run_.recalls ? std::span(*run_.recalls) : std::span<const proto::DataRecall>()) {
    const std::size_t tier = recall.tier();
    if (recall.set() != number || recall.passes_over() != set.PassesOver() || tier >= kTiers)
      continue;
    others_wait |= tier == 0 && recall.keep() == 0;
    if (unused.at(tier) <= recall.keep()) continue;
    const Ranges places = pools.at(tier).TakeHighest(unused.at(tier) - recall.keep());
    store.returning.Add(places);
    unused.at(tier) -= places.count();
    if (unused.at(tier) == recall.keep()) continue;
    kept.at(tier) = static_cast<double>(recall.keep()) / static_cast<double>(unused.at(tier));
  }

  others_wait |= data::Deal(takers, {pools[0].count(), pools[1].count()}, kReach);
  if (others_wait && set.free.Within(tiers[0]).empty()) {
    for (Holding* holding : silent) holding->has_forfeited = true;
  }
  asked.set_rests(std::ranges::all_of(takers, &data::Taker::rests));
  for (std::size_t at = 0; at < parties.size(); ++at) {
    const data::Taker& taker = takers[at];
    for (std::size_t tier = 0; tier < kTiers && !taker.in_doubt; ++tier) {
      const std::uint64_t has = taker.unused.at(tier);
      const auto recalled =
          static_cast<std::uint64_t>((1 - kept.at(tier)) * static_cast<double>(has));
      const std::uint64_t due = taker.due.at(tier);
      if (due > has) parties[at].added.Add(pools.at(tier).TakeLowest(due - has));
      const std::uint64_t less =
          std::max(has - std::min(has, due), recalled - recalled % taker.batch);
      if (less > 0)
        parties[at].revoked.Add(parties[at].unused.Within(tiers.at(tier)).TakeHighest(less));
    }
    asked.set_samples_s(asked.samples_s() + static_cast<float>(taker.samples_s));
    asked.set_yielding_samples_s(asked.yielding_samples_s() +
                                 static_cast<float>(taker.yielding_samples_s));
    if (taker.samples_s > 0) asked.set_batches(asked.batches() + taker.batch);
  }
  asked.set_set(number);
  asked.mutable_unused()->Add(unused.begin(), unused.end());
  *asked.mutable_returning() = data::Encode(store.returning);
  const Terms& terms = TermsOf(number, asked.retries());
  Tell(set.spec.key(), terms.bytes, parties, set.free.empty(), terms.over);
  if (set.PassesOver() == set.spec.passes() && !asked.retries())
    demand.mutable_sets()->RemoveLast();
}

// The fault may be one site's own, so each place gets a try at a second one.
void Subleases::PassOn(Ranges failed, std::vector<Party>& parties, proto::DataDemand::Set& asked) {
  Ranges seen;
  Ranges twice;
  for (const Party& party : parties) {
    const Ranges own(party.holding->claim.failed());
    twice.Add(failed.Take(own.Within(seen)));
    seen.Add(own);
  }
  for (const bool yields : {false, true}) {
    for (Party& party : parties) {
      const Holding& holding = *party.holding;
      if (holding.yields != yields || holding.rests || holding.is_silent ||
          party.holder->is_quarantined || !(holding.claim.step_samples() > 0)) {
        continue;
      }
      asked.set_has_loop(true);
      party.added.Add(failed.Take(failed.Without(Ranges(holding.claim.failed()))));
    }
  }
  *asked.mutable_failed_once() = data::Encode(failed);
  *asked.mutable_failed_twice() = data::Encode(twice);
}

const Subleases::Terms& Subleases::TermsOf(std::uint32_t number, bool retries) {
  const std::span sets(run_.positions->sets());
  const data::SetPositions& set = sets[number];
  Terms& known = terms_[number];
  if (known.bytes.empty()) {
    known.has_namesake = std::ranges::any_of(sets.first(number), [&set](const auto& other) {
      return other.spec.size() == set.spec.size() && other.spec.name() == set.spec.name();
    });
  } else if (known.index == run_.positions->index() && known.retries == retries) {
    return known;
  }
  proto::DataTerms terms;
  *terms.mutable_set() = set.spec;
  terms.set_passes_done(set.PassesDone());
  terms.set_ending(set.free.empty());
  *terms.mutable_barred_samples() = data::Encode(set.barred_samples);
  *terms.mutable_barred_places() = data::Encode(set.barred_places);
  terms.set_is_over(set.PassesOver() == set.spec.passes() && !retries);
  terms.set_has_namesake(known.has_namesake);
  known = {known.has_namesake, run_.positions->index(), retries, terms.SerializeAsString(),
           set.Done().count() + set.skipped.count() + set.failed.count()};
  return known;
}

std::vector<Holding*> Subleases::Account(const data::SetPositions& set, std::vector<Party>& parties,
                                         Ranges& pool) {
  const std::uint64_t key = set.spec.key();
  std::vector<Holding*> silent;
  for (const auto& [sequence, places] : folded_) {
    if (places.contains(key)) pool.Remove(Ranges(places.at(key)));
  }
  for (Party& party : parties) {
    const proto::DataClaim::Set& claim = party.holding->claim;
    party.unused = Ranges(claim.unused());
    for (const auto& [allotment, places] : party.holding->added) party.unused.Add(places);
    Ranges used(claim.used());
    used.Add(Ranges(claim.barred()));
    // A site that has lost its hub trains on.
    if (!party.holder->Hears(*party.holding)) used.Add(party.unused);
    if (party.holding->has_forfeited) continue;
    if (party.holding->is_silent) {
      const Ranges needed = pool.Within(data::TiersOf(set)[0]);
      if (!needed.Within(used).empty() || !needed.Within(party.unused).empty())
        silent.push_back(party.holding);
    }
    pool.Remove(used);
  }
  std::erase_if(parties, [](const Party& party) { return !party.holder->Hears(*party.holding); });
  for (Party& party : parties) {
    const Ranges valid = party.holding->has_forfeited ? Ranges() : pool.Take(party.unused);
    party.revoked = party.unused.Without(valid);
    // A site may know of a later lease than this ledger has.
    if (!granted_) party.revoked = party.revoked.Within(set.LeaseOf(self_));
    party.unused.Remove(party.revoked);
  }
  return silent;
}

data::Taker Subleases::TakerOf(const Party& party, const data::SetPositions& set) {
  const Holding& holding = *party.holding;
  const double samples_s =
      holding.has_forfeited ? 0 : holding.claim.step_samples() / party.holder->StepSeconds();
  const auto tiers = data::TiersOf(set);
  return {.samples_s = samples_s,
          .batch = std::clamp<std::uint64_t>(holding.claim.batch(), 1, data::kLargestBatch),
          .unused = {party.unused.Within(tiers[0]).count(), party.unused.Within(tiers[1]).count()},
          .in_doubt = !holding.added.empty(),
          .yielding_samples_s = holding.yields ? samples_s : 0,
          .rests = holding.rests,
          .record = holding.record};
}

void Subleases::Tell(std::uint64_t key, const std::string& terms, std::vector<Party>& parties,
                     bool ending, std::uint64_t over) {
  for (Party& party : parties) {
    if (!party.holder->Hears(*party.holding)) continue;
    Holding& holding = *party.holding;
    if (party.unused.count() + party.added.count() >= holding.claim.batch() || ending ||
        holding.claim.step_samples() == 0 || now() - holding.asked_at > silence_) {
      holding.hungry_since.reset();
    } else if (!holding.hungry_since) {
      holding.hungry_since = now();
    }
    const bool cut_off =
        holding.hungry_since && now() > silence_ &&
        (now() - in_touch_at_ > kCutAfter || (holding.has_forfeited && party.holder->away_since) ||
         now() - *holding.hungry_since > kLongestHunger + FromSeconds(run_.period_s));

    if (party.holder->sent >= party.holder->read + kMostUnreadAllotments) continue;
    proto::DataAllotment allotment;
    if (holding.told_terms != terms) {
      if (!holding.added.empty()) continue;  // Terms with many bars must not pile up.
      holding.told_terms = terms;
      HW_CHECK(allotment.mutable_terms()->ParseFromString(terms));
    }
    *allotment.mutable_revoked() = data::Encode(party.revoked);
    *allotment.mutable_added() = data::Encode(party.added);
    const bool has_news = std::exchange(holding.told_cut_off, cut_off) != cut_off;
    if (std::exchange(holding.told_over, over) == over && !has_news &&
        allotment.ByteSizeLong() == 0) {
      continue;
    }
    allotment.set_over(over);
    allotment.set_key(key);
    allotment.set_cut_off(cut_off);
    holding.added.emplace_back(++party.holder->sent, std::move(party.added));
    send_(party.holder->connection, std::move(allotment));
  }
}

}  // namespace headwater::regional
