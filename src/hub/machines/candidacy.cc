#include "hub/machines/candidacy.h"

#include "hub/machines/placement.h"

namespace headwater {
namespace {

// Enough for the other head to stand aside, for sessions to open, and for a relay to be found.
constexpr Duration kTimeToBeAnswered = std::chrono::seconds(10);

}  // namespace

void Candidacy::Advance(const Facts& facts, Instant now) {
  const Duration patience = Placement::kBackoff * takeover_;
  // While it stands aside it can't tell whether others reach it, so the last finding lasts a while.
  if (!facts.isolated) linked_at_ = now;
  if (!facts.isolated && !facts.outranked_by) cut_off_until_ = {};
  if (now - linked_at_ >= takeover_) cut_off_until_ = now + patience;
  // Nor whether they would answer its recovery. A replica may say that it votes, and be no help.
  if (!facts.unanswered || facts.outranked_by) answered_at_ = now;
  if (!facts.unanswered && !facts.outranked_by) unable_until_ = {};
  if (now - answered_at_ >= kTimeToBeAnswered) unable_until_ = now + patience;
  // A site that dials again may try the other head first, and is sent back.
  if (facts.has_sites) has_sites_until_ = now + takeover_;
  standing_ = {.able = facts.votes || (facts.could_vote && now >= unable_until_),
               .fit = facts.disk_works && now >= cut_off_until_,
               .has_sites = now < has_sites_until_,
               .votes = facts.votes,
               .incarnation = facts.claimed,
               .head = standing_.head};

  // It lets go only for a better claim, as it would if it heard that machine. One that never had a
  // grant first waits for sites: they may have lost the other head too.
  const bool replaced = facts.outranked_by && facts.outranked_by->incarnation > facts.claimed;
  if (!replaced || (facts.granted == 0 && standing_.has_sites)) unrivalled_at_ = now;
  withdraws_ = now - unrivalled_at_ >= (facts.granted != 0 ? takeover_ : patience);
}

}  // namespace headwater
