#include "sim/marking_region.h"

namespace headwater::sim {

MarkingRegion::MarkingRegion(World& world, ModelChecker& checker, RegionId region,
                             std::optional<Sites> sites,
                             std::function<std::span<const float>()> weights)
    : world_(world),
      checker_(checker),
      region_(region),
      sites_(std::move(sites)),
      weights_(std::move(weights)) {}

void MarkingRegion::Train() {
  if (!sites_ || !layout_ || world_.now() < round_at_) return;
  round_at_ = world_.now() + sites_->round;
  if (!open_) open_ = {.sequence = closed_ + 1, .base = version_};
  open_->tokens += 1000 + world_.random().Below(1000);
  open_->seconds += ToSeconds(sites_->round);
  open_->steps += 4;
  for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
    const Range range = layout_->shard(shard);
    progress_[range.first + world_.random().Below(range.count)] += 1;
  }
}

std::optional<FirstWeights> MarkingRegion::TakeFirstWeights() {
  if (!sites_) return std::nullopt;
  checker_.OnOffered(sites_->first);
  return sites_->first;
}

void MarkingRegion::Grant(std::uint64_t incarnation) {
  World::Require(incarnation_ == 0 && incarnation > 0, "a process was granted twice");
  incarnation_ = incarnation;
}

std::optional<std::uint64_t> MarkingRegion::OpenBase() const {
  return open_ ? std::optional(open_->base) : std::nullopt;
}

ClosedDelta MarkingRegion::Close(const std::function<void(std::span<float>)>& take) {
  World::Require(incarnation_ != 0 && open_, "a delta was closed with no grant, or no work");
  const ClosedDelta work = std::exchange(open_, std::nullopt).value();
  checker_.OnClosed({region_, incarnation_, ++closed_}, work, progress_);
  take(progress_);
  return work;
}

void MarkingRegion::Adopt(
    const std::shared_ptr<const Layout>& layout, const Version& version,
    const Progress& /*progress*/,
    const std::function<void(std::span<const float>, std::span<float>)>& predict) {
  checker_.OnAdopted(region_, version, weights_());
  layout_ = layout;
  version_ = version.number;
  progress_.resize(layout->values());
  Revise(predict);
}

void MarkingRegion::Revise(
    const std::function<void(std::span<const float>, std::span<float>)>& predict) {
  Floats regional(progress_.size());
  predict(progress_, regional);
}

void MarkingRegion::Judged(std::uint64_t sequence, Verdict verdict) {
  World::Require(sequence == ++judged_, "a region's verdicts came out of order");
  checker_.OnJudged({region_, incarnation_, sequence}, verdict);
}

}  // namespace headwater::sim
