// How buffers are averaged. A loop overwrites a buffer, or corrects it by a large part of its
// error, so several members' changes can't be added up as a parameter's are. Updates, deltas and
// steps hold a buffer's *writes* instead: its new values, and 0 where it wasn't changed.
//
// Each result here lies between values that it was given, so no buffer leaves those of its sites.
// A discrete value is always one of them: its last writer's. All its terms are written together,
// and its `change` is a count of writes.
#pragma once

#include <span>
#include <vector>

namespace headwater {

// Turns `values` into writes of those whose change isn't zero.
void ToWrites(std::span<const float> changes, std::span<float> values);

// Overwrites the values that were written.
void ApplyWrites(std::span<const float> writes, std::span<float> values);

// Each value's mean over the members that wrote it.
struct WriteMeans {
  void Add(std::span<const float> writes, float weight) const;

  std::span<float> values;
  std::span<float> weights;  // Of its writers. Zero if it has none.
  std::vector<bool> discrete;
};

// What a member that came to `own` by `change` goes on from, when it learns that the others have
// `theirs`. It keeps its change as far as they haven't made the same one.
float Rebased(float own, float theirs, float change, bool discrete);

}  // namespace headwater
