#include "client/site/packing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>

#include "base/dtypes.h"
#include "base/runs.h"
#include "base/try.h"

namespace headwater {
namespace {

// The piece of a tensor that a rank has, as ranges of the whole tensor, flattened.
class Piece {
 public:
  static Result<Piece> Of(const Tensor& tensor) {
    const TensorSpec& spec = tensor.spec;
    if (!tensor.piece.empty() && tensor.piece.size() != spec.shape.size()) {
      return Invalid(tensor, fmt::format("has {} dimensions, but its piece has {}",
                                         spec.shape.size(), tensor.piece.size()));
    }
    Piece piece;
    for (std::size_t axis = spec.shape.size(); axis-- > 0;) {
      const std::uint64_t extent = spec.shape[axis];
      const Axis all{{0, extent}};
      const Axis& given = tensor.piece.empty() ? all : tensor.piece[axis];
      std::uint64_t end = 0;
      std::uint64_t count = 0;
      for (const Indexes& each : given) {
        if (each.first < end || each.first > extent || each.count > extent - each.first) {
          return Invalid(tensor, fmt::format("has {} indexes in dimension {}, and those of its "
                                             "piece must ascend within them",
                                             extent, axis));
        }
        end = each.first + each.count;
        count += each.count;
      }
      piece.Wrap(given, count, extent);
    }
    if (tensor.first > piece.values_ || tensor.count > piece.values_ - tensor.first) {
      return Invalid(tensor, fmt::format("has {} values{}, so it has no {} values from {} on",
                                         piece.values_, tensor.piece.empty() ? "" : " in its piece",
                                         tensor.count, tensor.first));
    }
    return piece;
  }

  [[nodiscard]] std::uint64_t ranges() const { return ranges_; }

  // Calls visit(range) on those of the piece's own values `wanted`.
  void ForEach(const Range& wanted, const std::function<void(Range)>& visit) const {
    if (wanted.count == 0) return;
    if (levels_.empty()) return visit(wanted);
    std::uint64_t done = 0;
    Walk(levels_.size() - 1, 0, [&](const Range& range) {
      const std::uint64_t first = std::max(done, wanted.first);
      const std::uint64_t end = std::min(done + range.count, wanted.end());
      if (first < end) visit({range.first + (first - done), end - first});
      done += range.count;
    });
  }

 private:
  using Axis = std::vector<Indexes>;
  struct Level {
    Axis indexes;
    std::uint64_t stride;
  };

  static Error Invalid(const Tensor& tensor, const std::string& what) {
    return {ErrorCode::kInvalid, fmt::format("tensor \"{}\" {}", tensor.spec.name, what)};
  }

  // Adds a dimension in front. Whole ones at the back, and those of one index, need no level.
  void Wrap(const Axis& indexes, std::uint64_t count, std::uint64_t extent) {
    if (count < extent || (!levels_.empty() && extent > 1)) {
      ranges_ *= levels_.empty() ? indexes.size() : count;
      levels_.push_back({indexes, stride_});
    }
    values_ *= count;
    stride_ *= extent;
  }

  // NOLINTNEXTLINE(misc-no-recursion): each level has two indexes or more, so there are at most 40.
  void Walk(std::size_t depth, std::uint64_t at, const std::function<void(Range)>& visit) const {
    const Level& level = levels_[depth];
    for (const Indexes& each : level.indexes) {
      if (depth == 0) visit({at + each.first * level.stride, each.count * level.stride});
      for (std::uint64_t index = 0; depth > 0 && index < each.count; ++index) {
        Walk(depth - 1, at + (each.first + index) * level.stride, visit);
      }
    }
  }

  std::vector<Level> levels_;  // The last dimension comes first.
  std::uint64_t stride_ = 1;
  std::uint64_t values_ = 1;
  std::uint64_t ranges_ = 1;
};

}  // namespace

Result<Packing> Packing::Of(const Layout& layout, const std::vector<Tensor>& tensors) {
  Packing packing;
  packing.places_.resize(tensors.size());
  packing.indexes_.resize(tensors.size());
  std::map<std::string_view, std::size_t> named;
  for (const Tensor& tensor : tensors) named.emplace(tensor.spec.name, named.size());
  std::uint64_t ranges = 0;
  for (const bool buffers : {false, true}) {
    for (std::size_t in_layout = 0; in_layout < tensors.size(); ++in_layout) {
      const std::size_t index = named.at(layout.tensors()[in_layout].name);
      packing.indexes_[index] = in_layout;
      const Tensor& tensor = tensors[index];
      if (tensor.spec.buffer != buffers) continue;
      const Result<Piece> piece = Piece::Of(tensor);
      HW_TRY(piece);
      if (tensor.count > 0 && (ranges += piece->ranges()) > Share::kMaxRanges) {
        return Error{ErrorCode::kInvalid,
                     fmt::format("with tensor \"{}\", this rank's pieces lie in over {} separate "
                                 "ranges; split it along an earlier dimension",
                                 tensor.spec.name, Share::kMaxRanges)};
      }
      const std::uint64_t first = layout.tensor(in_layout).first;
      const std::uint64_t terms = FactsOf(tensor.spec.dtype).terms;
      piece->ForEach({tensor.first, tensor.count}, [&](const Range& range) {
        packing.Add({first + range.first * terms, range.count * terms}, index, buffers);
      });
    }
    if (!buffers) packing.parameter_values_ = packing.values_;
  }
  return packing;
}

void Packing::Add(const Range& range, std::size_t tensor, bool buffer) {
  const Range blocks = BlocksOf(range);
  const bool shares_block = blocks.first < held_.end();
  const std::uint64_t start = values_ - (shares_block ? kBlockValues : 0);
  const std::uint64_t first = start + (range.first - blocks.first);
  if (!buffer && places_[tensor].empty()) seams_.push_back(shares_block ? first : start);
  places_[tensor].Append({first, range.count});
  held_.Append(range);
  values_ = start + blocks.count;
}

std::optional<std::size_t> Packing::TensorAt(std::uint64_t value) const {
  for (std::size_t index = 0; index < places_.size(); ++index) {
    if (!places_[index].Within({value, 1}).empty()) return indexes_[index];
  }
  return std::nullopt;
}

}  // namespace headwater
