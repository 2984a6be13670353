// Gives what a region's codec holds back the share of the delta that it was left of.
//
// A delta's rest stays in A, and leaves with the next delta, at a share that the leader deals only
// afterwards. So the stripe remembers the rest until both shares are known. What the model then
// lacks, or has too much of, is the arrears. They are put into A too, and remembered in turn.
#pragma once

#include <functional>
#include <vector>

#include "global/stripe/residual_keeper.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"

namespace headwater {

// Only for jobs on Queue::kModel.
class Arrears {
 public:
  Arrears(RegionalStripe& region, ResidualKeeper& keeper) : region_(region), keeper_(keeper) {}

  // RegionalStripe::Seal, for a stripe with this layout.
  SealedDelta Seal(const Layout& layout, const proto::Task::Seal& seal);
  // A has been cleared.
  void Forget();

 private:
  // Values of one shard that were put into A, or left there.
  struct Debt {
    ResidualLabel label;
    TiledRun values;
  };
  // What the model is owed of several, in its own units.
  struct Sum {
    Shards shards;  // Null for those that are owed nothing.
    double squares = 0;
  };

  void PayInFull(const Layout& layout, const proto::Task::Seal& seal);
  void PayInPart(const Layout& layout, const proto::Task::Seal& seal, double most_squares);
  // Of the debts that deltas up to `through` carry.
  [[nodiscard]] Sum Unpaid(const Layout& layout, const PastShares& shares,
                           std::uint64_t through) const;
  // Puts `factor` times that sum into A, where it follows the delta `after`, in place of its debts.
  void Pay(const Layout& layout, const Sum& sum, std::uint64_t through, const DeltaId& after,
           double factor);
  void Remember(const Layout& layout, const ResidualLabel& label, Blob values);
  void ChangeProgress(const Layout& layout,
                      const std::function<void(const Tile&, std::span<float>)>& change);

  RegionalStripe& region_;
  ResidualKeeper& keeper_;
  std::vector<std::vector<Debt>> debts_;  // For each shard.
};

}  // namespace headwater
