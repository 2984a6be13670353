// What the loop has done to a rank's buffers, and the regional model doesn't hold yet.
//
// Updates have the buffers' new values, as in numeric/buffer_writes.h, so their codes can't tell
// that. Each call takes all the buffers' terms.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "base/floats.h"

namespace headwater {

class BufferChanges {
 public:
  // For each term, how many its value has if that is discrete, or zero.
  explicit BufferChanges(std::vector<std::uint8_t> discrete) : discrete_(std::move(discrete)) {}

  // Forgets all changes up to `values`.
  void Reset(std::span<const float> values);
  // Turns `values` into the next update's writes.
  void Seal(std::span<float> values);
  // Moves `values` onto `model`, which has settled the oldest `settled` updates.
  void Merge(std::span<const float> model, std::size_t settled, std::span<float> values);

 private:
  void Notice(std::span<const float> values);

  std::vector<std::uint8_t> discrete_;
  Floats model_;  // As of the last Merge or Reset.
  Floats last_;   // The values, as the last call left them.
  Floats unsent_;
  std::deque<Floats> unsettled_;
};

}  // namespace headwater
