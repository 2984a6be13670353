#include "client/site/rounding.h"

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "numeric/dead_zone.h"
#include "numeric/tiles.h"

namespace headwater {

void KeepOnlyRounding(const CodedVector& update, CodedVector& unsent, bool with_buffers) {
  // Of a block's largest value. It is about two of the codec's steps.
  const auto most_share = static_cast<float>(std::exp2(2 - update.codec().bits));
  const auto trim = [&](std::size_t index) {
    if (with_buffers && update.holds_buffers(index)) return;
    const TileScratch sent(update.range(index).count);
    const TileScratch left(update.range(index).count);
    if (!update.holds_buffers(index)) {
      AddDecoded(update.run(index), 1, *sent);
      AddDecoded(unsent.run(index), 1, *left);
    }
    for (Range block{0, kBlockValues}; block.first < (*left).size(); block.first = block.end()) {
      const bool fits = entropy::LargestMagnitude(block.Of(*left)) <=
                        most_share * entropy::LargestMagnitude(block.Of(*sent));
      if (!fits) std::ranges::fill(block.Of(*left), 0.0F);
    }
    unsent.Set(index, *left);
  };
  ParallelFor(ThreadsForPass(update.bytes()), update.runs(), trim);
}

}  // namespace headwater
