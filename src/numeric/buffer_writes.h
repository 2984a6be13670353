// How buffers are averaged. A loop overwrites a buffer, or corrects it by a large part of its
// error, so several members' changes can't be added up as a parameter's are. Updates, models'
// differences, deltas and steps hold a buffer's *writes* instead: its new values, and 0 where it
// wasn't changed.
//
// Each result here lies between values that it was given, so no buffer leaves those of its sites.
// A discrete value is always one of them: its last writer's. Its `change` is a count of writes. All
// terms of a value are written together, and are averaged as one unless a run ends among them.
#pragma once

#include <span>
#include <vector>

#include "base/terms.h"

namespace headwater {

// Stands for a change whose start is unknown, as that of a write that is sent again. It is so large
// that later ones leave it as it is. A rebase doesn't move a value that has one among its `sizes`.
inline constexpr float kFirmChange = 0x1p100F;

// Turns `values` into writes of those whose change isn't zero.
void ToWrites(std::span<const float> changes, std::span<float> values);

// Overwrites the values that were written.
void ApplyWrites(std::span<const float> writes, std::span<float> values);

// Each value's mean over the members that wrote it.
struct WriteMeans {
  void Add(std::span<const float> writes, float weight) const;

  std::span<float> values;
  std::span<float> weights;  // Of its writers. Zero if it has none.
  std::vector<Term> terms;
};

// Where a term's change began and ended. A sum of its writes would keep the rounding of one that
// went far and came back.
struct Ends {
  float first = 0;
  float last = 0;
};

// These two take the terms of one value, of which `term` is the first.

// Adds a write to `change`. `ends` start again if something else has set that.
void AddChange(Term term, std::span<const float> before, std::span<const float> after,
               std::span<Ends> ends, std::span<float> change);

// Makes `own` what a member that came to it by `change` goes on from, when it learns that the
// others have `theirs`. It keeps its change as far as they haven't made the same one. `sizes` add
// up those of the floats that `change` was summed from, whose rounding alone moves nothing.
void Rebase(Term term, std::span<const float> theirs, std::span<const float> change,
            std::span<const float> sizes, std::span<float> own);

// These two take many values. change += more;  sizes += |more|.
void AddToChange(std::span<const float> more, std::span<float> change, std::span<float> sizes);
void RebaseAll(std::span<const Term> terms, std::span<const float> theirs,
               std::span<const float> change, std::span<const float> sizes, std::span<float> own);

}  // namespace headwater
