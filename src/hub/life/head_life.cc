#include "hub/life/head_life.h"

#include <fmt/format.h>

#include <utility>

namespace headwater {

HeadLife::HeadLife(Rules rules, Instant now)
    : rules_(std::move(rules)), candidacy_(rules_.self, rules_.takeover, now) {}

void HeadLife::OnProgress(Progress progress) {
  // Until a hub is whole, the machines that it replaced keep the better claims. With spares, it
  // asks for no grant before that.
  if (!progress.whole && !rules_.has_spares) progress.incarnation = progress_.incarnation;
  progress.superseded = progress.superseded || progress_.superseded;
  if (progress.estrangement.empty()) progress.estrangement = progress_.estrangement;
  progress_ = std::move(progress);
}

HeadLife::Effects HeadLife::OnTick(const Facts& facts, Instant now) {
  const bool aside = facts.outranked_by != 0;
  // A head that lacks a stripe must not keep the region's sessions from one that has them all.
  candidacy_.Advance(
      {.votes = facts.has_crew && progress_.votes,
       .could_vote = facts.has_crew && facts.could_vote,
       .unanswered = progress_.unanswered,
       .disk_works = facts.has_crew && !facts.stalled && !progress_.disk_failing,
       .isolated = facts.isolated,
       .has_sites = facts.has_sites,
       .claimed = facts.claimed,
       .granted = progress_.incarnation,
       .outranked_by = aside ? std::optional(Standing::OfRank(facts.outranked_by)) : std::nullopt},
      now);
  const bool has_work = progress_.has_work || facts.has_open_delta;
  had_open_delta_ = facts.has_open_delta;
  Effects effects;
  if (std::exchange(aside_, aside) != aside) effects.aside = aside;
  // The workers must first hear that their work is judged.
  if (has_work || !told_.has_work) effects.ending = OwnEnding(facts, has_work);
  if (effects.ending) {
    effects.ending->loses_work = has_work || lost_work_;
    return effects;
  }
  const std::uint64_t incarnation = facts.has_crew ? progress_.incarnation : 0;
  const Title title{incarnation, candidacy_.standing().rank(), has_work,
                    progress_.stocked && incarnation != 0};
  if (std::exchange(told_, title) != title) effects.title = title;
  return effects;
}

std::optional<Ending> HeadLife::OwnEnding(const Facts& facts, bool has_work) const {
  if (candidacy_.withdraws())
    return Ending{"the other regions work with another head of this one", Ending::Next::kWithdraw};
  if (progress_.superseded)
    return Ending{"another process has taken over this region", Ending::Next::kSupersede};
  if (!progress_.estrangement.empty()) {
    return Ending{fmt::format("this hub can't go on, as {}. They are a majority. Move {} away and "
                              "serve again, and it will recover from them",
                              progress_.estrangement, rules_.disk),
                  Ending::Next::kExit};
  }
  if (progress_.left) return Ending{"it was asked to"};
  if (leaving_ && !facts.has_crew) return Ending{"it was asked to, and lacks a stripe"};
  if (leaving_ && facts.stalled && !has_work)
    return Ending{"it was asked to, and its disk holds it up"};
  return std::nullopt;
}

}  // namespace headwater
