#include "sim/marking_region.h"

namespace headwater::sim {

MarkingRegion::MarkingRegion(Context context, std::optional<Sites> sites)
    : SimRegion(std::move(context)), sites_(std::move(sites)) {
  for (StripeId stripe = 0; stripe < world().stripes(); ++stripe) {
    stripes_.emplace_back(*this, stripe);
  }
}

void MarkingRegion::Count(std::uint32_t rounds) {
  if (!open_) open_ = {.sequence = closed() + 1, .base = version_};
  open_->tokens += 1000 + world().random().Below(1000);
  open_->seconds += rounds * ToSeconds(sites_->round);
  open_->counted_steps = open_->steps += 4.0 * rounds;
  open_->stride.step_s = ToSeconds(sites_->round) / 4;
}

void MarkingRegion::Resume(std::uint64_t version, std::uint32_t rounds) {
  resumed_at_ = world().now() + std::chrono::milliseconds(500);
  version_ = version;
  layout_ = sites_.value().first.layout;
  marks_.resize(layout_->values());
  for (Vectors& vectors : stripes_) vectors.Reset(layout_);
  Count(rounds);
}

void MarkingRegion::Train() {
  if (!sites_ || !layout_ || hold_ || resting_ || world().now() < round_at_) return;
  round_at_ = world().now() + sites_->round;
  Count(1);
  for (Vectors& vectors : stripes_) {
    const std::uint64_t first = layout_->StripeValues(vectors.stripe, world().stripes()).first;
    const Range shards = layout_->StripeShards(vectors.stripe, world().stripes());
    std::vector<std::pair<std::uint64_t, float>> places;
    for (std::uint64_t shard = shards.first; shard < shards.end(); ++shard) {
      const Range range = layout_->shard(static_cast<std::uint32_t>(shard));
      for (std::uint32_t mark = 0; mark < sites_->marks; ++mark) {
        const std::uint64_t at = range.first + world().random().Below(range.count);
        places.emplace_back(at, NoteMark(*layout_, at, 1, marks_));
      }
    }
    ++folds_under_way_;
    const Place place{world(), host(), vectors.stripe, ended_};
    place.After(place.WorkTime(),
                [this, &vectors, first, places, after = sealing_](WanProcess& process) {
                  regional::SharedVectors& shared = vectors.shared.value();
                  shared.Follow(after);
                  for (const auto& [at, mark] : places) Mark(shared, at - first, mark);
                  if (--folds_under_way_ == 0 && hold_) process.OnTick();
                });
  }
}

void MarkingRegion::WantFirstWeights() {
  if (sites_ && !std::exchange(gave_first_weights_, true)) checker().OnOffered(sites_->first);
}

RegionView MarkingRegion::view() const {
  return {.open_base = open_ ? std::optional(open_->base) : std::nullopt,
          .open_steps = open_ ? open_->steps : 0,
          .open_step_s = open_ ? open_->stride.step_s : 1,
          .held = hold_ && folds_under_way_ == 0 && world().now() >= resumed_at_,
          .at_rest = resting_ && folds_under_way_ == 0};
}

ClosedDelta MarkingRegion::Close(std::optional<Codec> codec) {
  World::Require(open_.has_value(), "a delta has no work");
  ClosedDelta work = std::exchange(open_, std::nullopt).value();
  NoteClosed(work, marks_);
  if (codec) sealing_ = {work.sequence, *codec};
  std::ranges::fill(marks_, 0.0F);
  return work;
}

RegionalTier::Move MarkingRegion::MoveOnto(const Layout& /*layout*/, const Version& /*version*/,
                                           std::uint64_t void_before) {
  void_ = void_ || version_ < void_before;
  return layout_ && !void_ ? Move::kOn : Move::kAnew;
}

void MarkingRegion::Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                            const Progress& /*progress*/) {
  NoteAdopted(version);
  layout_ = layout;
  void_ = false;
  sealing_ = {};
  version_ = version.number;
  marks_.resize(layout->values());
}

std::optional<FirstWeights> MarkingRegion::Vectors::TakeFirstWeights() {
  if (!region.gave_first_weights_) return std::nullopt;
  return StripeOf(region.sites_.value().first, stripe, region.world().stripes());
}

void MarkingRegion::Vectors::Reset(const std::shared_ptr<const Layout>& layout) {
  shared.emplace(layout->Stripe(stripe, region.world().stripes()));
}

}  // namespace headwater::sim
