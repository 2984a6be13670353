#include "region/head/holders.h"

#include <algorithm>

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

constexpr double kStepSecondsIfUnknown = 0.05;
// One whose work keeps being refused would take a pass's last places again and again.
constexpr int kRefusalsToFail = 3;
// Twice the most work that a site holds.
constexpr Duration kForgetAfter = 40min;

bool HoldsAny(const Holding& holding) {
  return !holding.claim.used().empty() || !holding.claim.unused().empty() || !holding.added.empty();
}

}  // namespace

double Holder::StepSeconds() const { return step_s > 0 ? step_s : kStepSecondsIfUnknown; }

void Holders::OnClaim(const RankEntry& rank, const proto::DataClaim& claim, double step_s,
                      Duration now) {
  Holder& holder = holders_[rank.hello.session];
  if (std::exchange(holder.connection, rank.connection) != rank.connection) {
    holder.site = rank.hello.name;
    holder.rank = rank.hello.rank;
    holder.sent = 0;
    holder.has_ended = false;
  }
  holder.read = claim.allotments();
  holder.step_s = step_s;
  for (const proto::DataClaim::Set& set : claim.sets()) {
    if (set.closed()) holder.holdings.erase(set.key());
    const bool is_known = holder.holdings.contains(set.key());
    if (!is_known && !set.has_set()) continue;
    Holding& holding = holder.holdings[set.key()];
    if (!is_known) holding.record.since = now;
    if (std::exchange(holding.connection, rank.connection) != rank.connection) {
      holding.added.clear();
      holding.told_terms.clear();
    }
    if (set.has_set()) holding.told_terms.clear();  // It may describe the set in a new way.
    if (!is_known || set.asks() != holding.claim.asks()) holding.asked_at = now;
    proto::DataClaim::Set last = std::exchange(holding.claim, set);
    if (!set.has_set()) holding.claim.mutable_set()->Swap(last.mutable_set());
    std::erase_if(holding.added, [&](const auto& added) { return added.first <= holder.read; });
  }
  if (claim.more()) return;
  std::erase_if(holder.holdings,
                [&rank](const auto& each) { return each.second.connection != rank.connection; });
}

void Holders::OnSettled(const UpdateOutcome& outcome, Duration now) {
  if (outcome.refusal.empty() && outcome.trained.empty()) return;
  for (const UpdateSource& source : outcome.sources) {
    const auto holder = holders_.find(source.session);
    if (holder == holders_.end()) continue;
    int& refusals = holder->second.refusals;
    refusals = outcome.refusal.empty() ? 0 : std::min(refusals + 1, kRefusalsToFail);
    for (auto& [key, holding] : holder->second.holdings) {
      if (refusals == kRefusalsToFail) holding.record.Fail(now);
      if (refusals > 0) continue;
      holding.fruitless = {};
      holding.record.Deliver();
    }
  }
}

void Holders::Advance(std::optional<Duration> round, Duration now) {
  const Duration passed = now - std::exchange(advanced_at_, now);
  for (auto& [session, holder] : holders_) Locate(session, holder, now);
  std::erase_if(holders_, [&](const auto& each) {
    const Holder& holder = each.second;
    return !holder.is_connected && !is_unsettled_(holder.site) &&
           (holder.has_ended || holder.holdings.empty() ||
            now - holder.away_since.value() > kForgetAfter);
  });

  patience_ = {};
  for (auto& [session, holder] : holders_) {
    const Duration step = FromSeconds(holder.StepSeconds());
    const Duration patience =
        std::max(data::kLongestPause, 2 * silence_) + 10 * step + 2 * round.value_or(Duration());
    const Duration turn = 2 * silence_ + 4 * step + 2 * round.value_or(Duration());
    patience_ = std::max(patience_, patience);
    const bool is_doubtful = holder.away_since || holder.is_quarantined;
    const bool is_gone = now - holder.away_since.value_or(now) > 2 * silence_;
    const bool delivers = is_unsettled_(holder.site);
    for (auto& [key, holding] : holder.holdings) {
      const Duration paused = now - holding.asked_at;
      holding.rests = paused > silence_ + 4 * step;
      // One that keeps losing its work holds nothing for a moment, and then has it all again.
      if (HoldsAny(holding)) holding.held_at = now;
      if (!round || now - holding.held_at > silence_) {
        holding.fruitless = {};
      } else if (!holding.rests) {
        holding.fruitless += passed;
        holding.record.Hold(passed, turn, now);
      }
      holding.is_silent = (is_gone || std::max(paused, holding.fruitless) > patience) &&
                          (holding.has_forfeited || !delivers);
      holding.has_forfeited &= holding.is_silent;
      if (holding.is_silent) holding.record.Fail(now);
      holding.yields = is_doubtful || holding.rests || holding.is_silent;
    }
  }
}

void Holders::Locate(std::uint64_t session, Holder& holder, Duration now) const {
  const auto place = roster_.places().find(holder.connection);
  holder.is_connected = place != roster_.places().end();
  if (!holder.away_since) holder.away_since = now;
  if (holder.is_connected) {
    const SiteEntry& site = *place->second.site;
    holder.is_quarantined = site.quarantined;
    if (site.complete() && (site.admitted || site.attached())) holder.away_since.reset();
  } else if (const std::optional<SiteId> id = roster_.Named(holder.site)) {
    const SiteEntry& site = roster_.sites().at(*id);
    const auto rank = site.ranks.find(holder.rank);
    holder.has_ended |=
        rank == site.ranks.end() ? site.complete() : rank->second.hello.session != session;
  }
}

bool Holders::Waits(const SiteEntry& site, Duration now) const {
  bool waits = false;
  for (const auto& [number, rank] : site.ranks) {
    const auto holder = holders_.find(rank.hello.session);
    if (holder == holders_.end() || holder->second.holdings.empty()) continue;
    bool asks = false;
    bool has_samples = false;
    for (const auto& [key, holding] : holder->second.holdings) {
      if (now - holding.asked_at > silence_) continue;
      asks = true;
      has_samples |= !holding.claim.unused().empty();
      waits |= holding.hungry_since.has_value();
    }
    if (!asks) return false;
    waits |= !has_samples;
  }
  return waits;
}

}  // namespace headwater::regional
