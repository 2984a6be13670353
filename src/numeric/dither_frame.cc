#include "numeric/dither_frame.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <optional>

#include "base/check.h"
#include "base/digest.h"
#include "numeric/dither_kernels.h"
#include "numeric/dither_levels.h"
#include "numeric/dither_map.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater::dither {
namespace {

// The plain bits, the codes, and the planes.
constexpr std::size_t kStreams = kCodeStreams + 2;

struct Header {
  std::array<std::uint16_t, 2> seed{};
  std::uint16_t coarseness = 0;  // As a bf16.
  std::array<std::uint16_t, kStreams> stream_bytes{};
};

// About 10 bits a value. A frame with few values leaves the rest of its room unused.
constexpr float kCoarsenessMin = 0x1p-8F;
constexpr float kCoarsenessMax = 0x1p15F;

// So much of a map comes on top of the target, for the sake of short frames.
constexpr double kFreeMapBytes = 24;
constexpr double kAimedShare = 0.99;
// The rest is shared equally, since a value's noise must stay below its size if it is to fade.
constexpr double kShareForLoud = 0.15;
constexpr std::size_t kTrialChunks = 32;
constexpr int kTrialsMax = 8;

float Widened(std::uint16_t coarseness) {
  return std::bit_cast<float>(std::uint32_t{coarseness} << 16);
}

std::uint16_t Narrowed(double coarseness) {
  const auto within = std::clamp<double>(coarseness, kCoarsenessMin, kCoarsenessMax);
  return (std::bit_cast<std::uint32_t>(static_cast<float>(within)) + 0x8000) >> 16;
}

std::uint32_t SeedOf(const Header& header) { return std::bit_cast<std::uint32_t>(header.seed); }

Header HeaderOf(ByteView bytes) {
  Header header;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

double TargetBytes(double bits, std::size_t count) {
  return std::max(bits, kDitherBitsMin) * static_cast<double>(count) / 8;
}

// The coarseness at which Gaussian values take `bits`.
double UsualCoarseness(double bits) {
  const double variance = std::exp2(2 * std::min(bits, 16.0)) / 17.08 - 1.0 / 12;
  return 1.25 / std::max({std::sqrt(std::max(0.0, variance)), std::min(bits, 1.0) / 2.7, 0.01});
}

// Each thread keeps its own, so that it stays in its cache.
std::span<std::byte> Room(std::size_t size) {
  thread_local Bytes room;
  if (room.size() < size) room.resize(size);
  return room;
}

class Encoder {
 public:
  // The plain stream may be far the longest, so it lies last.
  explicit Encoder(std::size_t count)
      : stream_room_(count + kChunkBytesMax),
        room_(Room(kStreams * stream_room_ + count * kMapBytesMax +
                   count / kBlockValues * kChunkBytesMax)
                  .data()) {}

  // Returns its bytes.
  double Begin(const Map& map, std::size_t count) {
    after_map_ = entropy::BitWriter(stream(0));
    WriteMap(map, count, after_map_);
    return static_cast<double>(after_map_.end() - stream(0));
  }

  // Replaces all that follows the map, and returns the bits a value that it took.
  double Write(std::span<const float> numbers, std::size_t stride, std::span<float> levels) {
    Writers out{.plain = after_map_, .planes = stream(kStreams - 1)};
    for (std::size_t index = 0; index < kCodeStreams; ++index) {
      out.codes[index] = entropy::BitWriter(stream(index + 1));
    }
    WriteLevels(numbers, 1 / coarseness(), stride, SeedOf(header), out, levels);
    sizes_.front() = out.plain.end() - stream(0);
    for (std::size_t index = 0; index < kCodeStreams; ++index) {
      sizes_[index + 1] = out.codes[index].end() - stream(index + 1);
    }
    sizes_.back() = out.planes - stream(kStreams - 1);
    const std::size_t chunks = (numbers.size() / kBlockValues + stride - 1) / stride;
    return 8.0 * static_cast<double>(size() - sizeof header - (after_map_.end() - stream(0))) /
           static_cast<double>(std::max<std::size_t>(chunks, 1) * kBlockValues);
  }

  std::size_t Finish(std::byte* out) {
    std::byte* at = out + sizeof header;
    for (std::size_t index = 0; index < kStreams; ++index) {
      HW_CHECK(sizes_[index] <= UINT16_MAX);
      header.stream_bytes[index] = static_cast<std::uint16_t>(sizes_[index]);
      at = std::copy_n(stream(index), sizes_[index], at);
    }
    std::memcpy(out, &header, sizeof header);
    return size();
  }

  [[nodiscard]] float coarseness() const { return Widened(header.coarseness); }
  [[nodiscard]] std::size_t size() const {
    return std::accumulate(sizes_.begin(), sizes_.end(), sizeof header);
  }

  Header header;

 private:
  [[nodiscard]] std::byte* stream(std::size_t index) const {
    return room_ + (kStreams - 1 - index) * stream_room_;
  }

  std::size_t stream_room_;
  std::byte* room_;
  entropy::BitWriter after_map_;
  std::array<std::size_t, kStreams> sizes_{};
};

// A frame whose map is read. It lives in the thread's room, with slack for reads past its end.
class Decoder {
 public:
  static std::optional<Decoder> Take(ByteView& bytes, std::size_t count) {
    Decoder frame;
    frame.header_ = HeaderOf(bytes);
    const std::size_t size = FrameBytes(bytes);
    const float coarseness = frame.coarseness();
    if (size > bytes.size() || !(coarseness >= kCoarsenessMin && coarseness <= kCoarsenessMax)) {
      return std::nullopt;
    }
    std::byte* room = Room(size + 2 * kChunkBytesMax).data();
    std::memcpy(room, std::exchange(bytes, bytes.subspan(size)).data(), size);
    frame.edges_[0] = room + sizeof(Header);
    for (std::size_t index = 0; index < kStreams; ++index) {
      frame.edges_[index + 1] = frame.edges_[index] + frame.header_.stream_bytes[index];
    }
    frame.plain_ = entropy::BitReader(frame.edges_[0]);
    std::optional<Map> map = ReadMap(frame.plain_, frame.edges_[1], count);
    if (!map) return std::nullopt;
    frame.map_ = *std::move(map);
    return frame;
  }

  // Changes `sum` only if the frame is valid.
  [[nodiscard]] bool Add(float weight, std::span<float> sum) const {
    Readers in{.plain = plain_, .planes = edges_[kStreams - 1]};
    for (std::size_t index = 0; index < kCodeStreams; ++index) {
      in.codes[index] = entropy::BitReader(edges_[index + 1]);
    }
    const TileScratch levels(PackedCount(map_), TileScratch::kUnset);
    if (!ReadLevels(in, edges_.back(), SeedOf(header_), *levels)) return false;
    for (std::size_t index = 0; index < kCodeStreams; ++index) {
      if (in.codes[index].end() != edges_[index + 2]) return false;
    }
    if (in.plain.end() != edges_[1] || in.planes != edges_.back()) return false;
    AddLevels(map_, *levels, coarseness(), weight, sum);
    return true;
  }

  [[nodiscard]] const Map& map() const { return map_; }
  [[nodiscard]] float coarseness() const { return Widened(header_.coarseness); }

 private:
  Header header_;
  std::array<const std::byte*, kStreams + 1> edges_{};
  entropy::BitReader plain_;
  Map map_;
};

}  // namespace

// The root is four times the spread that the dither gives the size.
std::size_t MaxFrameBytes(double bits, std::size_t count) {
  const double slack = kFreeMapBytes + kStreams + 0.6 * std::sqrt(static_cast<double>(count));
  return sizeof(Header) + static_cast<std::size_t>(TargetBytes(bits, count) + slack);
}

std::size_t EncodeFrame(double bits, std::uint64_t seed, std::span<float> values, Seams seams,
                        std::byte* out) {
  const double target = TargetBytes(bits, values.size());
  Encoder encoder(values.size());
  Map map;
  double map_bytes = 0;
  bool uneven = false;  // Then no sample tells the frame's size.
  for (const Detail detail : {Detail::kZeros, Detail::kSizes, Detail::kBlocks}) {
    std::optional<Map> found = MapOf(values, seams, detail);
    if (!found) {
      std::ranges::fill(values, 0.0F);
      return encoder.Finish(out);  // With no coarseness, it is not valid.
    }
    map = *std::move(found);
    uneven = FavourLoud(kShareForLoud * 8 * target, map);
    map_bytes = encoder.Begin(map, values.size());
    if (map_bytes <= target / 3 + kFreeMapBytes) break;
  }
  const std::size_t count = PackedCount(map);
  const TileScratch numbers(count, TileScratch::kUnset);
  const TileScratch levels(count, TileScratch::kUnset);
  Pack(map, values, *numbers);

  const double aim = 8 * (kAimedShare * target - std::max(0.0, map_bytes - kFreeMapBytes)) /
                     static_cast<double>(std::max(count, kBlockValues));
  encoder.header.coarseness = Narrowed(UsualCoarseness(aim));
  std::array<std::uint64_t, 3> draw{seed, seams.first, 0};
  // Returns the factor on the coarseness that would have met the aim.
  const auto attempt = [&](std::size_t stride) {
    ++draw.back();
    const Digest drawn = DigestOf(std::as_bytes(std::span(draw)));
    std::memcpy(encoder.header.seed.data(), &drawn.low, sizeof encoder.header.seed);
    return UsualCoarseness(aim) / UsualCoarseness(encoder.Write(*numbers, stride, *levels));
  };
  const auto correct = [&](double factor) {
    const std::uint16_t corrected = Narrowed(encoder.coarseness() * factor);
    return std::exchange(encoder.header.coarseness, corrected) != corrected;
  };
  // Each trial has a dither of its own. A step that was chosen to suit the frame's dither would
  // bias its errors, so the room has slack, and a second attempt at the whole frame is rare.
  const std::size_t stride = uneven ? 1 : (count / kBlockValues / kTrialChunks) | 1U;
  for (int trial = 0; trial < kTrialsMax; ++trial) {
    const double factor = attempt(stride);
    if (!correct(factor) || std::abs(factor - 1) < 0.08) break;
  }
  for (double least = 1.02;; least *= least) {
    const double factor = attempt(1);
    if (encoder.size() <= MaxFrameBytes(bits, values.size())) break;
    correct(std::max(factor, least));
  }
  AddLevels(map, *levels, encoder.coarseness(), -1, values);
  return encoder.Finish(out);
}

std::size_t FrameBytes(ByteView bytes) {
  const Header header = HeaderOf(bytes);
  std::size_t size = sizeof header;
  for (std::size_t index = 0; index < kStreams; ++index) size += header.stream_bytes[index];
  return size;
}

bool InspectFrame(ByteView& bytes, std::size_t count, double& sum_of_squares) {
  const TileScratch values(count);
  if (!AddFrame(bytes, 1, *values)) return false;
  sum_of_squares += SumOfSquares(*values);
  return true;
}

bool AddFrame(ByteView& bytes, float weight, std::span<float> sum) {
  const std::optional<Decoder> frame = Decoder::Take(bytes, sum.size());
  return frame && frame->Add(weight, sum);
}

bool AddFrameNoise(ByteView& bytes, std::size_t count, double& energy, std::span<float> bounds) {
  const std::optional<Decoder> frame = Decoder::Take(bytes, count);
  if (!frame) return false;
  for (const Segment& segment : frame->map()) {
    const double step = static_cast<double>(frame->coarseness()) * segment.scale();
    energy += segment.count * step * step / (segment.rounded ? 4 : 12);
    if (bounds.empty()) continue;
    std::ranges::fill(bounds.subspan(segment.first, segment.count),
                      static_cast<float>(segment.rounded ? step : step / 2));
  }
  return true;
}

}  // namespace headwater::dither
