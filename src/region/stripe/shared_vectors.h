// One stripe of the two vectors that both tiers work on: R, the regional model, and A, the progress
// that no delta holds yet.
//
// Each tile has its own lock and its own place in the order of work, so a fold, a seal and a
// preview run side by side, and none waits for another to finish with the stripe.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/floats.h"
#include "numeric/feedback.h"
#include "region/regional_tier.h"

namespace headwater::regional {

// The bits a value of what a seal keeps for the hub itself. No version holds those roundings.
inline constexpr double kAsideBits = 8;

// One thread at a time may call Seal, Settle and Edit, and another, or its helpers, the rest.
class SharedVectors {
 public:
  using Locks = std::vector<std::shared_lock<std::shared_mutex>>;

  // `part` is a stripe's layout. Both vectors start as zeros.
  explicit SharedVectors(Layout part);

  // As in RegionalStripe.
  SealedDelta Seal(const SealOrder& order);
  std::vector<Blob> TakeRest(const SealOrder& order);
  void Settle(std::uint64_t sequence, double kept);
  void Edit(std::span<const Tile> tiles, const RegionalStripe::Change& change);

  // What is added from now on comes after this delta, whether or not Seal has been called for it.
  void Follow(const SealOrder& order);
  // Keeps Seal and Edit away from these values. Several may hold a tile, for different values. It
  // first seals any tile that is still due.
  [[nodiscard]] Locks Lock(const Range& values);
  // Only for values that are locked.
  [[nodiscard]] std::span<float> regional() { return regional_; }
  [[nodiscard]] std::span<float> progress() { return progress_; }

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const std::vector<Tile>& tiles() const { return tiles_; }

 private:
  struct State {
    std::shared_mutex mutex;
    std::atomic<std::uint64_t> sealed_sequence = 0;
    Bytes piece;   // These two last from when the tile is sealed until Seal hands them over.
    Bytes change;  // As in SealedDelta. Empty if it is the piece.
    // The noise of the last piece, negated, which the next one cancels. It holds no work.
    Bytes rest;
    Feedback feedback;
    std::uint64_t worked_sequence = 0;  // Of the last delta with work in this tile.
    double squares = 0;

    // Other regions undo old noise themselves, so that is dropped.
    void MoveRestTo(std::span<float> values, std::uint64_t last_sequence);
  };

  [[nodiscard]] std::size_t TileAt(std::uint64_t value) const;
  [[nodiscard]] SealOrder order();
  void SealIfDue(std::size_t index, const SealOrder& order);
  static void SealParameters(const SealOrder& order, std::span<float> work, Seams seams,
                             State& state);

  const Layout layout_;
  const std::vector<Tile> tiles_;
  std::vector<State> states_;
  Floats regional_;
  Floats progress_;

  std::mutex order_mutex_;
  SealOrder order_;  // The newest.
};

}  // namespace headwater::regional
