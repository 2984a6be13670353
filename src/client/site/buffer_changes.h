// What the loop has done to a rank's buffers, and the regional model doesn't hold yet.
//
// Updates have the buffers' new values, as in numeric/buffer_writes.h, so their codes can't tell
// that. Each call takes all the buffers' terms.
//
// A write that is lost is sent again, or a table would keep later writes without the earlier ones
// that they rest on. A discrete value stays the loop's own until a version has its write. Others
// need the means meanwhile, so they do only while that write is in doubt or is being sent again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "base/floats.h"
#include "base/terms.h"
#include "client/site/open_fates.h"
#include "numeric/buffer_writes.h"

namespace headwater {

class BufferChanges {
 public:
  explicit BufferChanges(std::vector<Term> terms) : terms_(std::move(terms)) {}

  // Forgets all changes up to `values`.
  void Reset(std::span<const float> values);
  // Turns `values` into the next update's writes.
  void Seal(std::span<float> values);
  void Follow(OpenFates fates);
  // Moves `values` onto `model`, which has settled the oldest `settled` updates.
  void Merge(std::span<const float> model, std::size_t settled, std::span<float> values);

 private:
  void Notice(std::span<const float> values);

  std::vector<Term> terms_;
  Floats last_;  // The values, as the last call left them.
  Floats unsent_;
  std::vector<Ends> unsent_ends_;
  std::deque<Floats> unsettled_;
  std::uint64_t updates_ = 0;
  bool in_doubt_ = false;
  // For each term, the update with its last write, while that has no fate. Else zero.
  std::vector<std::uint64_t> unconfirmed_;
};

}  // namespace headwater
