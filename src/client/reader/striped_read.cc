#include "client/reader/striped_read.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kAskAgain = std::chrono::milliseconds(100);

}  // namespace

StripedRead::StripedRead(const std::shared_ptr<StripeFinder>& finder, Duration timeout,
                         Duration patience)
    : patience_(patience) {
  for (StripeId stripe = 0; stripe < finder->stripes(); ++stripe)
    channels_.emplace_back(finder, stripe, timeout);
}

Status StripedRead::Pull(std::uint64_t version, ModelBuilder& builder) {
  std::vector<std::future<Status>> outcomes;
  for (StripeId stripe = 0; stripe < channels_.size(); ++stripe) {
    outcomes.push_back(std::async(std::launch::async, &StripedRead::PullPart, this, stripe, version,
                                  std::ref(builder)));
  }
  for (StripeId stripe = 0; stripe < channels_.size(); ++stripe) {
    Status status = outcomes[stripe].get();
    if (status.ok()) continue;
    if (channels_.size() == 1) return status;
    return Error{status.error().code, fmt::format("stripe {}: {}", stripe, status.error().message)};
  }
  return {};
}

Status StripedRead::PullPart(StripeId stripe, std::uint64_t version, ModelBuilder& builder) {
  ModelBuilder::Part part(builder, stripe, stripes());
  proto::Question::Pull pull;
  pull.set_stripe(stripe);
  pull.set_version(version);
  return PullStripe(pull, part);
}

// A transfer that is cut goes on from where it was, for as long as each try gets further.
Status StripedRead::PullStripe(const proto::Question::Pull& pull, ValueTaker& part) {
  StripeChannel& channel = channels_[pull.stripe()];
  const std::uint64_t values = part.values_left();
  for (Instant moved_at = Clock::now();;) {
    const std::uint64_t left = part.values_left();
    proto::Question question;
    *question.mutable_pull() = pull;
    question.mutable_pull()->set_skip(values - left);
    Status status = channel.hub().Pull(question, part);
    if (status.ok() || status.error().code != ErrorCode::kUnavailable) return status;
    if (part.values_left() < left || channel.Seek()) {
      moved_at = Clock::now();
      continue;
    }
    if (Clock::now() - moved_at >= patience_) return status;
    std::this_thread::sleep_for(kAskAgain);
  }
}

}  // namespace headwater
