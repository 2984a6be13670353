// The order in which a set's samples are handed out: a shuffle of each pass that needs no table.
// The ledger stores only places, so this must never change.
#pragma once

#include <cstdint>

#include "data/ranges.h"
#include "headwater/result.h"
#include "proto/data.pb.h"

namespace headwater::data {

// The places from here on are in no pass. No lease has them, so they count only as repeats.
inline constexpr std::uint64_t kOutside = std::uint64_t{1} << 61;
inline constexpr std::uint64_t kLargestSet = std::uint64_t{1} << 48;
inline constexpr std::uint64_t kLargestBatch = std::uint64_t{1} << 24;

// So many passes stand for no end.
constexpr std::uint64_t MostPasses(std::uint64_t size) { return kOutside / size; }

inline Ranges InPasses(const Spans& places) { return Ranges(places).Within(Span{0, kOutside}); }

// SplitMix64's step.
constexpr std::uint64_t Mix(std::uint64_t number) {
  number += 0x9e3779b97f4a7c15;
  number = (number ^ (number >> 30U)) * 0xbf58476d1ce4e5b9;
  number = (number ^ (number >> 27U)) * 0x94d049bb133111eb;
  return number ^ (number >> 31U);
}

Status CheckSet(const proto::DataSet& set);
using Sums = google::protobuf::RepeatedField<double>;
// Whether they differ by 1 at most in each number.
[[nodiscard]] bool AreNear(const Sums& one, const Sums& other);
// Whether they have the same data, but for rounding.
[[nodiscard]] bool AreAlike(const proto::DataSet& one, const proto::DataSet& other);

class Order {
 public:
  // Requires CheckSet.
  explicit Order(const proto::DataSet& set);

  [[nodiscard]] std::uint64_t SampleAt(std::uint64_t place) const;
  [[nodiscard]] std::uint64_t PlaceOf(std::uint64_t pass, std::uint64_t sample) const;

 private:
  enum class Way { kToSample, kToPosition };

  [[nodiscard]] std::uint64_t Shuffle(std::uint64_t pass, std::uint64_t number, Way way) const;

  std::uint64_t size_;
  std::uint64_t seed_;
  std::uint64_t block_;
  std::uint64_t blocks_;  // The whole ones.
  unsigned half_bits_;
};

}  // namespace headwater::data
