#include "global/leader/arrears.h"

#include <utility>

namespace headwater {
namespace {

DeltaId LastJudged(const Ledger& ledger, RegionId region) {
  const RegionStanding standing = ledger.standing(region);
  return {region, standing.incarnation, standing.judged};
}

// Work on later passes doesn't make up for places that hold up this one.
bool AdvancesPass(const proto::Trained& trained, const data::SetPositions& set, RegionId region) {
  const data::Span pass = data::TiersOf(set)[0];
  return !trained.parts().empty() || set.LeaseOf(region).Within(pass).empty() ||
         !data::Ranges(trained.places()).Within(pass).empty();
}

}  // namespace

void Arrears::BeginBallot(const Ledger& ledger) {
  for (auto& [region, account] : accounts_) {
    const DeltaId last = LastJudged(ledger, region);
    if (last == account.judged || last.sequence == 0 || ledger.Lookup(last) != Verdict::kApplied)
      continue;
    // A hub that keeps restarting may deliver work too.
    account.whole = {.unsettled = account.whole.unsettled - account.whole.unheard};
  }
}

void Arrears::Pass(Duration time, Duration turn, const Ledger& ledger) {
  led_for_ += time;
  const data::Positions& positions = ledger.positions();
  for (const data::SetPositions& set : positions.sets()) {
    for (const auto& [region, lease] : set.leases) Of(region, set.spec.key());
  }
  for (auto& [region, account] : accounts_) {
    bool holds_any = false;
    for (auto& [key, set] : account.sets) {
      const std::optional<std::uint32_t> number = positions.NumberOf(key);
      const bool holds = number && positions.sets()[*number].leases.contains(region);
      if (std::exchange(set.lags, false) || holds) set.record.Hold(time, turn, led_for_);
      holds_any |= holds;
    }
    OfRegion& whole = account.whole;
    for (Duration* since : {&whole.unheard, &whole.unsettled, &whole.fruitless})
      *since = holds_any ? *since + time : Duration();
    account.judged = LastJudged(ledger, region);
  }
}

void Arrears::OnHeard(RegionId region, bool is_settled) {
  accounts_[region].whole.unheard = {};
  if (is_settled) accounts_[region].whole.unsettled = {};
}

void Arrears::OnJudged(const proto::Judgement& judgement, const data::Positions& before,
                       bool minds_sites) {
  if (!judgement.applied()) return;
  const RegionId region = judgement.delta().region();
  for (const proto::Trained& trained : judgement.tally().trained()) {
    const std::optional<std::uint32_t> number = before.NumberOf(trained.key());
    const bool advances = number && AdvancesPass(trained, before.sets()[*number], region);
    if (advances || minds_sites) accounts_[region].whole.fruitless = {};
    if (!advances) continue;
    InSet& set = Of(region, trained.key());
    set.has_delivered = true;
    set.record.Deliver();
  }
}

}  // namespace headwater
