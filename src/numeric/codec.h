// Turns runs of values into few bits, and back. Every result has the same bits on every CPU.
//
// A run's length is a multiple of kBlockValues. An encoded run says which codec made it, so a
// receiver needs no setting. Work through a long vector in runs that fit the cache: calls on the
// same run then cost one trip to memory between them.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "base/runs.h"
#include "headwater/result.h"

namespace headwater {

struct Codec {
  // 2, 3, 4, 5 or 8 bits a value with a bf16 scale for each block, or 32 for lossless. From 5 bits
  // up, a zero decodes to exactly zero. So does a block of zeros at any width.
  //
  // Any other number from kEntropyBitsMin up to 4 is a target average for the entropy codec, which
  // sketches use. It has the least error, and so decodes to less than the values' full size. Its
  // runs vary in size, a zero decodes to zero, and only its decoding is the same on every CPU.
  double bits = 32;
  // Only at 2 and 4 bits: gives up one of the levels, so that a zero decodes to exactly zero.
  bool keeps_zero = false;
  // Keeps a tensor from starving beside far larger ones, as numeric/quiet_stretches.h describes.
  bool leveled = false;
  // For Feedback: takes back only half of the last noise, as sites undo the rest.
  bool half_feedback = false;
  // Chooses the dithered codec, at any `bits` up to 8 as a target average, and seeds its dither. No
  // two runs that are summed may have one seed and one Seams::first. A value's error is zero on
  // average, whatever the values are, and a zero decodes to zero.
  std::optional<std::uint64_t> dither;
  // Only for a block codec of 4 bits or more that keeps zeros: rounds up or down at random, so that
  // a value decodes to itself on average, to within a 128th of itself or of a step. That doubles
  // the error's squares.
  bool at_random = false;
};

// Where tensors begin in a vector, ascending, and where in it a run begins.
struct Seams {
  std::span<const std::uint64_t> at;
  std::uint64_t first = 0;
};

inline constexpr Codec kLossless{32};
inline constexpr double kEntropyBitsMin = 0.05;
// The dithered codec takes this many if it is asked for fewer.
inline constexpr double kDitherBitsMin = 0.5;

// The codec of one run between a site and its hub. It keeps zeros, which is what a rank sends for
// values that it doesn't hold. A block of buffers mixes sizes too far apart for any lossy codec: a
// count of batches would drown the variances beside it.
inline Codec LanCodec(Codec codec, bool buffers) {
  if (buffers || codec.bits == kLossless.bits) return kLossless;
  return {.bits = codec.bits, .keeps_zero = true, .leveled = true, .at_random = codec.at_random};
}

// The codec that a message orders for a delta or a step.
template <typename Order>
Codec CodecOf(const Order& order, std::uint64_t seed) {
  return {.bits = order.bits(), .half_feedback = order.half_feedback(), .dither = seed};
}

// The codec of one shard between hubs. Running statistics must stay exact: a rounding error could
// make a variance negative.
inline Codec WanCodec(const Layout& layout, std::uint32_t shard, Codec codec) {
  return layout.holds_buffers(shard) ? kLossless : codec;
}

// The most that Encode writes for `count` values. At a fixed width, exactly what it writes.
std::size_t MaxEncodedBytes(Codec codec, std::size_t count);

// Encodes `values` into `out`, and leaves in them what the encoding missed: the error feedback.
// Returns the bytes written. Values that aren't finite give a run that Inspect refuses.
std::size_t Encode(Codec codec, std::span<float> values, std::span<std::byte> out,
                   Seams seams = {});
Bytes Encode(Codec codec, std::span<float> values);

// Encode for a run between hubs. It keeps zeros and is leveled, in no more bytes than that needs.
Bytes EncodeTensors(Codec codec, std::span<float> values, Seams seams);

// What a dithered or lossless run says of its error against the values that were encoded. Returns
// the expected sum of squares, or a bound on that where many values were zero. Unless `bounds` is
// empty, it gets the most that each value is off by, apart from the rounding of floats.
Result<double> NoiseOf(ByteView encoded, std::size_t count, std::span<float> bounds = {});

// Checks bytes from a peer: they must decode to exactly `count` finite values. Returns the sum of
// their squares.
Result<double> Inspect(ByteView encoded, std::size_t count);

// sum += weight * decoded. The run must come from Encode or have passed Inspect.
void AddDecoded(ByteView encoded, float weight, std::span<float> sum);

// Inspect and AddDecoded, at the cost of one decoding. After a failure `sum` holds garbage.
[[nodiscard]] bool AddIfValid(ByteView encoded, float weight, std::span<float> sum);

// Appends the run that has only the `kept` blocks of `encoded`, end to end. That is a valid run of
// `count` values in a LanCodec, and they decode as they did there.
void AppendBlocks(ByteView encoded, std::size_t count, const Blocks& kept, Bytes& out);

// For a run of one tile whose blocks are coded elsewhere, as numeric/block_codec.h describes them.
// The first writes all else of what Encode would, and returns their room. The second finds them,
// unless the run has another codec, or a stretch that is scaled.
std::span<std::byte> RoomForBlocks(Codec codec, std::size_t count, std::span<std::byte> out);
std::optional<ByteView> BlocksIn(Codec codec, ByteView encoded, std::size_t count);

// A long run is the same as its tiles, each encoded by itself, with one format byte for all.
// numeric/tiles.h builds on these.
inline constexpr std::size_t kTileValues = 512 * kBlockValues;

struct CodedTile {
  std::byte format;
  ByteView body;
};

// The fewest tiles, of about equal length. Stored runs depend on this rule.
std::vector<Range> CutIntoTiles(std::size_t count);
// Makes one run of what Encode made of its tiles, with one codec.
Bytes JoinTiles(std::span<const Bytes> tiles);
// Each tile's body, found without decoding. Empty if the sizes don't add up.
std::vector<ByteView> SplitIntoTiles(ByteView encoded, std::size_t count);
// A valid run of one tile, in the format that it would have if it weren't leveled. Empty if that
// changes its values.
std::optional<CodedTile> Unleveled(ByteView encoded, std::size_t count);
void AddDecoded(CodedTile tile, float weight, std::span<float> sum);
[[nodiscard]] bool AddIfValid(CodedTile tile, float weight, std::span<float> sum);

}  // namespace headwater
