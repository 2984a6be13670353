#include "region/head/provenance.h"

namespace headwater::regional {
namespace {

// An update may be folded a few rounds after its site has gone.
constexpr std::uint32_t kVerdictsRemembered = 100;

}  // namespace

void Provenance::SetRevocations(std::shared_ptr<const Revocations> revocations, Instant now) {
  revocations_ = std::move(revocations);
  for (const auto& [key, process] : processes_) Check(key, now);
}

void Provenance::OnShown(std::uint64_t session, const Identity& credential, Instant now) {
  const Key key(credential.name, session);
  processes_[key].credential = credential;
  Check(key, now);
}

void Provenance::OnFolded(const UpdateOutcome& outcome) {
  if (!outcome.refusal.empty()) return;
  for (const UpdateSource& source : outcome.sources)
    processes_[{outcome.site, source.session}].deltas.insert(outcome.sequence);
}

void Provenance::OnJudged(std::uint64_t sequence, const Roster& roster) {
  for (const auto& [id, site] : roster.sites()) {
    for (const auto& [index, rank] : site.ranks)
      processes_[{site.name, rank.hello.session}].verdicts_away = 0;
  }
  for (auto& [key, process] : processes_) {
    process.deltas.erase(process.deltas.begin(), process.deltas.upper_bound(sequence));
    if (process.deltas.empty()) ++process.verdicts_away;
    if (process.verdicts_away > kVerdictsRemembered) void_since_.erase(key);
  }
  std::erase_if(processes_,
                [](const auto& each) { return each.second.verdicts_away > kVerdictsRemembered; });
}

RevokedWork Provenance::Find(Instant now) const {
  RevokedWork work;
  for (const auto& [key, since] : void_since_) {
    const std::set<std::uint64_t>& deltas = processes_.at(key).deltas;
    work.suspected.insert(deltas.begin(), deltas.end());
    if (now - since >= patience_) work.certain.insert(deltas.begin(), deltas.end());
  }
  return work;
}

void Provenance::Check(const Key& key, Instant now) {
  if (revocations_ && revocations_->Voids(processes_.at(key).credential)) {
    void_since_.try_emplace(key, now);
  } else {
    void_since_.erase(key);
  }
}

}  // namespace headwater::regional
