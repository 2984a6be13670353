#include "stripe/first_weights.h"

#include "base/convert.h"

namespace headwater {
namespace {

constexpr Duration kSeekEvery = std::chrono::milliseconds(50);

}  // namespace

LocalFirstWeights::LocalFirstWeights(const StripeContext& context, Archive& archive,
                                     RegionalStripe& region, std::optional<FirstWeights> given)
    : context_(context), archive_(archive), region_(region), given_(std::move(given)) {}

void LocalFirstWeights::Seek() {
  if (!given_ && !may_take_a_sites()) return;
  const StepBook& book = context_.book;
  // If the disk lost them before any were chosen, they are asked for again.
  const Archive::Entry* stored = found_ ? archive_.Find(found_->id.name) : nullptr;
  const bool settled = found_ && (book.version() || (stored != nullptr && stored->missing == 0));
  if (settled || seeking_ || context_.now() < seek_at_ || archive_.failing()) return;
  seeking_ = true;
  seek_at_ = context_.now() + kSeekEvery;
  context_.jobs.Run(
      Queue::kModel,
      [this, stripe = book.stripe(), stripes = context_.config.stripes]() -> std::optional<Found> {
        const std::optional<FirstWeights> first = given_ ? given_ : region_.TakeFirstWeights();
        if (!first) return std::nullopt;
        const Layout layout = first->layout->Stripe(stripe, stripes);
        return Found{
            {layout.DigestOfModel(*first->weights), PayloadKind::kStep, 0, layout.shards()},
            ToProto(first->layout->tensors()),
            first->layout->shards(),
            FirstPayload(layout, *first->weights)};
      },
      [this, &book](std::optional<Found> found) {
        seeking_ = false;
        if (!found) return;
        const Shards payload = std::move(found->payload);
        found_ = std::move(found);
        if (!book.version() || book.at(0).name == found_->id.name) {
          archive_.AddAll(found_->id, payload);
        }
      });
}

std::optional<proto::FirstOffer> LocalFirstWeights::offer() const {
  if (!found_) return std::nullopt;
  const std::optional<proto::PayloadRef> stored = archive_.Sealed(found_->id.name);
  if (!stored) return std::nullopt;
  proto::FirstOffer offer;
  *offer.mutable_payload() = *stored;
  offer.set_shards(found_->whole_shards);
  *offer.mutable_model() = found_->model;
  return offer;
}

}  // namespace headwater
