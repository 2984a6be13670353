#include "client/site/buffer_copy.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/dtypes.h"
#include "numeric/buffer_values.h"

namespace headwater {

BufferCopy::BufferCopy(const Tensor& buffer)
    : buffer_(buffer),
      seen_(CopyBytes({static_cast<const std::byte*>(buffer.data),
                       buffer.count * FactsOf(buffer.spec.dtype).bytes})),
      terms_(buffer.count * FactsOf(buffer.spec.dtype).terms) {
  ToTerms(buffer.spec.dtype, seen_.data(), terms_);
}

bool BufferCopy::TakeChanges() {
  const TypeFacts& type = FactsOf(buffer_.spec.dtype);
  const auto* now = static_cast<const std::byte*>(buffer_.data);
  if (std::memcmp(now, seen_.data(), seen_.size()) == 0) return false;
  for (std::size_t index = 0; index < buffer_.count; ++index) {
    const std::size_t at = index * type.bytes;
    if (std::memcmp(now + at, &seen_[at], type.bytes) == 0) continue;
    Rewrite(buffer_.spec.dtype, now + at, terms().subspan(index * type.terms, type.terms));
  }
  std::memcpy(seen_.data(), now, seen_.size());
  return true;
}

void BufferCopy::WriteBack() {
  const TypeFacts& type = FactsOf(buffer_.spec.dtype);
  for (std::size_t index = 0; index < buffer_.count; ++index) {
    const std::span<const float> value = terms().subspan(index * type.terms, type.terms);
    std::byte* seen = &seen_[index * type.bytes];
    // A value that is unchanged keeps the bits that its terms lack.
    std::array<float, 3> room{};
    const std::span<float> unchanged = std::span(room).first(type.terms);
    ToTerms(buffer_.spec.dtype, seen, unchanged);
    if (!std::ranges::equal(value, unchanged)) FromTerms(value, buffer_.spec.dtype, seen);
  }
  std::memcpy(buffer_.data, seen_.data(), seen_.size());
}

}  // namespace headwater
