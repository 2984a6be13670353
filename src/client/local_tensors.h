// The training loop's own memory, seen as parts of the flat vector.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/floats.h"
#include "base/layout.h"
#include "client/buffer_copy.h"
#include "headwater/site.h"

namespace headwater {

// A value is what its tensor holds plus a remainder, which is what a narrow type couldn't hold. So
// changes below one step of that type add up, and rounding never looks like progress.
//
// A `run` is any range of the flat vector. Calls on runs that don't overlap may be concurrent.
class LocalTensors {
 public:
  // Refuses a part that lies outside its tensor or has no memory.
  static Result<LocalTensors> Of(const Layout& layout, const std::vector<Tensor>& tensors);

  // The ranges held here, in order.
  [[nodiscard]] std::vector<Range> ranges() const;

  // A forward pass writes to buffers, so the calls below work on a private copy of them.
  void CopyBuffersIn();
  void CopyBuffersOut();

  // The run's own memory, if it is one stretch of fp32 values. Otherwise empty.
  [[nodiscard]] std::span<float> InPlace(Range run) const;

  // These two leave alone the elements of `values` that aren't held here.
  void Read(Range run, std::span<float> values) const;
  void ReadMinus(Range run, std::span<const float> base, std::span<float> values) const;
  // Zeroes the elements that aren't held here.
  void ZeroOthers(Range run, std::span<float> values) const;

  void Write(Range run, std::span<const float> values);
  // Uses up `change`.
  void Add(Range run, std::span<float> change);

 private:
  struct Part {
    Range range;
    DType dtype = DType::kFloat32;
    std::byte* data = nullptr;
    Floats remainder;  // Empty for fp32.
  };
  // Where a part and a run overlap.
  struct Overlap {
    DType dtype;
    std::byte* data;
    std::span<float> remainder;
    Range in_run;
  };

  template <typename Visit>
  void ForEachOverlap(Range run, Visit visit) const;

  mutable std::vector<Part> parts_;  // In order. Reads share ForEachOverlap with writes.
  std::vector<BufferCopy> buffers_;  // A buffer's part is the terms of one of these.
};

}  // namespace headwater
