#include "numeric/dither_map.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <numbers>

#include "numeric/dither_kernels.h"

namespace headwater::dither {
namespace {

// Nothing decodes to a denormal, so nothing depends on a thread's flush-to-zero mode.
constexpr int kExponentMin = -180;
constexpr int kExponentMax = 250;
// A segment keeps the last one's exponent while its own is this close, which saves bits.
constexpr float kExponentSlack = 0.65F;

// Tensors that differ by less than this share a scale.
constexpr float kUnevenRatio = 4;
constexpr double kBitsOfEntry = 14;

// A few values by themselves, such as a rare change, get a finer step for little more than their
// entries take anyway. Narrow rows of uneven sizes don't, or they would take the others' bits.
constexpr std::size_t kFewValues = 16;
constexpr float kFinerForFew = 8;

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

// The first that is set from `first` on, or the size.
std::size_t FirstFrom(std::size_t first, const Flags& flags) {
  const Flags later = flags >> first;
  const std::uint64_t low = (later & Flags(UINT64_MAX)).to_ullong();
  const std::size_t at =
      low != 0 ? std::countr_zero(low) : 64 + std::countr_zero((later >> 64).to_ullong());
  return std::min(first + at, flags.size());
}

bool AreFarApart(float one, float other) {
  const float low = std::min(one, other);
  return low > 0 && std::max(one, other) > kUnevenRatio * low;
}

// Indexes count from the start of the block that is being mapped.
class Mapper {
 public:
  Mapper(std::span<const float> values, Detail detail) : values_(values), detail_(detail) {
    map_.reserve(values.size() / kBlockValues);
  }

  // `seams` are those inside the block.
  void AddBlock(std::size_t start, const BlockSurvey& survey, Seams seams) {
    if (survey.live.none()) return;
    start_ = start;
    survey_ = survey;
    if (detail_ == Detail::kBlocks || (survey.live.all() && !survey.uneven && seams.at.empty())) {
      return Append(0, kBlockValues, MeanOf(0, kBlockValues), !survey.live.all());
    }
    const auto seam_at = [&](std::size_t index) {
      return index < seams.at.size() ? seams.at[index] - seams.first - start : kBlockValues;
    };
    std::size_t first = 0;
    for (std::size_t index = 0; index < seams.at.size(); ++index) {
      const std::size_t seam = seam_at(index);
      if (!AreFarApart(MeanOf(first, seam), MeanOf(seam, seam_at(index + 1)))) continue;
      AddPart(first, seam);
      first = seam;
    }
    AddPart(first, kBlockValues);
  }

  Map Take() { return std::move(map_); }

 private:
  [[nodiscard]] float MagnitudeAt(std::size_t at) const { return std::abs(values_[start_ + at]); }

  [[nodiscard]] Flags LiveIn(std::size_t first, std::size_t end) const {
    return survey_.live & (~Flags() << first) & ~(~Flags() << end);
  }

  // Of the magnitudes that aren't zero.
  [[nodiscard]] float MeanOf(std::size_t first, std::size_t end) const {
    double sum = 0;
    if (end - first == kBlockValues) {
      if (survey_.live.all()) return survey_.mean;
      sum = static_cast<double>(survey_.mean) * kBlockValues;
    } else {
      for (std::size_t at = first; at < end; ++at) sum += MagnitudeAt(at);
    }
    const auto live = static_cast<double>(LiveIn(first, end).count());
    return static_cast<float>(std::min<double>(sum / std::max(live, 1.0), FLT_MAX));
  }

  // The stretch that would gain most from a scale far below the part's, if that pays for its
  // entries. The gain is the log of the ratio of two Laplace densities.
  [[nodiscard]] std::optional<Range> QuietStretch(std::size_t first, std::size_t end,
                                                  double mean) const {
    std::optional<Range> best;
    double most = kBitsOfEntry;
    for (const int halvings : {3, 8}) {
      const double slope = ((1 << halvings) - 1) * std::numbers::log2e / mean;
      // A stretch's gain is how far the running sum has risen since its lowest point.
      double sum = 0;
      double lowest = 0;
      std::size_t from = first;
      for (std::size_t at = first; at < end; ++at) {
        sum += MagnitudeAt(at) == 0 ? 0 : halvings - slope * MagnitudeAt(at);
        from = sum + kBitsOfEntry < lowest ? at + 1 : from;
        lowest = std::min(lowest, sum + kBitsOfEntry);
        const double saved = sum - lowest + (at + 1 == end ? kBitsOfEntry : 0);
        if (saved <= most || at + 1 - from == end - first) continue;
        most = saved;
        best = {from, at + 1 - from};
      }
    }
    return best;
  }

  // NOLINTNEXTLINE(misc-no-recursion): a block has only so many values.
  void AddPart(std::size_t first, std::size_t end, bool is_whole = true) {
    if (LiveIn(first, end).none()) return;
    const float mean = MeanOf(first, end);
    const auto quiet = survey_.uneven && mean > 0 ? QuietStretch(first, end, mean) : std::nullopt;
    const bool are_few = is_whole && LiveIn(first, end).count() <= kFewValues;
    if (!quiet) return AddAroundZeros(first, end, are_few ? mean / kFinerForFew : mean);
    AddPart(first, quiet->first, /*is_whole=*/false);
    AddPart(quiet->first, quiet->end(), /*is_whole=*/false);
    AddPart(quiet->end(), end, /*is_whole=*/false);
  }

  void AddAroundZeros(std::size_t first, std::size_t end, float mean) {
    const Flags live = LiveIn(first, end);
    const Flags zeros = (~Flags() << first) & ~(~Flags() << end) & ~live;
    // A rounded value takes half a bit more for the same noise.
    const std::size_t runs = (zeros & ~(zeros << 1)).count();
    const bool names_all =
        detail_ == Detail::kZeros && runs * kBitsToNameZeros <= (end - first) / 2;
    Flags named = zeros;  // Where a run of zeros that is long enough begins.
    for (std::size_t length = 1; !names_all && length < kLongRunOfZeros; length *= 2) {
      named &= named >> std::min(length, kLongRunOfZeros - length);
    }
    while (first < end) {
      const std::size_t gap = std::min(end, FirstFrom(first, named));
      Append(first, gap, mean, FirstFrom(first, zeros) < gap);
      first = FirstFrom(gap, live);
    }
  }

  void Append(std::size_t first, std::size_t end, float mean, bool rounded) {
    if (first == end) return;
    const float exact =
        std::clamp<float>(2 * Log2(mean) - (rounded ? 1.0F : 0), kExponentMin, kExponentMax);
    if (std::abs(exact - static_cast<float>(exponent_)) > kExponentSlack) {
      exponent_ = static_cast<int>(std::lrint(exact));
    }
    map_.push_back({static_cast<std::uint32_t>(start_ + first),
                    static_cast<std::uint32_t>(end - first), exponent_, rounded});
  }

  std::span<const float> values_;
  Detail detail_;
  std::size_t start_ = 0;
  BlockSurvey survey_;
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

bool FavourLoud(double bits, Map& map) {
  static constexpr int kMostLowered = 6;
  constexpr double kBitsToLower = 0.45;  // For a value, by one.
  const auto lowered = [](const Segment& segment, int level) {
    return std::clamp(segment.exponent - level, 0, kMostLowered);
  };
  const auto costs_too_much = [&](int level) {
    std::size_t times = 0;
    for (const Segment& segment : map) times += segment.count * lowered(segment, level);
    return kBitsToLower * static_cast<double>(times) > bits;
  };
  if (map.empty()) return false;
  const auto [low, high] = std::ranges::minmax(map, {}, &Segment::exponent);
  int level = high.exponent;
  while (level > low.exponent && !costs_too_much(level - 1)) --level;
  for (Segment& segment : map) segment.exponent -= lowered(segment, level);
  return high.exponent - level > 2;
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
