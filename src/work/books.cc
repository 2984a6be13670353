#include "work/books.h"

#include "base/convert.h"

namespace headwater {
namespace {

// A site has read its receipts before it offers again, so only its last two deltas can hold updates
// that it has none for. A few more may be judged before it hears of those.
constexpr std::size_t kRecentDeltas = 8;

proto::Judged MakeJudged(const DeltaId& delta, Verdict verdict) {
  proto::Judged judged;
  *judged.mutable_delta() = ToProto(delta);
  judged.set_verdict(static_cast<std::uint32_t>(verdict));
  return judged;
}

}  // namespace

Verdict VerdictOf(const proto::Judgement& judgement) {
  if (judgement.applied()) return Verdict::kApplied;
  if (judgement.cause() == proto::Judgement::DIVERGED) return Verdict::kRefusedDiverged;
  if (judgement.cause() == proto::Judgement::RESTORED) return Verdict::kRefusedRestored;
  return Verdict::kRefusedStale;
}

void Account::Add(const TallyReader::Row& row, bool applied) {
  (applied ? applied_tokens : refused_tokens) += row.tokens;
  refused_tokens += row.refused_tokens;
  if (!applied || row.steps == 0) return;
  applied_steps += row.steps;
  newest_applied_update = row.last_update;
}

void Books::Follow(const proto::Manifest& manifest, std::uint32_t region) {
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (judgement.delta().region() == region) Take(judgement);
  }
  for (const proto::Grant& grant : manifest.grants()) {
    if (grant.region() == region) Open(grant.incarnation());
  }
}

std::vector<TallyReader::Row> Books::Take(const proto::Judgement& judgement) {
  const DeltaId delta = FromProto(judgement.delta());
  judged_[delta.incarnation] = delta.sequence;
  if (!judgement.applied() || judgement.has_cutback()) {
    proto::Judged& judged = unusual_[delta] = MakeJudged(delta, VerdictOf(judgement));
    *judged.mutable_cutback() = judgement.cutback();
  }
  std::vector<TallyReader::Row> rows = reader_.Read(judgement);
  sites_.resize(names().size());
  for (const TallyReader::Row& row : rows) {
    auto& [account, recent] = sites_[row.site];
    account.Add(row, judgement.applied());
    if (row.steps == 0) continue;
    if (recent.size() == kRecentDeltas) recent.erase(recent.begin());
    recent.push_back({row.session, row.first_update, row.last_update, delta});
  }
  return rows;
}

std::optional<proto::Judged> Books::Lookup(const DeltaId& delta) const {
  if (const auto unusual = unusual_.find(delta); unusual != unusual_.end()) return unusual->second;
  const auto judged = judged_.find(delta.incarnation);
  if (judged != judged_.end() && delta.sequence <= judged->second) {
    return MakeJudged(delta, Verdict::kApplied);
  }
  if (delta.incarnation < incarnation_) return MakeJudged(delta, Verdict::kRefusedClosed);
  return std::nullopt;
}

Account Books::AccountOf(const std::string& site) const {
  const std::optional<std::size_t> index = reader_.Find(site);
  return index ? sites_[*index].account : Account();
}

proto::Past Books::PastOf(const std::string& site) const {
  proto::Past past;
  const std::optional<std::size_t> index = reader_.Find(site);
  if (!index) return past;
  for (const Updates& recent : sites_[*index].recent) {
    proto::Past::Updates& updates = *past.add_updates();
    updates.set_session(recent.session);
    updates.set_first_update(recent.first);
    updates.set_last_update(recent.last);
    *updates.mutable_judged() = Lookup(recent.delta).value();
  }
  return past;
}

}  // namespace headwater
