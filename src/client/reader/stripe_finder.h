// Where a hub's stripes are. A spare may take one over at any time.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "client/reader/hub_channel.h"

namespace headwater {

// For any thread. It may outlive the channel that it was made from.
class StripeFinder {
 public:
  // From an answer that `head` has just given.
  static Result<std::shared_ptr<StripeFinder>> Of(const TlsContext& tls, HubChannel& head,
                                                  const proto::Answer::Model& model,
                                                  Duration timeout);
  StripeFinder(TlsContext tls, const HubChannel& head, std::vector<AddressBook> ways,
               Duration timeout);

  // Asks the head, unless that was done a moment ago. If no head answers, nothing changes.
  void Refresh();
  [[nodiscard]] AddressBook WayTo(StripeId stripe) const;

  [[nodiscard]] std::uint32_t stripes() const { return stripes_; }
  [[nodiscard]] const TlsContext& tls() const { return tls_; }
  [[nodiscard]] std::uint64_t origin() const { return origin_; }
  [[nodiscard]] const Manner& manner() const { return manner_; }

 private:
  const TlsContext tls_;
  const std::uint64_t origin_;
  const Manner manner_;
  const std::uint32_t stripes_;
  const Duration timeout_;

  std::mutex asking_;
  AddressBook machines_;
  Instant ask_at_{};

  mutable std::mutex mutex_;
  std::vector<AddressBook> ways_;
};

// A connection to one stripe, for one thread.
class StripeChannel {
 public:
  StripeChannel(std::shared_ptr<StripeFinder> finder, StripeId stripe, Duration timeout);

  // Goes to where the stripe was last found. Returns whether that is another address.
  bool Follow();
  // The same, after a Refresh.
  bool Seek();
  [[nodiscard]] HubChannel& hub() { return *hub_; }

 private:
  std::shared_ptr<StripeFinder> finder_;
  StripeId stripe_;
  Duration timeout_;
  std::string address_;
  std::unique_ptr<HubChannel> hub_;
};

}  // namespace headwater
