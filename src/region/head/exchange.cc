#include "region/head/exchange.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace headwater::regional {

Exchange::Exchange(const SiteEntry& site, std::shared_ptr<const Layout> layout, bool last)
    : last_(last), update_{.site = site.name, .layout = std::move(layout)} {
  for (const auto& [index, rank] : site.ranks) unanswered_.insert(index);
}

bool Exchange::Offer(const Applicant& rank, const proto::Offer& offer) {
  if (!Pass(rank.rank)) return false;
  due_[rank.rank] = offer.update();
  update_.base_version =
      counted_rank_ ? std::min(update_.base_version, offer.base_version()) : offer.base_version();
  update_.sources.push_back({rank.session, offer.update()});
  // A rank may know the decay of only the tensors that it holds.
  update_.decay.resize(std::max<std::size_t>(update_.decay.size(), offer.decay_size()));
  std::transform(offer.decay().begin(), offer.decay().end(), update_.decay.begin(),
                 update_.decay.begin(), std::ranges::max);
  // Ranks may seal at different steps. Always going by the lowest counts each step once.
  if (!counted_rank_ || rank.rank < *counted_rank_) {
    counted_rank_ = rank.rank;
    update_.tokens = offer.tokens();
    update_.steps = offer.steps();
  }
  return true;
}

void Exchange::Stage(std::uint32_t rank, const Squares& squares) {
  HW_CHECK(due_.erase(rank) == 1);
  update_.squares += squares;
}

SiteUpdate Exchange::Take() {
  HW_CHECK(answered() && due_.empty());
  return update_;
}

}  // namespace headwater::regional
