// Seeded vectors for the tests and benchmarks of the codecs.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <random>
#include <vector>

#include "numeric/codec.h"

namespace headwater {

inline std::vector<float> Gaussian(std::size_t count, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> normal;
  std::vector<float> values(count);
  for (float& value : values) value = normal(random);
  return values;
}

// Student's t with 3 degrees of freedom.
inline std::vector<float> HeavyTailed(std::size_t count, unsigned seed) {
  std::mt19937 random(seed);
  std::student_t_distribution<float> student(3);
  std::vector<float> values(count);
  for (float& value : values) value = student(random);
  return values;
}

// Gaussian rows of 256 values, whose sizes are log-normal.
inline std::vector<float> UnevenRows(std::size_t count, unsigned seed) {
  std::vector<float> values = Gaussian(count, seed);
  const std::vector<float> log_sizes = Gaussian(count / 256 + 1, seed + 1);
  for (std::size_t at = 0; at < count; ++at) values[at] *= std::exp(log_sizes[at / 256]);
  return values;
}

// Finite floats whose size drifts along the vector from denormal to the largest there is.
inline std::vector<float> EveryMagnitude(std::size_t count, unsigned seed) {
  std::mt19937 random(seed);
  std::vector<float> values(count);
  for (std::size_t at = 0; at < count; ++at) {
    const std::size_t bits = (random() & 0x807FFFFFU) | ((at * 255 / count) << 23);
    values[at] = std::bit_cast<float>(static_cast<std::uint32_t>(bits));
  }
  return values;
}

inline std::vector<float> Decode(ByteView encoded, std::size_t count) {
  std::vector<float> values(count);
  AddDecoded(encoded, 1, values);
  return values;
}

}  // namespace headwater
