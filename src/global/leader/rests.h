// A region's rest is the noise of its last delta, negated. The next delta takes it back. If none
// follows, the closing version does: its cut lists rests in place of deltas, and their pieces
// travel as a delta's do. A rest holds no work, so it gets no verdict, and a cut may do without any
// of them.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "headwater/types.h"
#include "ledger/ledger.h"

namespace headwater {

inline constexpr std::uint64_t kRestMark = std::uint64_t{1} << 46U;

// A cut's name for the rest that `last` has left.
constexpr DeltaId RestAfter(const DeltaId& last) {
  return {last.region, last.incarnation, last.sequence + kRestMark};
}
constexpr bool IsRest(const DeltaId& id) { return id.sequence >= kRestMark; }
constexpr std::uint64_t SequenceBefore(const DeltaId& rest) { return rest.sequence - kRestMark; }

// Nobody needs the pieces of `id` once this delta has its verdict.
constexpr DeltaId NeededUntil(const DeltaId& id) {
  return IsRest(id) ? DeltaId{id.region, id.incarnation, SequenceBefore(id) + 1} : id;
}

// The least share of the deltas whose noise the region's rest may hold, so that the noise of
// discounted or refused work counts no more than that work did. Zero if the region has no rest.
float ShareOfRest(const Ledger& ledger, RegionId region);

}  // namespace headwater
