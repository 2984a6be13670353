// A model-sized vector.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <new>
#include <vector>

#include "base/parallel.h"

namespace headwater {

// Asks for huge pages, which make a pass over a large vector faster.
template <typename T>
struct HugePageAllocator {
  using value_type = T;
  static constexpr std::size_t kHugePage = std::size_t{2} << 20;
  static constexpr std::size_t kStretchBytes = 16 * kHugePage;

  HugePageAllocator() = default;
  template <typename U>
  explicit HugePageAllocator(const HugePageAllocator<U>& /*other*/) {}

  T* allocate(std::size_t count) {
    void* memory = ::operator new(count * sizeof(T), Alignment(count));
    if (count * sizeof(T) >= kHugePage) ::madvise(memory, count * sizeof(T), MADV_HUGEPAGE);
    // A page's first use is slow, most of all in a virtual machine, and a vector fills on one
    // thread.
    const std::size_t stretches = count * sizeof(T) / kStretchBytes;
    ParallelFor(stretches, stretches, [memory](std::size_t index) {
      ::madvise(static_cast<char*>(memory) + index * kStretchBytes, kStretchBytes,
                MADV_POPULATE_WRITE);
    });
    return static_cast<T*>(memory);
  }
  void deallocate(T* memory, std::size_t count) { ::operator delete(memory, Alignment(count)); }
  friend bool operator==(const HugePageAllocator&, const HugePageAllocator&) = default;

 private:
  static std::align_val_t Alignment(std::size_t count) {
    return std::align_val_t{count * sizeof(T) >= kHugePage ? kHugePage : 64};
  }
};

using Floats = std::vector<float, HugePageAllocator<float>>;

}  // namespace headwater
