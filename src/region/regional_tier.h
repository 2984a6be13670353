// What the global tier asks of its hub's regional tier. SiteService provides it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/floats.h"
#include "base/layout.h"
#include "headwater/types.h"

namespace headwater {

// The work in a delta that has been closed. Receipts have named it by `sequence`.
struct ClosedDelta {
  std::uint64_t sequence = 0;  // From 1, with no gaps.
  std::uint64_t base = 0;      // The version that the region held when the delta began.
  std::uint64_t tokens = 0;
  double seconds = 0;  // The time that its rounds cover.
  double steps = 0;    // Optimizer steps of a typical site in that time.
};

// A site's weights, offered as version 0.
struct FirstWeights {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const Floats> weights;
};

// Calls come from one worker thread of the hub, in order. They may wait for a fold to finish.
class RegionalTier {
 public:
  virtual ~RegionalTier() = default;

  // While the run has no version 0 on this hub, the global tier polls for a site's weights. The
  // first call makes the region ask one of its sites for them.
  virtual std::optional<FirstWeights> TakeFirstWeights() = 0;

  // The ledger granted this process its incarnation. Called once. Receipts are held back till then.
  virtual void Grant(std::uint64_t incarnation) = 0;

  // The base of the delta that is accumulating. Empty if no update has been folded into it.
  [[nodiscard]] virtual std::optional<std::uint64_t> OpenBase() const = 0;

  // Closes the open delta, and calls `take` with A, the progress that no delta holds yet. What
  // `take` leaves in A goes into the next delta. R doesn't change. Requires Grant and an OpenBase.
  virtual ClosedDelta Close(const std::function<void(std::span<float> progress)>& take) = 0;

  // Moves the region onto an acknowledged version: `predict` must write R, given A. Does nothing
  // if the region already holds a newer version, as it may when it resumed from its sites. The
  // first call that takes effect shows that the hub has recovered, and may admit new sites.
  virtual void Adopt(const std::shared_ptr<const Layout>& layout, const Version& version,
                     const Progress& progress,
                     const std::function<void(std::span<const float> progress,
                                              std::span<float> regional)>& predict) = 0;

  // Lets `predict` rewrite parts of R between versions. Does nothing until an Adopt has taken
  // effect.
  virtual void Revise(const std::function<void(std::span<const float> progress,
                                               std::span<float> regional)>& predict) = 0;

  // The ledger judged one of this incarnation's deltas. Comes in order of sequence.
  virtual void Judged(std::uint64_t sequence, Verdict verdict) = 0;
};

}  // namespace headwater
