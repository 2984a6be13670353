#include "client/reader/stripe_finder.h"

#include "base/try.h"

namespace headwater {
namespace {

// Several stripes often fail at once, and one answer serves them all.
constexpr Duration kAnswerLasts = std::chrono::milliseconds(250);

Result<std::vector<AddressBook>> WaysIn(const proto::Answer::Model& model, HubChannel& head) {
  if (model.stripe_addresses_size() > 1) head.Learn(model.stripe_addresses());
  std::vector<AddressBook> ways;
  for (const std::string& address : model.stripe_addresses()) {
    auto way = ways.empty() ? AddressBook::Parse(head.address()) : head.FindWayTo(address);
    if (!way.ok()) return head.Broken("a stripe without an address");
    ways.push_back(*std::move(way));
  }
  return ways;
}

}  // namespace

Result<std::shared_ptr<StripeFinder>> StripeFinder::Of(const TlsContext& tls, HubChannel& head,
                                                       const proto::Answer::Model& model,
                                                       Duration timeout) {
  auto ways = WaysIn(model, head);
  HW_TRY(ways);
  return std::make_shared<StripeFinder>(tls, head, *std::move(ways), timeout);
}

StripeFinder::StripeFinder(TlsContext tls, const HubChannel& head, std::vector<AddressBook> ways,
                           Duration timeout)
    : tls_(std::move(tls)),
      origin_(head.origin()),
      manner_(head.manner()),
      stripes_(static_cast<std::uint32_t>(ways.size())),
      timeout_(timeout),
      machines_(head.addresses()),
      ways_(std::move(ways)) {}

void StripeFinder::Refresh() {
  const std::scoped_lock asking(asking_);
  if (machines_.size() == 1 || Clock::now() < ask_at_) return;
  HubChannel head(tls_, machines_, timeout_, origin_);
  proto::Question question;
  question.mutable_model();
  const auto answer = head.Ask(question, proto::Answer::kModel);
  auto ways = answer.ok() ? WaysIn(answer->model(), head) : answer.error();
  ask_at_ = Clock::now() + kAnswerLasts;
  // A hub that was restriped has other parts.
  if (!ways.ok() || ways->size() != stripes_) return;
  machines_ = head.addresses();
  const std::scoped_lock lock(mutex_);
  ways_ = *std::move(ways);
}

AddressBook StripeFinder::WayTo(StripeId stripe) const {
  const std::scoped_lock lock(mutex_);
  return ways_[stripe];
}

StripeChannel::StripeChannel(std::shared_ptr<StripeFinder> finder, StripeId stripe,
                             Duration timeout)
    : finder_(std::move(finder)), stripe_(stripe), timeout_(timeout) {
  Follow();
}

bool StripeChannel::Follow() {
  AddressBook way = finder_->WayTo(stripe_);
  if (way.address(0) == address_) return false;
  address_ = way.address(0);
  hub_ = std::make_unique<HubChannel>(finder_->tls(), std::move(way), timeout_, finder_->origin());
  hub_->set_manner(finder_->manner());
  // A machine that has lost its power is only silent. By the timeout, the spare may have let go of
  // the version.
  hub_->GiveUpIf([finder = finder_, stripe = stripe_, address = address_] {
    finder->Refresh();
    return finder->WayTo(stripe).address(0) != address;
  });
  return true;
}

bool StripeChannel::Seek() {
  finder_->Refresh();
  return Follow();
}

}  // namespace headwater
