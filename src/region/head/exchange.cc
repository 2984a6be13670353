#include "region/head/exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/limits.h"

namespace headwater::regional {

Exchange::Exchange(const SiteEntry& site, std::shared_ptr<const Layout> layout, bool last)
    : last_(last),
      steps_(site.ranks.size()),
      update_{.site = site.name, .layout = std::move(layout)} {
  for (const auto& [index, rank] : site.ranks) unanswered_.insert(index);
}

bool Exchange::Offer(const Applicant& rank, const proto::Offer& offer) {
  if (!Pass(rank.rank)) return false;
  due_[rank.rank] = offer.update();
  update_.base_version =
      counted_rank_ ? std::min(update_.base_version, offer.base_version()) : offer.base_version();
  update_.sources.push_back({rank.session, offer.update()});
  update_.trained.insert(update_.trained.end(), offer.trained().begin(), offer.trained().end());
  // A rank may know the decay of only the tensors that it holds.
  update_.decay.resize(std::max<std::size_t>(update_.decay.size(), offer.decay_size()));
  std::transform(offer.decay().begin(), offer.decay().end(), update_.decay.begin(),
                 update_.decay.begin(), std::ranges::max);
  if (offer.step_size() > update_.step_size)
    update_.step_size = std::min(kLargestWeight, offer.step_size());
  if (offer.has_allowance()) {
    Allowance& all = update_.allowance;
    const proto::Allowance& own = offer.allowance();
    if (!counted_rank_) all = {.steps = 0, .step = 0};
    all = {std::max(all.steps, own.steps()), std::hypot(all.edits, own.edits()),
           std::max(all.rounding, own.rounding()), std::max(all.step, own.step())};
  }
  update_.follows_refused |= offer.follows_refused();
  steps_.at(rank.rank) = offer.steps();
  names_.insert(UpdateName::In(offer));
  if (offer.has_loss() && std::abs(offer.loss()) <= kLargestLoss) {
    update_.loss = std::lerp(update_.loss.value_or(0), double{offer.loss()}, 1 / ++losses_);
  }
  // A rank that was restarted has fewer steps. Of those with the most, the lowest counts.
  if (std::pair(offer.steps(), longest_) > std::pair(steps_[longest_], rank.rank)) {
    longest_ = rank.rank;
  }
  if (longest_ == rank.rank || !counted_rank_) {
    update_.tokens = offer.tokens();
    update_.steps = offer.steps();
  }
  if (!counted_rank_ || rank.rank < *counted_rank_) {
    counted_rank_ = rank.rank;
    update_.fp32_tensors = rank.fp32_tensors;
    update_.step_s = offer.step_seconds();
    update_.seconds = std::isfinite(offer.seconds()) ? offer.seconds() : 0;
    update_.last_reset = offer.last_reset();
    update_.noise = offer.noise();
    update_.unit = UnitNumbered(offer.unit());
    update_.batches.assign(
        offer.batches().begin(),
        offer.batches().begin() + std::min<int>(offer.batches_size(), kKeptBatches));
    std::swap(update_.sources.front(), update_.sources.back());
  }
  return true;
}

std::string Exchange::Fault() const {
  const auto [fewest, most] = std::ranges::minmax_element(steps_);
  if (*fewest != *most || update_.sources.size() != steps_.size()) {
    return fmt::format(
        "its ranks offered different steps: rank {} has {}, and rank {} has {}. One of them was "
        "restarted or cut off, or they don't all take the same StepPlan",
        fewest - steps_.begin(), *fewest, most - steps_.begin(), *most);
  }
  if (names_.size() > 1) {
    return "its ranks offered different steps, though equally many. One of them was restarted or "
           "cut off, or they don't all take the same StepPlan";
  }
  if (!Countable(update_)) {
    return fmt::format(
        "it claims {} tokens in {} steps, and the limits are 2^32 tokens a step and 2^24 steps; "
        "check what the loop reports as a step's tokens",
        update_.tokens, update_.steps);
  }
  return {};
}

const SiteUpdate& Exchange::update() const {
  HW_CHECK(answered());
  return update_;
}

}  // namespace headwater::regional
