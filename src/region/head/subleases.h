// Shares a region's leases out among its sites. A pure state machine.
//
// It remembers nothing that a restart needs: each rank says all that it holds, and the rest of the
// lease is the pool. If it is wrong about that, two sites train a sample, and the ledger records a
// repeat.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/awake_clock.h"
#include "data/dealing.h"
#include "data/trained.h"
#include "region/head/holders.h"
#include "region/regional_tier.h"
#include "region/update.h"

namespace headwater::regional {

class Subleases {
 public:
  using Send = std::function<void(ConnectionId, proto::DataAllotment)>;

  Subleases(RegionId self, Duration silence, const Roster& roster, const RunView& run,
            Holders::IsUnsettled is_unsettled, Send send);

  void OnClaim(const RankEntry& rank, const proto::DataClaim& claim, double step_s) {
    holders_.OnClaim(rank, claim, step_s, now());
  }
  void OnSettled(const UpdateOutcome& outcome);
  void OnJudged(std::uint64_t sequence);
  // `granted` is whether the hub has its incarnation. Sites are called once in each `round`.
  void Advance(bool granted, Duration round, Instant time);

  [[nodiscard]] const std::shared_ptr<const proto::DataDemand>& demand() const { return demand_; }
  [[nodiscard]] bool Waits(const SiteEntry& site) const { return holders_.Waits(site, now()); }

 private:
  // A holding during one review.
  struct Party {
    Holder* holder = nullptr;
    Holding* holding = nullptr;
    data::Ranges unused;
    data::Ranges revoked;
    data::Ranges added;
  };
  // The region's part in one set.
  struct Store {
    data::Ranges
        inherited;  // An earlier process may have given these to sites that are yet to come.
    data::Ranges returning;
  };
  // They may be large, and change only with the ledger.
  struct Terms {
    bool has_namesake = false;
    std::uint64_t index = 0;
    bool retries = false;
    std::string bytes;
    std::uint64_t over = 0;  // As in proto::DataAllotment.
  };

  [[nodiscard]] Duration now() const { return clock_ ? clock_->now() : Duration(); }
  void ReviewSet(std::uint32_t number, std::vector<Party>& parties, proto::DataDemand& demand);
  // Takes from `pool` all that is spoken for, and leaves only the parties that are here. Returns
  // the silent holdings that have places of tier 0.
  std::vector<Holding*> Account(const data::SetPositions& set, std::vector<Party>& parties,
                                data::Ranges& pool);
  // `failed` are places that sites have given up on, and no other site holds.
  static void PassOn(data::Ranges failed, std::vector<Party>& parties,
                     proto::DataDemand::Set& asked);
  const Terms& TermsOf(std::uint32_t number, bool retries);
  [[nodiscard]] static data::Taker TakerOf(const Party& party, const data::SetPositions& set);
  // `terms` are serialized.
  void Tell(std::uint64_t key, const std::string& terms, std::vector<Party>& parties,
            bool ending = false, std::uint64_t over = 0);

  RegionId self_;
  Duration silence_;
  const RunView& run_;
  Send send_;

  std::optional<AwakeClock> clock_;
  Duration review_at_{};
  Duration in_touch_at_{};
  bool granted_ = false;
  Holders holders_;
  std::map<std::uint64_t, data::Places> folded_;  // By the sequence of each unjudged delta.
  std::map<std::uint32_t, Store> stores_;         // By set.
  std::map<std::uint32_t, Terms> terms_;          // By set.
  std::shared_ptr<const proto::DataDemand> demand_;
};

}  // namespace headwater::regional
