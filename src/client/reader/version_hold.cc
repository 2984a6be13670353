#include "client/reader/version_hold.h"

#include <condition_variable>

#include "base/try.h"

namespace headwater {
namespace {

// A stripe that has restarted knows of no hold, and soon deletes what it doesn't need.
constexpr Duration kRenewEvery = std::chrono::seconds(1);

// A failure shows when the version is read.
void Renew(const std::stop_token& stop, HubChannel& channel, const proto::Question& question) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop, kRenewEvery, [&] { return stop.stop_requested(); }))
    static_cast<void>(channel.Ask(question, proto::Answer::kHeld));
}

}  // namespace

Result<std::unique_ptr<VersionHold>> VersionHold::Take(const TlsContext& tls,
                                                       const std::vector<AddressBook>& stripes,
                                                       std::uint64_t version, Duration timeout) {
  proto::Question question;
  question.set_hold(version);
  auto hold = std::make_unique<VersionHold>();
  for (const AddressBook& address : stripes) {
    HubChannel& channel = hold->channels_.emplace_back(tls, address, timeout);
    HW_TRY(channel.Ask(question, proto::Answer::kHeld));
    hold->renewers_.emplace_back(Renew, std::ref(channel), question);
  }
  return hold;
}

VersionHold::~VersionHold() {
  for (std::jthread& renewer : renewers_) renewer.request_stop();
}

}  // namespace headwater
