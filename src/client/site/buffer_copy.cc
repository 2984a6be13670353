#include "client/site/buffer_copy.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/dtypes.h"
#include "numeric/buffer_values.h"

namespace headwater {

BufferCopy::BufferCopy(const Tensor& buffer)
    : buffer_(buffer),
      taken_(CopyBytes({static_cast<const std::byte*>(buffer.data),
                        buffer.count * FactsOf(buffer.spec.dtype).bytes})),
      terms_(buffer.count * FactsOf(buffer.spec.dtype).terms) {
  ToTerms(buffer.spec.dtype, taken_.data(), terms_);
}

void BufferCopy::TakeSnapshot() {
  ToSnapshot(buffer_.spec.dtype, static_cast<const std::byte*>(buffer_.data), taken_.data(),
             terms_);
}

void BufferCopy::WriteBack() {
  const TypeFacts& type = FactsOf(buffer_.spec.dtype);
  for (std::size_t index = 0; index < buffer_.count; ++index) {
    const std::span<const float> value = terms().subspan(index * type.terms, type.terms);
    std::byte* taken = &taken_[index * type.bytes];
    // A value that is unchanged keeps the bits that its terms lack.
    std::array<float, 3> room{};
    const std::span<float> unchanged = std::span(room).first(type.terms);
    ToTerms(buffer_.spec.dtype, taken, unchanged);
    if (!std::ranges::equal(value, unchanged)) FromTerms(value, buffer_.spec.dtype, taken);
  }
  std::memcpy(buffer_.data, taken_.data(), taken_.size());
}

}  // namespace headwater
