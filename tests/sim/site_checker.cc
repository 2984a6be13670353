#include "sim/site_checker.h"

#include "sim/world.h"

namespace headwater::sim {

void SiteChecker::OnClosed(const DeltaId& delta, const Folded& folded) {
  const Part& first = folded.parts.at(0);
  std::set<std::uint32_t> ranks;
  for (const Part& part : folded.parts) {
    World::Require(part.first_step == first.first_step && part.steps == first.steps,
                   "the ranks' parts of an update hold different steps");
    if (ranks.insert(part.rank).second) data_.OnClosed(delta, part.samples);
    Update& update = updates_[{part.session, part.update}];
    update.delta = delta;
    update.weight = folded.weight;
    update.part = part;
  }
  World::Require(ranks.size() == first.ranks, "an update was folded without one of its ranks");
  ++folded_[first.site];
  for (std::uint64_t step = first.first_step; step < first.first_step + first.steps; ++step) {
    World::Require(steps_[first.site].insert(step).second, "a step is in two updates");
  }
}

void SiteChecker::OnReceipt(std::uint64_t session, const Receipt& receipt) {
  for (std::uint64_t number = receipt.first_update; number <= receipt.last_update; ++number) {
    World::Require(!std::exchange(updates_[{session, number}].receipt, receipt),
                   "an update got two receipts");
  }
}

void SiteChecker::OnFate(std::uint64_t session, const Fate& fate) {
  for (std::uint64_t number = fate.first_update; number <= fate.last_update; ++number) {
    Update& update = updates_[{session, number}];
    World::Require(!std::exchange(update.fate, fate), "an update got two fates");
    World::Require(!fate.delta || chosen_.Lookup(*fate.delta) == fate.verdict,
                   "a site was told a verdict that is not the ledger's");
    const Part& part = update.part;
    const auto told = verdicts_.try_emplace({part.site, part.first_step, part.steps}, fate.verdict);
    World::Require(told.first->second == fate.verdict, "a site's ranks heard different fates");
    if (fate.verdict == Verdict::kApplied) CheckApplied(update);
  }
}

void SiteChecker::CheckApplied(const Update& update) const {
  const Fate& fate = update.fate.value();
  World::Require(update.delta && update.delta == fate.delta,
                 "a site was told that a delta holds its update, and it doesn't");
  if (!update.receipt || update.receipt->share == 0) return;
  World::Require(update.receipt->share == update.weight, "a receipt gave the wrong share");
  const std::uint64_t parent = chosen_.at(*chosen_.IndexOf(update.delta.value())).version() - 1;
  World::Require(update.part.trained_from >= chosen_.ProgressAt(parent)->restore.version,
                 "an update from before a restore was applied");
  const auto versions = static_cast<double>(parent + 1 - update.part.trained_from);
  const auto most = static_cast<double>(config_.max_staleness + 1);
  World::Require(versions <= 8 * most, "work was applied that is too old for any discount");
  World::Require(update.receipt->cutback.discount * fate.cutback.discount <= most / versions + 1e-6,
                 "work that is older than S counts for more than its age allows");
}

void SiteChecker::Audit() {
  data_.FollowLedger();
  while (booked_ < chosen_.size()) {
    const proto::Manifest manifest = chosen_.at(++booked_);
    for (const proto::Judgement& judgement : manifest.judgements()) {
      books_[judgement.delta().region()].Take(judgement);
    }
  }
  std::map<std::pair<RegionId, std::string>, std::uint64_t> tokens;
  for (const auto& [key, update] : updates_) {
    if (!update.delta || chosen_.Lookup(*update.delta) != Verdict::kApplied) continue;
    World::Require(!update.fate || update.fate->verdict == Verdict::kApplied,
                   "a site was told that an applied update is in no version");
    World::Require(!credentials_.WasRevoked(key.first, chosen_, *chosen_.IndexOf(*update.delta)),
                   "work that came with a revoked credential was applied");
    if (update.part.rank == 0)
      tokens[{update.delta->region, update.part.site}] += update.part.tokens;
  }
  for (const auto& [site, applied] : tokens) {
    World::Require(books_[site.first].AccountOf(site.second).applied_tokens == applied,
                   "the ledger credits a site with other tokens than its versions hold");
  }
}

std::uint64_t SiteChecker::updates_of(const std::string& site) const {
  const auto found = folded_.find(site);
  return found == folded_.end() ? 0 : found->second;
}

bool SiteChecker::has_fate(std::uint64_t session, std::uint64_t update) const {
  const auto found = updates_.find({session, update});
  return found != updates_.end() && found->second.fate;
}

}  // namespace headwater::sim
