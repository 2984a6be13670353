#include "data/order.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "data/survey.h"

namespace headwater::data {
namespace {

constexpr std::size_t kLongestName = 200;
constexpr int kLongestSketch = 16;
constexpr unsigned kRounds = 8;
// Narrower halves give a visibly uneven shuffle.
constexpr unsigned kLeastHalfBits = 3;

}  // namespace

Status CheckSet(const proto::DataSet& set) {
  const auto fault = [](std::string why) { return Error{ErrorCode::kInvalid, std::move(why)}; };
  if (set.name().size() > kLongestName) {
    return fault(fmt::format("a data set's name has {} bytes; the limit is {}", set.name().size(),
                             kLongestName));
  }
  if (set.size() == 0 || set.size() > kLargestSet) {
    return fault(fmt::format("a data set has {} samples; it needs from 1 to 2^48", set.size()));
  }
  if (set.block() == 0) return fault("a data set's block is 0; it needs at least 1 sample");
  if (set.passes() == 0 || set.passes() > MostPasses(set.size())) {
    return fault(fmt::format("{} passes over {} samples are past the limit of 2^61 in all",
                             set.passes(), set.size()));
  }
  if (set.sketch_size() > kLongestSketch) {
    return fault(fmt::format("a data set's sketch has {} numbers; the limit is {}",
                             set.sketch_size(), kLongestSketch));
  }
  const proto::DataSurvey& survey = set.survey();
  if (std::cmp_greater(survey.sums_size(), kSurveySums) ||
      std::cmp_greater(std::max(survey.rows_size(), survey.stretches_size()), kMostMarks)) {
    return fault("a data set's survey is too long");
  }
  return {};
}

bool AreNear(const Sums& one, const Sums& other) {
  return std::ranges::equal(one, other, [](double a, double b) { return std::abs(a - b) <= 1; });
}

bool AreAlike(const proto::DataSet& one, const proto::DataSet& other) {
  return one.outline() != 0 && one.outline() == other.outline() && one.size() == other.size() &&
         AreNear(one.sketch(), other.sketch());
}

Order::Order(const proto::DataSet& set)
    : size_(set.size()),
      seed_(set.seed()),
      block_(set.block()),
      blocks_(size_ / block_),
      half_bits_(std::max(kLeastHalfBits, static_cast<unsigned>(std::bit_width(blocks_) + 1) / 2)) {
}

std::uint64_t Order::SampleAt(std::uint64_t place) const {
  return Shuffle(place / size_, place % size_, Way::kToSample);
}

std::uint64_t Order::PlaceOf(std::uint64_t pass, std::uint64_t sample) const {
  return pass * size_ + Shuffle(pass, sample, Way::kToPosition);
}

// A Feistel network over the blocks' numbers, repeated until it gives one that exists. Its halves
// end swapped, so the same rounds in reverse undo it.
std::uint64_t Order::Shuffle(std::uint64_t pass, std::uint64_t number, Way way) const {
  std::uint64_t block = number / block_;
  if (block >= blocks_ || blocks_ == 1) return number;
  const std::uint64_t key = Mix(Mix(seed_) + pass);
  const std::uint64_t mask = (std::uint64_t{1} << half_bits_) - 1;
  do {
    std::uint64_t left = block >> half_bits_;
    std::uint64_t right = block & mask;
    for (std::uint64_t turn = 0; turn < kRounds; ++turn) {
      const std::uint64_t round = way == Way::kToSample ? turn : kRounds - 1 - turn;
      left = std::exchange(right, left ^ (Mix(key + right * kRounds + round) & mask));
    }
    block = (right << half_bits_) | left;
  } while (block >= blocks_);
  return block * block_ + number % block_;
}

}  // namespace headwater::data
