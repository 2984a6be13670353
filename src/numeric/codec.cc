#include "numeric/codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <optional>
#include <string>

#include "base/check.h"
#include "base/layout.h"
#include "base/parallel.h"
#include "numeric/block_codec.h"
#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"
#include "numeric/quiet_stretches.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

static_assert(std::endian::native == std::endian::little, "encoded runs are little-endian");

// A run starts with its format in one byte: the bits a value, for the fixed widths.
constexpr std::size_t kHeaderBytes = 1;
constexpr int kEntropyFormat = 1;
constexpr int kLeveledFormat = 6;  // Each frame comes after its QuietStretches.
constexpr int kRawFormat = 32;
constexpr std::size_t kRunValuesMax = std::size_t{1} << 48;  // Keeps sizes from overflowing.
static_assert(kTileValues == entropy::kFrameValuesMax, "a tile is one frame of the entropy codec");

bool IsBlockWidth(double bits) { return bits == 2 || bits == 3 || bits == 4 || bits == 8; }

int FormatOf(Codec codec) {
  if (codec.bits == 4 && codec.keeps_zero) return kFourBitsWithZero;
  if (codec.bits == 2 && codec.keeps_zero) return kTwoBitsWithZero;
  if (IsBlockWidth(codec.bits) || codec.bits == kRawFormat) return static_cast<int>(codec.bits);
  HW_CHECK(codec.bits >= kEntropyBitsMin && codec.bits < 4);
  return kEntropyFormat;
}

// Cuts a run into the fewest frames, of about equal length. Stops once visit(frame) is false.
template <typename Visit>
bool ForEachFrame(std::size_t count, const Visit& visit) {
  std::size_t first = 0;
  for (std::size_t left = (count + entropy::kFrameValuesMax - 1) / entropy::kFrameValuesMax;
       left > 0; --left) {
    const Range frame{first, (count - first) / kBlockValues / left * kBlockValues};
    if (!visit(frame)) return false;
    first = frame.end();
  }
  return true;
}

// Adds up size_of(frame, the sum so far).
template <typename SizeOf>
std::size_t SumOverFrames(std::size_t count, const SizeOf& size_of) {
  std::size_t size = 0;
  ForEachFrame(count, [&](Range frame) {
    size += size_of(frame, size);
    return true;
  });
  return size;
}

bool IsEntropyFormat(int format) { return format == kEntropyFormat || format == kLeveledFormat; }

std::optional<QuietStretches> ReadStretches(int format, ByteView& bytes, std::size_t count) {
  return format == kLeveledFormat ? QuietStretches::Read(bytes, count) : QuietStretches();
}

// Takes a frame off the front of `bytes`, and gives `use` its values.
template <typename Use>
bool DecodeLeveled(const QuietStretches& quiet, ByteView& bytes, std::size_t count,
                   const Use& use) {
  const TileScratch values(count);
  if (!entropy::AddFrame(bytes, 1, *values)) return false;
  quiet.Restore(*values);
  use(*values);
  return true;
}

std::optional<double> InspectFrames(int format, ByteView body, std::size_t count) {
  double total = 0;
  const bool valid = ForEachFrame(count, [&](Range frame) {
    const auto quiet = ReadStretches(format, body, frame.count);
    if (!quiet || quiet->empty()) return quiet && entropy::InspectFrame(body, frame.count, total);
    return DecodeLeveled(*quiet, body, frame.count,
                         [&](auto values) { total += SumOfSquares(values); });
  });
  return valid && body.empty() ? std::optional(total) : std::nullopt;
}

bool AddFrames(int format, ByteView body, float weight, std::span<float> sum) {
  const bool valid = ForEachFrame(sum.size(), [&](Range frame) {
    const auto quiet = ReadStretches(format, body, frame.count);
    if (!quiet || quiet->empty()) return quiet && entropy::AddFrame(body, weight, frame.Of(sum));
    return DecodeLeveled(*quiet, body, frame.count,
                         [&](auto values) { AddScaled(values, weight, frame.Of(sum)); });
  });
  return valid && body.empty();
}

// A block at a time, so that it is zeroed while it is in the cache.
void EncodeRaw(std::span<float> values, std::byte* body) {
  for (std::size_t at = 0; at < values.size(); at += kBlockValues) {
    std::memcpy(body + at * sizeof(float), &values[at], kBlockValues * sizeof(float));
    std::fill_n(&values[at], kBlockValues, 0.0F);
  }
}

// Calls visit(index, values) on aligned copies of raw values, which may lie at any address.
template <typename Visit>
void ForEachRawTile(ByteView body, const Visit& visit) {
  alignas(64) std::array<float, 1024> tile;
  const std::size_t count = body.size() / sizeof(float);
  for (std::size_t at = 0; at < count; at += tile.size()) {
    const std::span<float> values(tile.data(), std::min(tile.size(), count - at));
    std::memcpy(values.data(), &body[at * sizeof(float)], values.size_bytes());
    visit(at, values);
  }
}

std::optional<double> InspectRaw(ByteView body, std::size_t count) {
  if (body.size() != count * sizeof(float)) return std::nullopt;
  double total = 0;
  ForEachRawTile(body, [&](std::size_t /*at*/, auto values) { total += SumOfSquares(values); });
  return std::isfinite(total) ? std::optional(total) : std::nullopt;
}

bool IsBlockFormat(int format) {
  return IsBlockWidth(format) || format == kFourBitsWithZero || format == kTwoBitsWithZero;
}

std::optional<double> InspectBody(int format, ByteView body, std::size_t count) {
  if (format == kRawFormat) return InspectRaw(body, count);
  if (IsEntropyFormat(format)) return InspectFrames(format, body, count);
  if (IsBlockFormat(format)) return InspectBlocks(format, body, count);
  return std::nullopt;
}

std::optional<double> InspectRun(ByteView encoded, std::size_t count) {
  if (encoded.size() < kHeaderBytes || count % kBlockValues != 0 || count > kRunValuesMax)
    return std::nullopt;
  const int format = std::to_integer<int>(encoded[0]);
  if (count <= kTileValues) return InspectBody(format, encoded.subspan(kHeaderBytes), count);

  const std::vector<ByteView> bodies = SplitIntoTiles(encoded, count);
  if (bodies.empty()) return std::nullopt;
  const std::vector<Range> tiles = CutIntoTiles(count);
  std::vector<double> squares(tiles.size());
  ParallelFor(ThreadsForPass(count), tiles.size(), [&](std::size_t tile) {
    squares[tile] = InspectBody(format, bodies[tile], tiles[tile].count).value_or(NAN);
  });
  const double total = std::accumulate(squares.begin(), squares.end(), 0.0);
  return std::isnan(total) ? std::nullopt : std::optional(total);
}

// Of the tile of `count` values at the front of `rest`. It may be more than `rest` holds.
std::optional<std::size_t> TileBytes(int format, ByteView rest, std::size_t count) {
  if (format == kRawFormat) return count * sizeof(float);
  if (ByteView frame = rest; IsEntropyFormat(format) && ReadStretches(format, frame, count)) {
    return rest.size() - frame.size() + entropy::FrameBytes(frame);
  }
  if (IsBlockFormat(format)) return BlockBodyBytes(format, count);
  return std::nullopt;
}

}  // namespace

std::size_t MaxEncodedBytes(Codec codec, std::size_t count) {
  const int format = FormatOf(codec);
  if (format == kRawFormat) return kHeaderBytes + count * sizeof(float);
  if (format != kEntropyFormat) return kHeaderBytes + BlockBodyBytes(format, count);
  return kHeaderBytes + SumOverFrames(count, [&](Range frame, std::size_t /*before*/) {
           return entropy::MaxFrameBytes(codec.bits, frame.count);
         });
}

std::size_t Encode(Codec codec, std::span<float> values, std::span<std::byte> out) {
  const std::size_t size = MaxEncodedBytes(codec, values.size());
  HW_CHECK(values.size() % kBlockValues == 0 && out.size() >= size);
  const int format = FormatOf(codec);
  out[0] = static_cast<std::byte>(format);
  std::byte* body = out.data() + kHeaderBytes;
  if (format == kEntropyFormat) {
    return kHeaderBytes + SumOverFrames(values.size(), [&](Range frame, std::size_t before) {
             return entropy::EncodeFrame(codec.bits, frame.Of(values), body + before);
           });
  }
  if (format == kRawFormat) {
    EncodeRaw(values, body);
  } else {
    EncodeBlocks(format, values, body);
  }
  return size;
}

Bytes Encode(Codec codec, std::span<float> values) {
  Bytes encoded(MaxEncodedBytes(codec, values.size()));
  encoded.resize(Encode(codec, values, encoded));
  return encoded;
}

Bytes EncodeTensors(Codec codec, std::span<float> values, std::span<const std::uint64_t> seams,
                    std::uint64_t first) {
  if (FormatOf(codec) != kEntropyFormat) return Encode({codec.bits, /*keeps_zero=*/true}, values);
  Bytes encoded(kHeaderBytes, std::byte{kLeveledFormat});
  ForEachFrame(values.size(), [&](Range frame) {
    const auto quiet = QuietStretches::Find(frame.Of(values), first + frame.first, seams);
    quiet.AppendTo(encoded);
    const std::size_t before = encoded.size();
    encoded.resize(before + entropy::MaxFrameBytes(codec.bits, frame.count));
    quiet.Amplify(frame.Of(values));
    encoded.resize(before + entropy::EncodeFrame(codec.bits, frame.Of(values), &encoded[before]));
    quiet.Restore(frame.Of(values));
    return true;
  });
  return encoded;
}

Result<double> Inspect(ByteView encoded, std::size_t count) {
  if (const auto squares = InspectRun(encoded, count)) return *squares;
  return Error{ErrorCode::kInvalid, std::to_string(encoded.size()) + " bytes don't decode to " +
                                        std::to_string(count) +
                                        " finite values: they hold NaN or Inf, or are malformed"};
}

void AddDecoded(ByteView encoded, float weight, std::span<float> sum) {
  HW_CHECK(!encoded.empty());
  AddDecoded({encoded[0], encoded.subspan(kHeaderBytes)}, weight, sum);
}

void AddDecoded(CodedTile tile, float weight, std::span<float> sum) {
  const int format = std::to_integer<int>(tile.format);
  const ByteView body = tile.body;
  if (IsEntropyFormat(format)) {
    // If it fails, Encode was given values that aren't finite.
    if (!AddFrames(format, body, weight, sum)) {
      std::ranges::fill(sum, std::numeric_limits<float>::quiet_NaN());
    }
    return;
  }
  HW_CHECK(body.size() ==
           (format == kRawFormat ? sum.size_bytes() : BlockBodyBytes(format, sum.size())));
  if (format == kRawFormat) {
    ForEachRawTile(body, [&](std::size_t at, auto values) {
      AddScaled(values, weight, sum.subspan(at, values.size()));
    });
  } else {
    AddBlocks(format, body.data(), weight, sum);
  }
}

bool AddIfValid(ByteView encoded, float weight, std::span<float> sum) {
  return !encoded.empty() && AddIfValid({encoded[0], encoded.subspan(kHeaderBytes)}, weight, sum);
}

bool AddIfValid(CodedTile tile, float weight, std::span<float> sum) {
  const int format = std::to_integer<int>(tile.format);
  if (IsEntropyFormat(format)) return AddFrames(format, tile.body, weight, sum);
  if (!InspectBody(format, tile.body, sum.size())) return false;
  AddDecoded(tile, weight, sum);
  return true;
}

std::vector<Range> CutIntoTiles(std::size_t count) {
  std::vector<Range> tiles;
  ForEachFrame(count, [&](Range frame) {
    tiles.push_back(frame);
    return true;
  });
  return tiles;
}

Bytes JoinTiles(std::span<const Bytes> tiles) {
  HW_CHECK(!tiles.empty());
  std::size_t size = kHeaderBytes;
  for (const Bytes& tile : tiles) size += tile.size() - kHeaderBytes;
  Bytes run(size);
  run[0] = tiles.front()[0];
  std::byte* end = run.data() + kHeaderBytes;
  for (const Bytes& tile : tiles) {
    HW_CHECK(tile[0] == run[0]);
    end = std::copy_n(tile.data() + kHeaderBytes, tile.size() - kHeaderBytes, end);
  }
  return run;
}

std::vector<ByteView> SplitIntoTiles(ByteView encoded, std::size_t count) {
  if (encoded.empty()) return {};
  ByteView rest = encoded.subspan(kHeaderBytes);
  std::vector<ByteView> bodies;
  const bool fits = ForEachFrame(count, [&](Range tile) {
    const auto size = TileBytes(std::to_integer<int>(encoded[0]), rest, tile.count);
    if (!size || *size > rest.size()) return false;
    bodies.push_back(rest.first(*size));
    rest = rest.subspan(*size);
    return true;
  });
  return fits && rest.empty() ? bodies : std::vector<ByteView>();
}

}  // namespace headwater
