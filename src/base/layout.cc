#include "base/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/digest.h"
#include "base/dtypes.h"

namespace headwater {
namespace {

// Enough shards to deal out finely among 32 regions. Each costs about 175 bytes on the wire, so a
// small vector gets fewer: kCheapShardValues at 1.2 bits keep that to 7%.
constexpr std::uint64_t kMostShards = 256;
constexpr std::uint64_t kFewShards = 64;
constexpr std::uint64_t kCheapShardValues = 16'384;
constexpr std::uint64_t kMinShardValues = 8 * kBlockValues;

std::uint64_t WholeBlocks(std::uint64_t values) {
  return (values + kBlockValues - 1) / kBlockValues * kBlockValues;
}

// Saturates just past the limit.
std::uint64_t CountValues(const TensorSpec& tensor) {
  if (!tensor.fingerprint.empty()) return 0;
  std::uint64_t count = FactsOf(tensor.dtype).terms;
  for (const std::uint64_t extent : tensor.shape) {
    if (__builtin_mul_overflow(count, extent, &count) || count > Layout::kMaxValues) {
      return Layout::kMaxValues + 1;
    }
  }
  return count;
}

bool HasValues(const TensorSpec& tensor) { return tensor.fingerprint.empty(); }

std::span<const TensorSpec> WithValues(const std::vector<TensorSpec>& tensors) {
  return {tensors.begin(), std::ranges::find_if_not(tensors, HasValues)};
}

// The vector holds such a tensor's bytes, which mean other numbers in any other type.
bool IsBytes(const TensorSpec& tensor) {
  return tensor.dtype == DType::kFloat8E4M3 || tensor.dtype == DType::kFloat8E5M2;
}

bool IsSameTensor(const TensorSpec& left, const TensorSpec& right) {
  return left.name == right.name && left.shape == right.shape && left.buffer == right.buffer &&
         CountValues(left) == CountValues(right) &&
         (left.dtype == right.dtype || !(IsBytes(left) || IsBytes(right)));
}

std::string Describe(std::span<const TensorSpec> tensors, std::size_t index) {
  if (index >= tensors.size()) return "no such tensor";
  const TensorSpec& tensor = tensors[index];
  const TypeFacts& type = FactsOf(tensor.dtype);
  return fmt::format(
      "{} \"{}\" of shape [{}]{}", tensor.buffer ? "buffer" : "parameter", tensor.name,
      fmt::join(tensor.shape, ", "),
      type.terms > 1 || IsBytes(tensor) ? fmt::format(", as exact {}", type.name) : "");
}

bool KindFits(const TensorSpec& tensor) {
  const std::vector<std::uint64_t>& shape = tensor.shape;
  if (tensor.kind == TensorKind::kTiles) return shape.size() == 4 && shape[2] == shape[3];
  return tensor.kind >= TensorKind::kByShape && tensor.kind < TensorKind::kTiles;
}

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

}  // namespace

std::vector<TensorSpec> ConstantsOf(const std::vector<TensorSpec>& tensors) {
  std::vector<TensorSpec> constants;
  std::ranges::remove_copy_if(tensors, std::back_inserter(constants), HasValues);
  return constants;
}

Result<Layout> Layout::Of(std::vector<TensorSpec> tensors) {
  if (tensors.size() > kMaxTensors) {
    return Invalid(
        fmt::format("the model has {} tensors; the limit is {}", tensors.size(), kMaxTensors));
  }
  std::set<std::string_view> names;
  for (const TensorSpec& tensor : tensors) {
    if (!names.insert(tensor.name).second) {
      return Invalid(fmt::format("the model has two tensors named \"{}\"", tensor.name));
    }
    const DType last = tensor.buffer ? DType::kWideInt64 : DType::kInt64;
    if (tensor.dtype < DType::kFloat32 || tensor.dtype > last) {
      return Invalid(fmt::format(
          "tensor \"{}\" has an unknown type, or one that is only for buffers", tensor.name));
    }
    if (!KindFits(tensor)) {
      return Invalid(fmt::format("tensor \"{}\" can't be of its kind with the shape [{}]",
                                 tensor.name, fmt::join(tensor.shape, ", ")));
    }
  }

  if (!std::ranges::is_partitioned(tensors, HasValues)) {
    return Invalid("the tensors that have a fingerprint must come last");
  }

  Layout layout;
  layout.ranges_.resize(tensors.size());
  std::uint64_t values = 0;
  for (const bool buffers : {false, true}) {
    for (std::size_t index = 0; index < tensors.size(); ++index) {
      if (tensors[index].buffer != buffers) continue;
      layout.ranges_[index] = {values, CountValues(tensors[index])};
      if (!buffers && layout.ranges_[index].count > 0) layout.seams_.push_back(values);
      if (const DType dtype = tensors[index].dtype; buffers && !IsAveraged(dtype)) {
        layout.typed_.push_back({layout.ranges_[index], dtype});
      }
      values = layout.ranges_[index].end();
    }
    values = WholeBlocks(values);
    if (!buffers) layout.parameter_values_ = values;
  }
  if (values == 0) return Invalid("the model has no values");
  if (values > kMaxValues) return Invalid(fmt::format("the model has over {} values", kMaxValues));

  const std::uint64_t shards = std::clamp(values / kCheapShardValues, kFewShards, kMostShards);
  const std::uint64_t size = std::max(kMinShardValues, WholeBlocks((values + shards - 1) / shards));
  for (std::uint64_t first = 0; first < values; first = layout.shards_.back().end()) {
    const std::uint64_t end = first < layout.parameter_values_ ? layout.parameter_values_ : values;
    layout.shards_.push_back({first, std::min(size, end - first)});
  }
  layout.tensors_ = std::move(tensors);
  return layout;
}

std::vector<Layout::Typed> Layout::TypedIn(const Range& window) const {
  std::vector<Typed> found;
  auto each = std::ranges::upper_bound(typed_, window.first, {},
                                       [](const Typed& typed) { return typed.range.end(); });
  for (; each != typed_.end() && each->range.first < window.end(); ++each) {
    const std::uint64_t first = std::max(each->range.first, window.first);
    found.push_back({{first - window.first, each->range.end() - first}, each->dtype});
  }
  return found;
}

std::vector<bool> Layout::PickedIn(const Range& run) const {
  std::vector<bool> picked(run.count);
  for (const auto& [range, dtype] : TypedIn(run)) {
    for (std::uint64_t at = range.first; at < std::min(range.end(), run.count); ++at) {
      picked[at] = true;
    }
  }
  return picked;
}

bool Layout::CutsAValueAt(std::uint64_t offset) const {
  const auto found = std::ranges::upper_bound(typed_, offset, {},
                                              [](const Typed& typed) { return typed.range.end(); });
  return found != typed_.end() && found->range.first <= offset &&
         (found->range.end() - offset) % FactsOf(found->dtype).terms != 0;
}

Status Layout::FitsStripes(std::uint32_t stripes) const {
  if (stripes <= shards()) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("a model of {} values is too small for {} stripes; use at most {}",
                           values(), stripes, shards())};
}

Range Layout::StripeShards(StripeId stripe, std::uint32_t stripes) const {
  return ShardsOfStripe(shards(), stripe, stripes);
}

Range Layout::StripeValues(StripeId stripe, std::uint32_t stripes) const {
  const std::span<const Range> own = StripeShards(stripe, stripes).Of(shards_);
  return {own.front().first, own.back().end() - own.front().first};
}

Layout Layout::Stripe(StripeId stripe, std::uint32_t stripes) const {
  const Range values = StripeValues(stripe, stripes);
  Layout part;
  for (const Range& shard : StripeShards(stripe, stripes).Of(shards_)) {
    part.shards_.push_back({shard.first - values.first, shard.count});
  }
  for (const std::uint64_t seam : seams_) {
    if (values.first <= seam && seam < values.end()) part.seams_.push_back(seam - values.first);
  }
  part.typed_ = TypedIn(values);
  part.parameter_values_ = std::clamp(parameter_values_, values.first, values.end()) - values.first;
  return part;
}

Digest Layout::DigestOfModel(std::span<const float> weights) const {
  std::vector<Digest> parts;
  parts.reserve(shards_.size());
  for (const Range& range : shards_) parts.push_back(DigestOf(std::as_bytes(range.Of(weights))));
  return DigestOfParts(parts);
}

bool Layout::MatchesInAnyOrder(const Layout& other) const {
  const auto by_name = [](const Layout& layout) {
    const std::span<const TensorSpec> held = WithValues(layout.tensors_);
    std::vector<TensorSpec> sorted(held.begin(), held.end());
    std::ranges::sort(sorted, {}, &TensorSpec::name);
    for (TensorSpec& tensor : sorted) {
      if (IsInt64(tensor.dtype)) tensor.dtype = DType::kInt64;
    }
    return sorted;
  };
  return std::ranges::equal(by_name(*this), by_name(other), IsSameTensor);
}

Status Layout::Matches(const std::vector<TensorSpec>& other) const {
  const std::span<const TensorSpec> ours = WithValues(tensors_);
  const std::span<const TensorSpec> theirs = WithValues(other);
  if (std::ranges::equal(ours, theirs, IsSameTensor)) return {};
  const auto index = static_cast<std::size_t>(
      std::ranges::mismatch(ours, theirs, IsSameTensor).in1 - ours.begin());
  return Error{ErrorCode::kRefused,
               fmt::format("the model differs at tensor {}: the run has {}, and this site has {}",
                           index, Describe(ours, index), Describe(theirs, index))};
}

}  // namespace headwater
