#include "global/head/adopter.h"

#include <algorithm>
#include <utility>

#include "numeric/tiles.h"
#include "work/lateness.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAdoptAgain = 200ms;
constexpr Duration kDropAgain = 10s;

}  // namespace

// The newer of the hub's own version and its sketch, but none before the region's. A sketch goes by
// the newest version up to its own whose digest is known.
std::optional<Candidate> Adopter::Choose(const std::optional<Version>& exact,
                                         std::optional<VersionNumber> oldest) const {
  std::optional<Version> sketch;
  if (oldest) {
    const std::uint64_t first = std::max(oldest->value(), adopted_ ? adopted_->number + 1 : 1UL);
    if (on_sketch_) sketch = adopted_;
    for (std::uint64_t number =
             std::min(reports_.sketched().value_or(0), context_.ledger.tip().attested);
         number >= first; --number) {
      if (const std::optional<Digest> digest = context_.ledger.Attested(number)) {
        sketch = {number, *digest};
        break;
      }
    }
  }
  if (exact && (!sketch || exact->number >= sketch->number)) return Candidate{*exact};
  return sketch ? std::optional(Candidate{*sketch, true}) : std::nullopt;
}

bool Adopter::TooOldNow(VersionNumber base) const {
  const VersionNumber next_version =
      std::max(context_.ledger.version().value_or(0) + 1, situation_.agenda.next_version());
  return TooOld(base, next_version - 1, context_.config.max_staleness);
}

// They go to the ledger as a delta without work, which the next move drops.
bool Adopter::OwesRefusals() const {
  return situation_.incarnation != 0 && !situation_.open_base && region_.view().owes_refusals;
}

// A hub that is far behind passes over versions on which no work could count, and those that its
// region has outrun. But it drops such work as it goes, so that its sites soon hear that they train
// for nothing. And no site can join before the first.
bool Adopter::IsDue(const std::optional<Candidate>& candidate) const {
  if (!candidate || context_.now() < adopt_at_) return false;
  if (!adopted_) return true;
  const Version& version = candidate->version;
  if (!TooOldNow(version.number)) {
    if (!start_anew_ && long_work_.Outran(version.number)) return false;
    if (version != adopted_ || start_anew_ || (on_sketch_ && !candidate->is_sketch)) return true;
  }
  if (OwesRefusals()) return true;
  return situation_.open_base && TooOldNow(*situation_.open_base) && context_.now() >= drop_at_;
}

// Drops the open delta if it can no longer be applied, or belongs to a model that is given up.
std::optional<Adoption> Adopter::Begin(const Candidate& candidate) {
  const Ledger& ledger = context_.ledger;
  const Version& version = candidate.version;
  const Result<Progress> progress = ledger.ProgressAt(version.number);
  if (!progress.ok()) {
    adopt_at_ = context_.now() + kAdoptAgain;
    return std::nullopt;
  }
  const std::uint64_t void_before = start_anew_ ? UINT64_MAX : progress->restore.version;
  const bool anew =
      region_.MoveOnto(*ledger.layout(), version, void_before) == RegionalTier::Move::kAnew;
  const bool owes = OwesRefusals();
  const bool drops = owes || (situation_.open_base && (anew || TooOldNow(*situation_.open_base)));
  if (drops) drop_at_ = context_.now() + kDropAgain;
  if (drops && situation_.incarnation == 0) {
    adopt_at_ = context_.now() + kAdoptAgain;
    return std::nullopt;
  }
  adopted_ = version;
  on_sketch_ = candidate.is_sketch;
  // Rounds go on while R moves by one version. Work that began before a longer move could be too
  // old at once. And a round must not publish a value of which only a part has moved.
  return Adoption{.target = candidate,
                  .progress = *progress,
                  .anew = anew,
                  .passing = drops && !anew && TooOldNow(version.number),
                  .dropped = drops ? std::optional(region_.Close(std::nullopt)) : std::nullopt,
                  .cause = std::exchange(start_anew_, std::nullopt)
                               .value_or(owes ? proto::Judgement::FROZEN : proto::Judgement::STALE),
                  .holds_rounds = drops || anew || !finished_ || version.number != *finished_ + 1 ||
                                  PassesCutAValue(*ledger.layout())};
}

void Adopter::Finish(const Adoption& adoption) {
  region_.Adopted(context_.ledger.layout(), adoption.target.version, adoption.progress);
  finished_ = adoption.target.version.number;
}

}  // namespace headwater
