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
#include <utility>

#include "base/check.h"
#include "base/layout.h"
#include "base/parallel.h"
#include "numeric/block_codec.h"
#include "numeric/dither_frame.h"
#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"
#include "numeric/quiet_stretches.h"
#include "numeric/swept_frame.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

static_assert(std::endian::native == std::endian::little, "encoded runs are little-endian");

// A run starts with its format in one byte: the bits a value, for the fixed widths.
constexpr std::size_t kHeaderBytes = 1;
constexpr int kEntropyFormat = 1;
constexpr int kSweptFormat = 6;  // Only in steps that earlier releases stored.
constexpr int kDitheredFormat = 10;
constexpr int kLeveled = 64;  // Added to a format, if each tile begins with its QuietStretches.
constexpr int kRawFormat = 32;
constexpr std::size_t kRunValuesMax = std::size_t{1} << 48;  // Keeps sizes from overflowing.
static_assert(kTileValues == entropy::kFrameValuesMax, "a tile is one frame of the entropy codec");

bool IsBlockWidth(double bits) { return bits == 2 || bits == 3 || bits == 4 || bits == 8; }

int FormatOf(Codec codec) {
  if (codec.dither && codec.bits != kRawFormat) {
    HW_CHECK(codec.bits > 0 && codec.bits <= 8);
    return kDitheredFormat;
  }
  if (codec.bits == 4 && codec.keeps_zero) return kFourBitsWithZero;
  if (codec.bits == 2 && codec.keeps_zero) return kTwoBitsWithZero;
  if (codec.bits == 5) return kFiveBitsWithZero;
  if (IsBlockWidth(codec.bits) || codec.bits == kRawFormat) return static_cast<int>(codec.bits);
  HW_CHECK(codec.bits >= kEntropyBitsMin && codec.bits < 4);
  return kEntropyFormat;
}

// A format whose tiles say how long they are.
struct Frames {
  std::size_t (*bytes)(ByteView bytes, std::size_t count);
  bool (*inspect)(ByteView& bytes, std::size_t count, double& sum_of_squares);
  bool (*add)(ByteView& bytes, float weight, std::span<float> sum);
};

std::optional<Frames> FramesOf(int format) {
  switch (format) {
    case kDitheredFormat:
      return Frames{[](ByteView bytes, std::size_t) { return dither::FrameBytes(bytes); },
                    dither::InspectFrame, dither::AddFrame};
    case kEntropyFormat:
      return Frames{[](ByteView bytes, std::size_t) { return entropy::FrameBytes(bytes); },
                    entropy::InspectFrame, entropy::AddFrame};
    case kSweptFormat:
      return Frames{entropy::SweptBytes, entropy::InspectSwept, entropy::AddSwept};
    default:
      return std::nullopt;
  }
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

std::optional<double> InspectFrames(const Frames& frames, ByteView body, std::size_t count) {
  double total = 0;
  const bool valid =
      ForEachFrame(count, [&](Range frame) { return frames.inspect(body, frame.count, total); });
  return valid && body.empty() ? std::optional(total) : std::nullopt;
}

bool AddFrames(const Frames& frames, ByteView body, float weight, std::span<float> sum) {
  const bool valid = ForEachFrame(
      sum.size(), [&](Range frame) { return frames.add(body, weight, frame.Of(sum)); });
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
  return IsBlockWidth(format) || format == kFourBitsWithZero || format == kTwoBitsWithZero ||
         format == kFiveBitsWithZero;
}

bool IsLeveled(int format) { return (format & kLeveled) != 0; }

// Of the tile of `count` values at the front of `rest`. It may be more than `rest` holds.
std::optional<std::size_t> TileBytes(int format, ByteView rest, std::size_t count) {
  const std::size_t list = IsLeveled(format) ? QuietStretches::BytesOf(rest) : 0;
  if (list > rest.size()) return std::nullopt;
  format &= ~kLeveled;
  if (format == kRawFormat) return list + count * sizeof(float);
  if (const auto frames = FramesOf(format)) return list + frames->bytes(rest.subspan(list), count);
  if (IsBlockFormat(format)) return list + BlockBodyBytes(format, count);
  return std::nullopt;
}

// Calls visit(its stretches, the rest of it, its values) on each tile of a leveled body, while that
// and the bytes are valid.
template <typename Visit>
bool ForEachLeveled(int format, ByteView body, std::size_t count, const Visit& visit) {
  const bool valid = ForEachFrame(count, [&](Range tile) {
    const auto size = TileBytes(format, body, tile.count);
    if (!size || *size > body.size()) return false;
    ByteView bytes = std::exchange(body, body.subspan(*size)).first(*size);
    const auto quiet = QuietStretches::Read(bytes, tile.count);
    return quiet &&
           visit(*quiet, CodedTile{static_cast<std::byte>(format - kLeveled), bytes}, tile);
  });
  return valid && body.empty();
}

// Gives `use` the tile's values, if it is valid.
template <typename Use>
bool Restore(const QuietStretches& quiet, CodedTile tile, std::size_t count, const Use& use) {
  const TileScratch values(count);
  if (!AddIfValid(tile, 1, *values)) return false;
  quiet.Restore(*values);
  use(*values);
  return true;
}

std::optional<double> InspectPlain(int format, ByteView body, std::size_t count) {
  if (format == kRawFormat) return InspectRaw(body, count);
  if (const auto frames = FramesOf(format)) return InspectFrames(*frames, body, count);
  if (IsBlockFormat(format)) return InspectBlocks(format, body, count);
  return std::nullopt;
}

std::optional<double> InspectBody(int format, ByteView body, std::size_t count) {
  if (!IsLeveled(format)) return InspectPlain(format, body, count);
  double total = 0;
  const auto inspect = [&](const QuietStretches& quiet, CodedTile tile, Range values) {
    if (!quiet.empty()) {
      return Restore(quiet, tile, values.count, [&](auto each) { total += SumOfSquares(each); });
    }
    const auto squares = InspectPlain(format - kLeveled, tile.body, values.count);
    total += squares.value_or(0);
    return squares.has_value();
  };
  return ForEachLeveled(format, body, count, inspect) ? std::optional(total) : std::nullopt;
}

// `add` adds a tile that has no stretches, and says whether it was valid.
template <typename Add>
bool AddLeveled(CodedTile run, float weight, std::span<float> sum, const Add& add) {
  return ForEachLeveled(std::to_integer<int>(run.format), run.body, sum.size(),
                        [&](const QuietStretches& quiet, CodedTile tile, Range values) {
                          if (quiet.empty()) return add(tile, values.Of(sum));
                          return Restore(quiet, tile, values.count, [&](auto each) {
                            AddScaled(each, weight, values.Of(sum));
                          });
                        });
}

std::size_t MaxTileBytes(Codec codec, std::size_t count) {
  const int format = FormatOf(codec);
  if (format == kDitheredFormat) return dither::MaxFrameBytes(codec.bits, count);
  const std::size_t list = codec.leveled ? QuietStretches::MaxBytes(count) : 0;
  if (format == kEntropyFormat) return list + entropy::MaxFrameBytes(codec.bits, count);
  return list + (format == kRawFormat ? count * sizeof(float) : BlockBodyBytes(format, count));
}

// With `padded`, a list of stretches takes all its room.
std::size_t EncodeTile(Codec codec, std::span<float> values, Seams seams, bool padded,
                       std::byte* out) {
  const int format = FormatOf(codec);
  if (format == kDitheredFormat) {
    return dither::EncodeFrame(codec.bits, codec.dither.value(), values, seams, out);
  }
  QuietStretches quiet;
  std::size_t size = 0;
  if (codec.leveled) {
    quiet = QuietStretches::Find(
        values, seams, format == kEntropyFormat ? std::optional(codec.bits) : std::nullopt);
    size = quiet.Write(padded ? QuietStretches::MaxBytes(values.size()) : 0, out);
  }
  quiet.Amplify(values);
  if (format == kEntropyFormat) {
    size += entropy::EncodeFrame(codec.bits, values, out + size);
  } else if (format == kRawFormat) {
    EncodeRaw(values, out + std::exchange(size, size + values.size_bytes()));
  } else {
    EncodeBlocks(format, codec.at_random, values, out + size);
    size += BlockBodyBytes(format, values.size());
  }
  quiet.Restore(values);
  return size;
}

std::size_t EncodeRun(Codec codec, std::span<float> values, Seams seams, bool padded,
                      std::span<std::byte> out) {
  HW_CHECK(values.size() % kBlockValues == 0 &&
           out.size() >= MaxEncodedBytes(codec, values.size()));
  out[0] = static_cast<std::byte>(FormatOf(codec) + (codec.leveled ? kLeveled : 0));
  return kHeaderBytes + SumOverFrames(values.size(), [&](Range tile, std::size_t before) {
           return EncodeTile(codec, tile.Of(values), {seams.at, seams.first + tile.first}, padded,
                             &out[kHeaderBytes + before]);
         });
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

}  // namespace

std::size_t MaxEncodedBytes(Codec codec, std::size_t count) {
  return kHeaderBytes + SumOverFrames(count, [&](Range tile, std::size_t /*before*/) {
           return MaxTileBytes(codec, tile.count);
         });
}

std::size_t Encode(Codec codec, std::span<float> values, std::span<std::byte> out, Seams seams) {
  return EncodeRun(codec, values, seams, /*padded=*/true, out);
}

Bytes Encode(Codec codec, std::span<float> values) {
  Bytes encoded(MaxEncodedBytes(codec, values.size()));
  encoded.resize(Encode(codec, values, encoded));
  return encoded;
}

Bytes EncodeTensors(Codec codec, std::span<float> values, Seams seams) {
  codec.keeps_zero = true;
  codec.leveled = codec.bits != kLossless.bits && !codec.dither;
  Bytes encoded(MaxEncodedBytes(codec, values.size()));
  encoded.resize(EncodeRun(codec, values, seams, /*padded=*/false, encoded));
  return encoded;
}

Result<double> Inspect(ByteView encoded, std::size_t count) {
  if (const auto squares = InspectRun(encoded, count)) return *squares;
  return Error{ErrorCode::kInvalid, std::to_string(encoded.size()) + " bytes don't decode to " +
                                        std::to_string(count) +
                                        " finite values: they hold NaN or Inf, or are malformed"};
}

Result<double> NoiseOf(ByteView encoded, std::size_t count, std::span<float> bounds) {
  HW_CHECK(bounds.empty() || bounds.size() == count);
  std::ranges::fill(bounds, 0.0F);
  const int format = encoded.empty() ? 0 : std::to_integer<int>(encoded[0]);
  double energy = 0;
  if (format == kRawFormat) return energy;
  if (format == kDitheredFormat) {
    ByteView body = encoded.subspan(kHeaderBytes);
    const bool valid = ForEachFrame(count, [&](Range tile) {
      return dither::AddFrameNoise(body, tile.count, energy,
                                   bounds.empty() ? bounds : tile.Of(bounds));
    });
    if (valid && body.empty()) return energy;
  }
  return Error{ErrorCode::kInvalid, "only a valid dithered or lossless run states its noise"};
}

void AddDecoded(ByteView encoded, float weight, std::span<float> sum) {
  HW_CHECK(!encoded.empty());
  AddDecoded({encoded[0], encoded.subspan(kHeaderBytes)}, weight, sum);
}

void AddDecoded(CodedTile tile, float weight, std::span<float> sum) {
  const int format = std::to_integer<int>(tile.format);
  const ByteView body = tile.body;
  if (const auto frames = FramesOf(format); frames || IsLeveled(format)) {
    const auto add = [weight](CodedTile plain, std::span<float> part) {
      AddDecoded(plain, weight, part);
      return true;
    };
    // If it fails, Encode was given values that aren't finite.
    if (!(frames ? AddFrames(*frames, body, weight, sum) : AddLeveled(tile, weight, sum, add))) {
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
  if (IsLeveled(format)) {
    return AddLeveled(tile, weight, sum, [weight](CodedTile plain, std::span<float> part) {
      return AddIfValid(plain, weight, part);
    });
  }
  if (const auto frames = FramesOf(format)) return AddFrames(*frames, tile.body, weight, sum);
  if (!InspectBody(format, tile.body, sum.size())) return false;
  AddDecoded(tile, weight, sum);
  return true;
}

void AppendBlocks(ByteView encoded, std::size_t count, const Blocks& kept, Bytes& out) {
  ByteView body = encoded.subspan(kHeaderBytes);
  const bool leveled = IsLeveled(std::to_integer<int>(encoded[0]));
  const QuietStretches quiet =
      leveled ? QuietStretches::Read(body, count).value().Packed(kept) : QuietStretches();
  const std::size_t list = leveled ? QuietStretches::MaxBytes(kRunValues) : 0;
  const std::size_t blocks = count / kBlockValues;
  const std::size_t block_bytes = body.size() / blocks;
  const std::size_t size = out.size();
  out.resize(size + kHeaderBytes + list + kept.count() * block_bytes);
  out[size] = encoded[0];
  std::byte* at = out.data() + size + kHeaderBytes;
  if (leveled) at += quiet.Write(list, at);
  for (std::size_t block = 0; block < blocks; ++block) {
    if (kept[block]) at = std::copy_n(&body[block * block_bytes], block_bytes, at);
  }
}

std::span<std::byte> RoomForBlocks(Codec codec, std::size_t count, std::span<std::byte> out) {
  HW_CHECK(IsBlockFormat(FormatOf(codec)) && out.size() == MaxEncodedBytes(codec, count));
  out[0] = static_cast<std::byte>(FormatOf(codec) + (codec.leveled ? kLeveled : 0));
  if (codec.leveled) QuietStretches().Write(QuietStretches::MaxBytes(count), &out[kHeaderBytes]);
  return out.last(BlockBodyBytes(FormatOf(codec), count));
}

std::optional<ByteView> BlocksIn(Codec codec, ByteView encoded, std::size_t count) {
  const std::optional<CodedTile> tile = Unleveled(encoded, count);
  if (!tile || std::to_integer<int>(tile->format) != FormatOf(codec)) return std::nullopt;
  return tile->body;
}

std::optional<CodedTile> Unleveled(ByteView encoded, std::size_t count) {
  CodedTile tile{encoded.front() & ~std::byte{kLeveled}, encoded.subspan(kHeaderBytes)};
  if (tile.format == encoded.front()) return tile;
  const auto quiet = QuietStretches::Read(tile.body, count);
  return quiet && quiet->empty() ? std::optional(tile) : std::nullopt;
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
