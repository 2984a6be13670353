// Where a model's tensors lie in the flat vector, and how that vector is cut into shards.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

// The codec's unit. The vector's length and every shard's are multiples of it.
inline constexpr std::uint64_t kBlockValues = 128;

struct Range {
  std::uint64_t first = 0;
  std::uint64_t count = 0;

  [[nodiscard]] std::uint64_t end() const { return first + count; }
  template <typename Vector>
  [[nodiscard]] auto Of(Vector&& vector) const {
    return std::span(vector).subspan(first, count);
  }
};

// Stripes are consecutive shards, in equal numbers to within one.
inline Range ShardsOfStripe(std::uint32_t shards, StripeId stripe, std::uint32_t stripes) {
  const std::uint64_t first = std::uint64_t{shards} * stripe / stripes;
  return {first, std::uint64_t{shards} * (stripe + 1) / stripes - first};
}

// Those that have a fingerprint in place of values.
std::vector<TensorSpec> ConstantsOf(const std::vector<TensorSpec>& tensors);

// Parameters come first, in order, and buffers after them. Each part is padded with zeros to whole
// blocks, and no shard holds some of both. Stored runs depend on these rules.
class Layout {
 public:
  static constexpr std::uint64_t kMaxValues = std::uint64_t{1} << 40;
  static constexpr std::size_t kMaxTensors = 100'000;

  // Refuses a model with no values, a repeated name or an unknown type, or one past the limits.
  static Result<Layout> Of(std::vector<TensorSpec> tensors);

  [[nodiscard]] const std::vector<TensorSpec>& tensors() const { return tensors_; }
  [[nodiscard]] Range tensor(std::size_t index) const { return ranges_[index]; }
  [[nodiscard]] std::uint64_t values() const { return shards_.back().end(); }
  // Where the buffers begin.
  [[nodiscard]] std::uint64_t parameter_values() const { return parameter_values_; }

  // Where the parameters begin, ascending. A stripe's layout has them too.
  [[nodiscard]] std::span<const std::uint64_t> seams() const { return seams_; }

  // For each float of the run, whether it is of a buffer that isn't averaged. A stripe's layout
  // knows that too.
  [[nodiscard]] std::vector<bool> PickedIn(const Range& run) const;
  // Whether the floats of one value lie on both sides of this offset, even if one is another
  // stripe.
  [[nodiscard]] bool CutsAValueAt(std::uint64_t offset) const;

  [[nodiscard]] std::uint32_t shards() const { return static_cast<std::uint32_t>(shards_.size()); }
  [[nodiscard]] Range shard(std::uint32_t index) const { return shards_[index]; }
  [[nodiscard]] bool holds_buffers(std::uint32_t index) const {
    return shards_[index].first >= parameter_values_;
  }

  // Fails if there are fewer shards than stripes. The three calls after it require that it passes.
  [[nodiscard]] Status FitsStripes(std::uint32_t stripes) const;
  [[nodiscard]] Range StripeShards(StripeId stripe, std::uint32_t stripes) const;
  [[nodiscard]] Range StripeValues(StripeId stripe, std::uint32_t stripes) const;
  // One stripe as a vector of its own: its values and shards count from 0. It has no tensors.
  [[nodiscard]] Layout Stripe(StripeId stripe, std::uint32_t stripes) const;

  // A version's digest.
  [[nodiscard]] Digest DigestOfModel(std::span<const float> weights) const;

  // Fails with the first tensor of `other` whose name, shape or role differs. Types may differ if
  // they take equal room. Fingerprints are for the sites to compare.
  [[nodiscard]] Status Matches(const std::vector<TensorSpec>& other) const;
  // Also with another of the types of int64, since a site can take on any from the run.
  [[nodiscard]] bool MatchesInAnyOrder(const Layout& other) const;

 private:
  // A buffer that isn't averaged. In a stripe's layout its start is cut off, but not its end.
  struct Typed {
    Range range;
    DType dtype;
  };

  Layout() = default;
  // Those that overlap `window`, as a stripe that begins there has them.
  [[nodiscard]] std::vector<Typed> TypedIn(const Range& window) const;

  std::vector<TensorSpec> tensors_;
  std::vector<Range> ranges_;
  std::vector<std::uint64_t> seams_;
  std::vector<Typed> typed_;  // Ascending.
  std::vector<Range> shards_;
  std::uint64_t parameter_values_ = 0;
};

}  // namespace headwater
