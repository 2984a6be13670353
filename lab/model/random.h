// Seeded random numbers that are the same with every standard library.
#pragma once

#include <cstdint>

namespace headwater::lab {

// SplitMix64. Streams of one seed are independent of each other.
class Random {
 public:
  explicit Random(std::uint64_t seed, std::uint64_t stream = 0) : state_(Mix(Mix(seed) + stream)) {}

  std::uint64_t Next() { return Mix(state_ += 0x9E3779B97F4A7C15); }
  std::uint64_t Below(std::uint64_t bound) { return Next() % bound; }
  // In [0, 1).
  float Uniform() { return static_cast<float>(Next() >> 40) * 0x1p-24F; }
  // Nearly Gaussian, with mean 0 and variance 1: the sum of four uniform numbers.
  float Normal() {
    const std::uint64_t bits = Next();
    const auto sum = static_cast<std::int32_t>((bits & 0xFFFF) + ((bits >> 16) & 0xFFFF) +
                                               ((bits >> 32) & 0xFFFF) + (bits >> 48));
    return static_cast<float>(sum - 2 * 0xFFFF) * (1.7320508F * 0x1p-16F);
  }

 private:
  static std::uint64_t Mix(std::uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

  std::uint64_t state_;
};

}  // namespace headwater::lab
