#include "work/books.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "base/convert.h"

namespace headwater {
namespace {

// Of a session's older rows, only which updates were applied is kept. A site has read its receipts
// before it offers again, so it seldom asks about those.
constexpr std::size_t kRecentDeltas = 8;
constexpr std::uint64_t kRecentCutbacks = 256;

// The median site's size stands in for the site's own.
Precedent PrecedentOf(const TallyReader::Row& row, const proto::Tally& tally) {
  const auto steps = static_cast<double>(row.steps);
  const auto updates = static_cast<double>(row.last_update + 1 - row.first_update);
  return {{static_cast<double>(row.tokens) / steps, steps / tally.seconds(),
           UnitNumbered(tally.counts())},
          tally.size() * std::sqrt(steps / std::max(1.0, updates)),
          row.ranks};
}

}  // namespace

Verdict VerdictOf(const proto::Judgement& judgement) {
  if (judgement.applied()) return Verdict::kApplied;
  if (judgement.cause() == proto::Judgement::DIVERGED) return Verdict::kRefusedDiverged;
  if (judgement.cause() == proto::Judgement::RESTORED) return Verdict::kRefusedRestored;
  if (judgement.cause() == proto::Judgement::QUARANTINED) return Verdict::kRefusedQuarantined;
  if (judgement.cause() == proto::Judgement::REVOKED) return Verdict::kRefusedRevoked;
  if (judgement.cause() == proto::Judgement::FROZEN) return Verdict::kRefusedFrozen;
  return Verdict::kRefusedStale;
}

void Account::Add(const TallyReader::Row& row, bool applied) {
  (applied ? applied_tokens : refused_tokens) += row.tokens;
  refused_tokens += row.refused_tokens;
  if (!applied || row.steps == 0) return;
  applied_steps += row.steps;
  newest_applied_update = row.last_update;
}

std::vector<TallyReader::Row> Books::Take(const proto::Judgement& judgement) {
  const DeltaId delta = FromProto(judgement.delta());
  judged_[delta.incarnation] = delta.sequence;
  if (VerdictOn(delta) != VerdictOf(judgement)) turns_[delta] = VerdictOf(judgement);
  if (judgement.has_cutback()) cutbacks_[delta] = judgement.cutback();
  if (delta.sequence % kRecentCutbacks == 0 && delta.sequence > 0)
    ForgetCutbacks({delta.region, delta.incarnation, delta.sequence - kRecentCutbacks});
  std::vector<TallyReader::Row> rows = reader_.Read(judgement);
  sites_.resize(names().size());
  for (const TallyReader::Row& row : rows) {
    auto& [account, precedents, sessions] = sites_[row.site];
    account.Add(row, judgement.applied());
    if (row.steps == 0) continue;
    const proto::Tally& tally = judgement.tally();
    if (tally.seconds() > 0 && std::ranges::count(tally.capped(), names()[row.site]) == 0)
      precedents.push_back(PrecedentOf(row, tally));
    if (precedents.size() > kLeastPrecedents) precedents.pop_front();
    sessions[row.session].push_back({row.first_update, row.last_update, delta});
    Condense(sessions[row.session]);
  }
  return rows;
}

void Books::Condense(std::vector<Updates>& rows) const {
  if (rows.size() <= kRecentDeltas) return;
  const auto row = rows.end() - kRecentDeltas - 1;
  if (!row->delta) return;
  if (VerdictOn(*std::exchange(row->delta, std::nullopt)) != Verdict::kApplied) {
    rows.erase(row);
  } else if (row != rows.begin() && std::prev(row)->last + 1 == row->first) {
    std::prev(row)->last = row->last;
    rows.erase(row);
  }
}

void Books::ForgetCutbacks(const DeltaId& before) {
  std::set<DeltaId> awaited;
  for (const Site& site : sites_) {
    for (const auto& [session, rows] : site.sessions) {
      for (const Updates& row : std::span(rows).last(std::min(rows.size(), kRecentDeltas))) {
        if (row.delta) awaited.insert(*row.delta);
      }
    }
  }
  std::erase_if(cutbacks_, [&](const auto& each) {
    return each.first < before && !awaited.contains(each.first);
  });
}

Verdict Books::VerdictOn(const DeltaId& delta) const {
  const auto judged = judged_.find(delta.incarnation);
  if (judged == judged_.end() || delta.sequence == 0 || delta.sequence > judged->second)
    return delta.incarnation < incarnation_ ? Verdict::kRefusedClosed : Verdict::kPending;
  const auto after = turns_.upper_bound(delta);
  return after == turns_.begin() ? Verdict::kApplied : std::prev(after)->second;
}

std::optional<proto::Judged> Books::Lookup(const DeltaId& delta) const {
  const Verdict verdict = VerdictOn(delta);
  if (verdict == Verdict::kPending) return std::nullopt;
  proto::Judged judged;
  *judged.mutable_delta() = ToProto(delta);
  judged.set_verdict(static_cast<std::uint32_t>(verdict));
  if (cutbacks_.contains(delta)) *judged.mutable_cutback() = cutbacks_.at(delta);
  return judged;
}

Account Books::AccountOf(const std::string& site) const {
  const std::optional<std::size_t> index = reader_.Find(site);
  return index ? sites_[*index].account : Account();
}

proto::Past Books::PastOf(const std::string& site, const proto::Unanswered& asked) const {
  proto::Past past;
  const std::optional<std::size_t> index = reader_.Find(site);
  if (!index) return past;
  for (const auto& [session, first_update] : asked.first_updates()) {
    const auto rows = sites_[*index].sessions.find(session);
    if (rows == sites_[*index].sessions.end()) continue;
    for (const Updates& row : rows->second) {
      if (row.last < first_update) continue;
      proto::Past::Updates& updates = *past.add_updates();
      updates.set_session(session);
      updates.set_first_update(row.first);
      updates.set_last_update(row.last);
      updates.mutable_judged()->set_verdict(static_cast<std::uint32_t>(Verdict::kApplied));
      if (row.delta) *updates.mutable_judged() = Lookup(*row.delta).value();
    }
  }
  return past;
}

}  // namespace headwater
