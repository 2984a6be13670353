#include "client/site/lineage.h"

#include <algorithm>
#include <limits>

#include "base/spoiled.h"

namespace headwater {

void Lineage::OnMeasured(std::uint64_t update, double squares) {
  unjudged_[update] = squares;
  Settle();
}

void Lineage::OnReceipt(const proto::Receipt& receipt) {
  std::uint64_t& last = receipt.has_delta() ? last_taken_ : last_refused_;
  last = std::max(last, receipt.last_update());
  Settle();
}

// A hub that takes an update has also passed those that it inherited from.
void Lineage::Settle() {
  if (unjudged_.contains(last_taken_)) usual_.push_back(unjudged_.at(last_taken_));
  if (usual_.size() > kUsualRounds) usual_.pop_front();
  unjudged_.erase(unjudged_.begin(), unjudged_.upper_bound(std::max(last_taken_, reset_after_)));
}

void Lineage::Describe(proto::Offer& offer) const {
  double inherited = last_refused_ > reset_after_ ? std::numeric_limits<double>::infinity() : 0;
  for (const auto& [update, squares] : unjudged_) {
    if (update > reset_after_ && update < offer.update()) inherited = std::max(inherited, squares);
  }
  offer.set_inherited_squares(inherited);
  offer.set_usual_squares(usual_.empty() ? 0 : std::ranges::max(usual_));
}

}  // namespace headwater
