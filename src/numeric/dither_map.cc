#include "numeric/dither_map.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <utility>

#include "numeric/dither_kernels.h"

namespace headwater::dither {
namespace {

// Nothing decodes to a denormal, so nothing depends on a thread's flush-to-zero mode.
constexpr int kExponentMin = -180;
constexpr int kExponentMax = 250;
// A segment keeps the last one's exponent while its own is this close, which saves bits.
constexpr float kExponentSlack = 0.65F;

// Tensors that differ by less than this share a scale.
constexpr double kUnevenRatio = 4;
constexpr double kBitsOfEntry = 14;

// A few values by themselves, such as a rare change, get a finer step for little more than their
// entries take anyway.
constexpr int kFewValues = 16;
constexpr double kFinerForFew = 8;

constexpr std::size_t kBitsToNameZeros = 14;
constexpr std::size_t kLongRunOfZeros = 24;

// Each is written as that many zeros and a one.
enum Entry : std::uint8_t { kRestOfBlock, kValuesAndZero, kValues, kZeros, kOtherKind };
constexpr int kCountBits = 7;
constexpr int kZerosOrder = 4;

// To within 0.01, for a positive number.
float Log2(float number) {
  const auto bits = std::bit_cast<std::int32_t>(number);
  const float fraction = static_cast<float>(bits & 0x7FFFFF) * 0x1p-23F;
  return static_cast<float>(bits) * 0x1p-23F - 127 + 0.346F * fraction * (1 - fraction);
}

// Of the values that aren't zero.
struct Size {
  double sum = 0;
  int count = 0;

  void Add(float value) {
    sum += std::abs(value);
    count += value != 0 ? 1 : 0;
  }
  [[nodiscard]] double mean() const { return count > 0 ? sum / count : 0; }
  [[nodiscard]] bool IsFarFrom(const Size& other) const {
    const double low = std::min(mean(), other.mean());
    return low > 0 && std::max(mean(), other.mean()) > kUnevenRatio * low;
  }
};

class Mapper {
 public:
  Mapper(std::span<const float> values, Detail detail) : values_(values), detail_(detail) {
    map_.reserve(values.size() / kBlockValues);
  }

  // `seams` are those inside the block.
  void AddBlock(std::size_t first, const BlockSurvey& survey, Seams seams) {
    if (survey.zeros == kBlockValues) return;
    const std::size_t end = first + kBlockValues;
    if (detail_ == Detail::kBlocks || (survey.zeros == 0 && !survey.uneven && seams.at.empty())) {
      const double live = static_cast<double>(kBlockValues - survey.zeros) / kBlockValues;
      return Append(first, end, survey.mean / live, survey.zeros > 0);
    }
    for (std::size_t index = 0; index < seams.at.size(); ++index) {
      const std::size_t seam = seams.at[index] - seams.first;
      const std::size_t next =
          index + 1 < seams.at.size() ? seams.at[index + 1] - seams.first : end;
      if (!SizeOf(first, seam).IsFarFrom(SizeOf(seam, next))) continue;
      AddPart(first, seam, survey.uneven);
      first = seam;
    }
    AddPart(first, end, survey.uneven);
  }

  Map Take() { return std::move(map_); }

 private:
  [[nodiscard]] Size SizeOf(std::size_t first, std::size_t end) const {
    Size size;
    for (std::size_t at = first; at < end; ++at) size.Add(values_[at]);
    return size;
  }

  // The stretch that would gain most from a scale far below the part's, if that pays for its
  // entries. The gain is the log of the ratio of two Laplace densities.
  [[nodiscard]] std::optional<Range> QuietStretch(std::size_t first, std::size_t end) const {
    const double mean = SizeOf(first, end).mean();
    if (mean == 0) return std::nullopt;
    std::optional<Range> best;
    double most = kBitsOfEntry;
    for (const int halvings : {3, 8}) {
      const double slope = ((1 << halvings) - 1) * std::numbers::log2e / mean;
      std::size_t from = first;
      double gain = 0;
      for (std::size_t at = first; at < end; ++at) {
        gain += values_[at] == 0 ? 0 : halvings - slope * std::abs(values_[at]);
        if (gain < -kBitsOfEntry) {
          from = at + 1;
          gain = -kBitsOfEntry;
        }
        const double saved = gain + (at + 1 == end ? kBitsOfEntry : 0);
        if (saved <= most || at + 1 - from == end - first) continue;
        most = saved;
        best = {from, at + 1 - from};
      }
    }
    return best;
  }

  // NOLINTNEXTLINE(misc-no-recursion): a block has only so many values.
  void AddPart(std::size_t first, std::size_t end, bool uneven) {
    if (first == end) return;
    const std::optional<Range> quiet = uneven ? QuietStretch(first, end) : std::nullopt;
    if (!quiet) return AddAroundZeros(first, end);
    AddPart(first, quiet->first, uneven);
    AddPart(quiet->first, quiet->end(), uneven);
    AddPart(quiet->end(), end, uneven);
  }

  void AddAroundZeros(std::size_t first, std::size_t end) {
    const Size size = SizeOf(first, end);
    const double mean = size.mean() / (size.count <= kFewValues ? kFinerForFew : 1);
    std::size_t runs = values_[first] == 0 ? 1 : 0;
    for (std::size_t at = first + 1; at < end; ++at) {
      runs += static_cast<std::size_t>(values_[at] == 0) & (values_[at - 1] != 0 ? 1U : 0U);
    }
    // A rounded value takes half a bit more for the same noise.
    const bool names_all =
        detail_ == Detail::kZeros && runs * kBitsToNameZeros <= (end - first) / 2;
    const std::size_t least_run = names_all ? 1 : kLongRunOfZeros;
    std::size_t live_end = first;  // After the last value that isn't zero.
    bool rounded = false;
    for (std::size_t at = first; at < end; ++at) {
      if (values_[at] == 0) continue;
      if (at - live_end >= least_run) {
        Append(first, live_end, mean, std::exchange(rounded, false));
        first = at;
      } else {
        rounded |= at > live_end;
      }
      live_end = at + 1;
    }
    if (end - live_end >= least_run || size.count == 0) end = live_end;
    Append(first, end, mean, rounded || end > live_end);
  }

  void Append(std::size_t first, std::size_t end, double mean, bool rounded) {
    if (first == end) return;
    const float exact = std::clamp<float>(2 * Log2(static_cast<float>(mean)) - (rounded ? 1.0F : 0),
                                          kExponentMin, kExponentMax);
    if (std::abs(exact - static_cast<float>(exponent_)) > kExponentSlack) {
      exponent_ = static_cast<int>(exact - kExponentMin + 0.5F) + kExponentMin;
    }
    map_.push_back({static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(end - first),
                    exponent_, rounded});
  }

  std::span<const float> values_;
  Detail detail_;
  Map map_;
  int exponent_ = 0;
};

void Put(Entry entry, entropy::BitWriter& out) { out.Put(1U << entry, entry + 1); }

void PutZeros(std::size_t count, entropy::BitWriter& out) {
  if (count == 0) return;
  Put(kZeros, out);
  out.PutGolomb(count - 1, kZerosOrder);
}

}  // namespace

float Segment::scale() const {
  const auto power = std::bit_cast<float>(((exponent >> 1) + 127) << 23);
  return exponent % 2 == 0 ? power : power * std::numbers::sqrt2_v<float>;
}

std::optional<Map> MapOf(std::span<const float> values, Seams seams, Detail detail) {
  std::vector<BlockSurvey> surveys(values.size() / kBlockValues);
  Survey(values, surveys);
  Mapper mapper(values, detail);
  auto seam = std::ranges::lower_bound(seams.at, seams.first);
  for (std::size_t first = 0; first < values.size(); first += kBlockValues) {
    const BlockSurvey& survey = surveys[first / kBlockValues];
    if (!std::isfinite(survey.mean)) return std::nullopt;
    while (seam != seams.at.end() && *seam <= seams.first + first) ++seam;
    const auto inside = seam;
    while (seam != seams.at.end() && *seam < seams.first + first + kBlockValues) ++seam;
    mapper.AddBlock(first, survey, {{inside, seam}, seams.first});
  }
  return mapper.Take();
}

void WriteMap(const Map& map, std::size_t count, entropy::BitWriter& out) {
  Segment last;
  std::size_t at = 0;
  for (std::size_t index = 0; index < map.size(); ++index) {
    const Segment& segment = map[index];
    PutZeros(segment.first - at, out);
    if (segment.rounded != last.rounded) Put(kOtherKind, out);
    at = segment.first + segment.count;
    if (at % kBlockValues == 0) {
      Put(kRestOfBlock, out);
    } else {
      const bool zero_follows = (index + 1 < map.size() ? map[index + 1].first : count) == at + 1;
      Put(zero_follows ? kValuesAndZero : kValues, out);
      out.Put(segment.count - 1, kCountBits);
      at += zero_follows ? 1 : 0;
    }
    out.PutSigned(segment.exponent - last.exponent);
    last = segment;
  }
  PutZeros(count - at, out);
}

std::optional<Map> ReadMap(entropy::BitReader& in, const std::byte* end, std::size_t count) {
  Map map;
  map.reserve(count / kBlockValues);
  Segment next;
  while (next.first < count) {
    const int entry = std::countr_zero(in.Peek());
    if (entry > kOtherKind || in.end() > end) return std::nullopt;
    in.Skip(entry + 1);
    if (entry == kOtherKind) {
      next.rounded = !next.rounded;
    } else if (entry == kZeros) {
      next.first += static_cast<std::uint32_t>(in.GetGolomb(kZerosOrder)) + 1;
    } else {
      const auto room = static_cast<std::uint32_t>(kBlockValues - next.first % kBlockValues);
      next.count = entry == kRestOfBlock ? room : in.Get(kCountBits) + 1;
      next.exponent += in.GetSigned();
      if (next.count > room || next.exponent < kExponentMin || next.exponent > kExponentMax) {
        return std::nullopt;
      }
      map.push_back(next);
      next.first += next.count + (entry == kValuesAndZero ? 1 : 0);
    }
  }
  if (next.first != count || in.end() > end) return std::nullopt;
  return map;
}

std::size_t PackedCount(const Map& map) {
  std::size_t count = 0;
  for (const Segment& segment : map) count += segment.count;
  return BlocksOf({0, count}).count;
}

}  // namespace headwater::dither
