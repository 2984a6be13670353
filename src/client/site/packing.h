// Where a rank's values lie in the whole vector, and in its own.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/layout.h"
#include "base/share.h"
#include "headwater/site.h"

namespace headwater {

// A rank works on its packed vector: the blocks of the whole that it holds values of, end to end.
// Other ranks' values in those blocks are only carried along, and sent as zeros.
class Packing {
 public:
  // `tensors` are the layout's, in any order. A `tensor` below is an index of theirs.
  // Refuses a part that lies outside its tensor.
  static Result<Packing> Of(const Layout& layout, const std::vector<Tensor>& tensors);

  [[nodiscard]] std::size_t tensors() const { return indexes_.size(); }
  [[nodiscard]] std::size_t index_in_layout(std::size_t tensor) const { return indexes_[tensor]; }
  // Of the whole vector. All that follows is of the packed one.
  [[nodiscard]] const Share& held() const { return held_; }

  [[nodiscard]] std::uint64_t values() const { return values_; }
  // These two are as in Layout.
  [[nodiscard]] std::uint64_t parameter_values() const { return parameter_values_; }
  [[nodiscard]] std::span<const std::uint64_t> seams() const { return seams_; }
  // Where the values of a tensor's `data` lie, in their order. A buffer's are its terms.
  [[nodiscard]] const Share& place(std::size_t tensor) const { return places_[tensor]; }
  // Its index in the layout.
  [[nodiscard]] std::optional<std::size_t> TensorAt(std::uint64_t value) const;

 private:
  // `range` is of the whole vector, and comes after all that is held so far.
  void Add(const Range& range, std::size_t tensor, bool buffer);

  std::vector<std::size_t> indexes_;
  Share held_;
  std::uint64_t values_ = 0;
  std::uint64_t parameter_values_ = 0;
  std::vector<std::uint64_t> seams_;
  std::vector<Share> places_;
};

}  // namespace headwater
