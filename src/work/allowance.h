// How large some work can be, by the steps that it holds. It needs no peer and no past.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "proto/global.pb.h"

namespace headwater {

// Lengths of vectors: of all that some work changes in the parameters, and of its largest block.
// An update's blocks are its runs, and a delta's its tiles.
struct Extent {
  double whole = 0;
  double block = 0;

  // False for figures that aren't numbers.
  [[nodiscard]] bool Fits(const Extent& allowed) const {
    return whole <= allowed.whole && block <= allowed.block;
  }
};

inline proto::Extent ToProto(const Extent& extent) {
  proto::Extent made;
  made.set_whole(static_cast<float>(extent.whole));
  made.set_block(static_cast<float>(extent.block));
  return made;
}

inline Extent FromProto(const proto::Extent& extent) { return {extent.whole(), extent.block()}; }

// As in proto::Allowance, for all ranks of a site. Without a statement there is no bound.
struct Allowance {
  // The codes of an update add noise to it.
  static constexpr double kRoom = 1.5;
  // The next update takes that noise back, so it gets this share of the last one's allowance.
  static constexpr double kCarried = 0.5;
  // A run of 16,384 values may move 16 times as far as the parameters do as a whole.
  static constexpr double kBlockReach = 16 * 128;

  double steps = INFINITY;
  double edits = 0;
  double rounding = 0;
  double step = INFINITY;

  // `weights` is the root mean square of the model's parameters, which has so many `values`.
  [[nodiscard]] Extent For(std::uint64_t values, double weights) const {
    const double root = std::sqrt(static_cast<double>(std::max<std::uint64_t>(1, values)));
    // Either may lie in one block.
    const double rest = edits + rounding * weights * root;
    return {kRoom * (steps * root + rest), kRoom * (steps * std::min(root, kBlockReach) + rest)};
  }
};

// What a round adds to a delta, at most. Whitening makes a row up to 4 times as large as it is at
// the sites that moved it, and the sites may each have moved other rows.
class RoundAllowance {
 public:
  void Add(const Extent& update, double share) {
    squares_ = {std::hypot(squares_.whole, update.whole), std::hypot(squares_.block, update.block)};
    shares_ += share;
  }

  void AddTo(Extent& delta) const {
    const double room = kWhitening * std::max(1.0, shares_);
    delta.whole += room * squares_.whole;
    delta.block += room * kRootOfRunsInATile * squares_.block;
  }

 private:
  static constexpr double kWhitening = 4;
  static constexpr double kRootOfRunsInATile = 2;

  Extent squares_;  // The roots of their sums.
  double shares_ = 0;
};

}  // namespace headwater
