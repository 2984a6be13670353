// Decides what a hub that is behind should fetch: steps, or a checkpoint and the steps after it,
// whichever is fewer bytes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "global/stripe/chain.h"
#include "global/stripe/fetcher.h"

namespace headwater {

class CatchUp {
 public:
  CatchUp(const StripeContext& context, Archive& archive, const Chain& chain);

  void OnInventory(RegionId from, const proto::Inventory& inventory);
  // What to fetch now, most urgent first. `next_step` is the first step that the hub hasn't
  // applied.
  std::vector<WantedPayload> Wanted(std::uint64_t next_step);
  // Whether the owners are still sending this step or an earlier one, so that asking would be
  // waste.
  [[nodiscard]] bool StillArriving(std::uint64_t version) const;

 private:
  struct Stock {
    proto::Inventory inventory;
    Instant at;
  };

  void Reconsider(std::uint64_t first_missing);
  void AbandonBefore(std::uint64_t version);
  [[nodiscard]] double MissingBytes(const WantedPayload& wanted) const;
  [[nodiscard]] double MissingStepBytes(std::uint64_t first) const;

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;
  std::map<RegionId, Stock> stocks_;
  std::optional<WantedPayload> checkpoint_;
  std::uint64_t first_missing_ = 0;  // When it was chosen.
  std::optional<Instant> behind_since_;
  Instant lease_at_;
  Instant reconsider_at_;
};

}  // namespace headwater
