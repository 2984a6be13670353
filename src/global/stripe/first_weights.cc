#include "global/stripe/first_weights.h"

#include "base/convert.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kSeekEvery = std::chrono::milliseconds(50);
constexpr Duration kRetryAfter = std::chrono::seconds(10);

}  // namespace

LocalFirstWeights::LocalFirstWeights(const StripeContext& context, Archive& archive,
                                     RegionalStripe& region, GivenStart given)
    : context_(context), archive_(archive), region_(region), given_(std::move(given)) {}

Result<FirstWeights> LocalFirstWeights::Take() {
  if (given_.weights) return *given_.weights;
  const std::optional<FirstWeights> sites = region_.TakeFirstWeights();
  if (!sites) return Error{ErrorCode::kNotFound, "no site has given its weights"};
  return given_.fill ? given_.fill(*sites) : *sites;
}

void LocalFirstWeights::Seek() {
  if (!given_.weights && !may_take_a_sites()) return;
  const StepBook& book = context_.book;
  // If the disk lost them before any were chosen, they are asked for again.
  const Archive::Entry* stored = found_ ? archive_.Find(found_->id.name) : nullptr;
  const bool settled = found_ && (book.version() || (stored != nullptr && stored->missing == 0));
  if (settled || seeking_ || context_.now() < seek_at_ || archive_.failing()) return;
  seeking_ = true;
  seek_at_ = context_.now() + kSeekEvery;
  context_.jobs.Run(
      Queue::kModel,
      [this, stripe = book.stripe(), stripes = context_.config.stripes]() -> Result<Found> {
        const Result<FirstWeights> first = Take();
        HW_TRY(first);
        const Layout layout = first->layout->Stripe(stripe, stripes);
        return Found{
            {layout.DigestOfModel(*first->weights), PayloadKind::kStep, 0, layout.shards()},
            ToProto(first->layout->tensors()),
            first->layout->shards(),
            FirstPayload(layout, *first->weights)};
      },
      [this, &book](Result<Found> found) {
        seeking_ = false;
        if (!found.ok()) {
          if (found.error().code == ErrorCode::kNotFound) return;
          context_.log.error("can't read the first weights: {}", found.error().message);
          seek_at_ = context_.now() + kRetryAfter;
          return;
        }
        const Shards payload = std::move(found->payload);
        found_ = *std::move(found);
        if (!book.Has(0) || book.at(0).name == found_->id.name) {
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
