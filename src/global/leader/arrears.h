// For how long each region has held leases in vain, while this hub led. It outlives a ballot, since
// leaders that keep changing would otherwise never take a lease back. A pure state machine.
#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "data/dealing.h"
#include "ledger/ledger.h"

namespace headwater {

class Arrears {
 public:
  struct OfRegion {
    Duration unheard{};
    Duration unsettled{};  // Without a hub that hands all of the lease out.
    Duration fruitless{};  // Without any applied samples.
  };
  struct InSet {
    data::Record record;
    bool has_delivered = false;
    bool lags = false;  // It asks, but its ledger is too old for it to get more.
  };

  // Forgives the regions that have worked since this hub last led.
  void BeginBallot(const Ledger& ledger);
  // Adds to the times of all that hold a lease, and clears those of the others.
  // `turn` is as in data::Record.
  void Pass(Duration time, Duration turn, const Ledger& ledger);
  void OnHeard(RegionId region, bool is_settled);
  // `minds_sites` says that the hub has run for long enough to find its own silent sites.
  void OnJudged(const proto::Judgement& judgement, const data::Positions& before, bool minds_sites);
  void OnReclaimed(RegionId region, std::uint64_t key) { Of(region, key).record.Fail(led_for_); }
  void Forgive(RegionId region) { accounts_.erase(region); }

  const OfRegion& Of(RegionId region) { return accounts_[region].whole; }
  InSet& Of(RegionId region, std::uint64_t key) { return accounts_[region].sets[key]; }

 private:
  struct Account {
    OfRegion whole;
    std::map<std::uint64_t, InSet> sets;  // By key.
    DeltaId judged;                       // Its last, as of these figures.
  };

  Duration led_for_{};
  std::map<RegionId, Account> accounts_;
};

}  // namespace headwater
