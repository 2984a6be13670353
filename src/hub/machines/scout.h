// Finds out, at a spare, whether it could serve a stripe whose holder reaches no other region, and
// whether a head that it can't hear is at work.
#pragma once

#include <functional>
#include <memory>

#include "base/layout.h"
#include "hub/live_config.h"
#include "mesh/greeter.h"

namespace headwater {

// Use it only on the thread of `io`, which must not run after the scout is gone.
class Scout {
 public:
  // `reached` says that enough other replicas answered for that stripe to carry the run by
  // themselves, or that all did.
  using OnOutcome = std::function<void(StripeId stripe, bool reached)>;

  Scout(asio::io_context& io, std::shared_ptr<LiveConfig> live, RegionId region, MachineId self,
        TlsContext tls, OnOutcome on_outcome, std::function<void()> on_head_works);

  // Does nothing while a search is under way, or has only just ended.
  void Search(StripeId stripe);

 private:
  asio::awaitable<void> SearchRegion(std::shared_ptr<Greeter> greeter, RegionId peer,
                                     StripeId stripe);

  asio::io_context& io_;
  std::shared_ptr<LiveConfig> live_;
  std::shared_ptr<const ClusterConfig> config_;  // Of the last search.
  RegionId region_;
  MachineId self_;
  TlsContext tls_;
  OnOutcome on_outcome_;
  std::function<void()> on_head_works_;
  bool fell_short_ = false;  // The last search did, so the voters may have changed unnoticed.
  std::size_t needed_ = 0;
  std::size_t searching_ = 0;
  std::size_t reached_ = 0;
  Instant search_at_;
};

}  // namespace headwater
