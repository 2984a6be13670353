// A processor's own prefetching stops at each page, and takes a while to start again.
#pragma once

#include <cstddef>
#include <span>
#include <utility>

namespace headwater {

// How far ahead a pass over a vector asks for its values.
inline constexpr std::size_t kPrefetchValues = 512;

enum class Cache { kSecond = 2, kFirst = 3 };  // As __builtin_prefetch numbers them.

// The address may be any. GCC deletes a call that only prefetches, unless it is inlined first.
template <Cache kCache = Cache::kFirst>
[[gnu::always_inline]] inline void Prefetch(const void* first, std::size_t bytes) {
  constexpr std::size_t kLineBytes = 64;
#pragma GCC unroll 8
  for (std::size_t at = 0; at < bytes; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(first) + at, 0, static_cast<int>(kCache));
  }
}

// Work on a long vector alternates between waiting for memory and coding values that are in the
// cache. With this hint the two overlap. It changes no result.
class Upcoming {
 public:
  // This thread's next pass of a block codec fetches these values as it goes.
  static void Name(std::span<const float> values) { Named() = values; }
  // For that pass.
  static Upcoming Take() { return Upcoming(std::exchange(Named(), {})); }

  template <std::size_t kValues>
  [[gnu::always_inline]] void Fetch() {
    if (values_.size() < kValues) return;
    Prefetch<Cache::kSecond>(values_.data(), kValues * sizeof(float));
    values_ = values_.subspan(kValues);
  }

 private:
  explicit Upcoming(std::span<const float> values) : values_(values) {}
  static std::span<const float>& Named() {
    thread_local std::span<const float> named;
    return named;
  }

  std::span<const float> values_;
};

}  // namespace headwater
