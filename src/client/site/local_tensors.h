// The training loop's own memory, seen as parts of the rank's packed vector.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/floats.h"
#include "base/layout.h"
#include "client/site/buffer_copy.h"
#include "client/site/packing.h"
#include "headwater/site.h"

namespace headwater {

// A value is what its tensor holds plus a remainder, which is what a narrow type couldn't hold. So
// changes below one step of that type add up, and rounding never looks like progress.
//
// A `run` is any range of the packed vector. Calls on runs that don't overlap may be concurrent.
class LocalTensors {
 public:
  enum class Parameters { kHere, kElsewhere };

  // Refuses a part that has no memory.
  static Result<LocalTensors> Of(const Packing& packing, const std::vector<Tensor>& tensors,
                                 Parameters parameters = Parameters::kHere);

  // Of the packed vector.
  [[nodiscard]] std::uint64_t values() const { return values_; }
  // The values that are in this memory. For the others, only ZeroOthers may be called.
  [[nodiscard]] Range here() const { return {first_here_, values_ - first_here_}; }

  // They come last, and are always here.
  [[nodiscard]] Range buffers() const { return {first_buffer_, values_ - first_buffer_}; }

  // A forward pass writes to buffers, so the calls below work on a private copy of them. After
  // SnapshotBuffers, that holds an update's writes.
  void SnapshotBuffers();
  void CopyBuffersOut();

  // The run's own memory, if it is one stretch of fp32 values. Otherwise empty.
  [[nodiscard]] std::span<float> InPlace(Range run) const;

  // These two leave alone the elements of `values` that aren't held here.
  void Read(Range run, std::span<float> values) const;
  void ReadMinus(Range run, std::span<const float> base, std::span<float> values) const;
  // sum += each tensor's values times its share, if there are any. `sum` may be InPlace(run).
  void AddShares(Range run, std::span<const float> shares, std::span<float> sum) const;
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
    std::span<float> remainder;  // Empty for fp32.
    std::size_t tensor = 0;

    // Its values `own`, as a part that lies at `place`.
    [[nodiscard]] Part Cut(Range own, Range place) const;
  };

  // Calls visit(part) on what each part has of the run, with a range that counts from the run's
  // start.
  template <typename Visit>
  void ForEachOverlap(Range run, Visit visit) const;

  std::uint64_t values_ = 0;
  std::uint64_t first_here_ = 0;
  std::uint64_t first_buffer_ = 0;
  std::vector<Part> parts_;          // In order.
  std::vector<Floats> remainders_;   // One for each tensor of a narrow type.
  std::vector<BufferCopy> buffers_;  // A buffer's parts are the terms of one of these.
};

}  // namespace headwater
