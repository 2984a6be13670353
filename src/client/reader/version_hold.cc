#include "client/reader/version_hold.h"

#include <condition_variable>

#include "base/try.h"

namespace headwater {
namespace {

// A stripe that has restarted or moved knows of no hold, and soon deletes what it doesn't need.
constexpr Duration kRenewEvery = std::chrono::seconds(1);

// A failure shows when the version is read.
void Renew(const std::stop_token& stop, StripeChannel channel, const proto::Question& question) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop, kRenewEvery, [&] { return stop.stop_requested(); })) {
    channel.Follow();
    while (!channel.hub().Ask(question, proto::Answer::kHeld).ok() && !stop.stop_requested() &&
           channel.Seek()) {
    }
  }
}

}  // namespace

Result<std::unique_ptr<VersionHold>> VersionHold::Take(const std::shared_ptr<StripeFinder>& finder,
                                                       std::uint64_t version, Duration timeout) {
  proto::Question question;
  question.set_hold(version);
  auto hold = std::make_unique<VersionHold>();
  for (StripeId stripe = 0; stripe < finder->stripes(); ++stripe) {
    StripeChannel channel(finder, stripe, timeout);
    HW_TRY(channel.hub().Ask(question, proto::Answer::kHeld));
    hold->renewers_.emplace_back(Renew, std::move(channel), question);
  }
  return hold;
}

VersionHold::~VersionHold() {
  for (std::jthread& renewer : renewers_) renewer.request_stop();
}

}  // namespace headwater
