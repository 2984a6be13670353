// Deals a region's WAN budget among the stripes of its hub. A pure state machine.
//
// Shares follow the stripes' work, so that all finish a version together. A spare that replaces one
// machine may have far more to fetch than the others, and only the same stripe of each other hub
// can serve it. So both ends lend that stripe much of their link.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "proto/stripe.pb.h"

namespace headwater {

struct UsualShare {
  double share = 0;
  double spare = 0;  // The part of it that the stripe's own messages don't need, and it may lend.
};

// Each stripe's share while none borrows, when shards are combined by `owners`.
std::vector<UsualShare> UsualShares(const ClusterConfig& config, RegionId self,
                                    std::span<const RegionId> owners);

// Invariant: the shares that the stripes may be using add up to at most one. A stripe gets more
// only when others have confirmed that they have less, and their bytes on the way have arrived.
class BudgetDealer {
 public:
  explicit BudgetDealer(std::uint32_t stripes);

  void Take(std::uint32_t stripe, const proto::StripeReport& report, Instant now);
  // `peers` is the number of other hubs.
  void Advance(std::span<const UsualShare> usual, std::uint32_t peers, Instant now);

  // The newest order for that stripe.
  [[nodiscard]] const proto::BudgetShare& order(std::uint32_t stripe) const {
    return stripes_.at(stripe).order;
  }

  // What the hub's link carries of a version's steps: all stripes at the pace of the slowest. But
  // one that has lent its share for fetching only looks slow, and the link is then their sum.
  [[nodiscard]] double bytes_per_s(Instant now) const;

 private:
  struct Account {
    proto::BudgetShare order;
    double ceiling = 0;                   // The most that it may be using.
    Instant settles_at = Instant::max();  // When the ceiling may come down to the order.
    proto::StripeReport::Backlog backlog = proto::StripeReport::NO_BACKLOG;
    double bytes_per_s = 0;
    double usual = 0;             // Its usual share, when it got the order.
    double link_bytes_per_s = 0;  // The whole link's, at this stripe's pace.
  };

  [[nodiscard]] std::vector<double> Wanted(std::span<const UsualShare> usual,
                                           std::uint32_t peers) const;

  std::vector<Account> stripes_;
  Instant lent_until_;  // When the last loan for fetching will have been paid back.
};

}  // namespace headwater
