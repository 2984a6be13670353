// A processor's own prefetching stops at each page, and takes a while to start again.
#pragma once

#include <cstddef>

namespace headwater {

// How far ahead a pass over a vector asks for its values.
inline constexpr std::size_t kPrefetchValues = 512;

// The address may be any. GCC deletes a call that only prefetches, unless it is inlined first.
[[gnu::always_inline]] inline void Prefetch(const void* first, std::size_t bytes) {
  constexpr std::size_t kLineBytes = 64;
#pragma GCC unroll 8
  for (std::size_t at = 0; at < bytes; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(first) + at);
  }
}

}  // namespace headwater
