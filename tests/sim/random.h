// The simulator's only source of chance. It avoids the standard distributions, whose results differ
// between libraries, so that a seed outlives an upgrade.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <utility>
#include <vector>

#include "base/time.h"

namespace headwater::sim {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t Next() { return engine_(); }
  std::uint32_t Below(std::size_t bound) { return static_cast<std::uint32_t>(Next() % bound); }
  double Fraction() { return static_cast<double>(Next() >> 11U) * 0x1p-53; }
  bool Chance(double probability) { return probability > 0 && Fraction() < probability; }
  Duration Seconds(double least, double most) {
    return FromSeconds(least + (most - least) * Fraction());
  }
  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }
  template <typename T>
  void Shuffle(std::vector<T>& items) {
    for (std::size_t size = items.size(); size > 1; --size) {
      std::swap(items[size - 1], items[Below(size)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace headwater::sim
