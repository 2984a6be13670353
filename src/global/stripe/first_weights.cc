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

Result<FirstStripe> LocalFirstWeights::Find(StripeId stripe, std::uint32_t stripes) {
  if (given_.read_backup) return given_.read_backup();
  const Result<FirstWeights> first = Take();
  HW_TRY(first);
  const Layout layout = first->layout->Stripe(stripe, stripes);
  FirstStripe found{.name = layout.DigestOfModel(*first->weights),
                    .payload = FirstPayload(layout, *first->weights)};
  found.offer.set_shards(first->layout->shards());
  *found.offer.mutable_model() = ToProto(first->layout->tensors());
  return found;
}

void LocalFirstWeights::Seek() {
  if (!given_.weights && !given_.read_backup && !may_take_a_sites()) return;
  const StepBook& book = context_.book;
  // If the disk lost them before any were chosen, they are asked for again.
  const Archive::Entry* stored = found_ ? archive_.Find(found_->name) : nullptr;
  const bool settled = found_ && (book.version() || (stored != nullptr && stored->missing == 0));
  if (settled || seeking_ || context_.now() < seek_at_ || archive_.failing()) return;
  seeking_ = true;
  seek_at_ = context_.now() + kSeekEvery;
  context_.jobs.Run(
      Queue::kModel,
      [this, stripe = book.stripe(), stripes = context_.config.stripes] {
        return Find(stripe, stripes);
      },
      [this, &book](Result<FirstStripe> found) {
        seeking_ = false;
        if (!found.ok()) {
          if (found.error().code == ErrorCode::kNotFound) return;
          context_.log.error("can't read the first weights: {}", found.error().message);
          seek_at_ = context_.now() + kRetryAfter;
          return;
        }
        const Shards payload = std::move(found->payload);
        found_ = *std::move(found);
        if (!book.Has(0) || book.at(0).name == found_->name) {
          archive_.AddAll(
              {found_->name, PayloadKind::kStep, 0, static_cast<std::uint32_t>(payload.size())},
              payload);
        }
      });
}

std::optional<proto::FirstOffer> LocalFirstWeights::offer() const {
  if (!found_) return std::nullopt;
  const std::optional<proto::PayloadRef> stored = archive_.Sealed(found_->name);
  if (!stored) return std::nullopt;
  proto::FirstOffer offer = found_->offer;
  *offer.mutable_payload() = *stored;
  return offer;
}

}  // namespace headwater
