#include <bit>
#include <cstring>

#include "numeric/bit_stream.h"
#include "numeric/entropy_frame.h"
#include "numeric/entropy_model.h"

namespace headwater::entropy {
namespace {

bool IsValid(const Levels& levels) {
  return std::ranges::all_of(std::array{levels.one, levels.two, levels.step}, [](float level) {
    return level >= 0x1p-120F && level <= std::numeric_limits<float>::max();
  });
}

// Calls begin(first index) for each block and visit(index, value) for each value, unless zero.
// `streams` is padded, so that bounds need a check only between blocks.
template <typename Begin, typename Visit>
bool DecodeStreams(const FrameHeader& header, const std::byte* streams, std::size_t count,
                   const Begin& begin, const Visit& visit) {
  const Models& models = TheModels();
  const LevelTable levels(header.levels);
  const std::byte* coded_end = streams + header.coded_bytes;
  const std::byte* plain_end = coded_end + header.plain_bytes;
  RansReader coded(streams);
  BitReader plain(coded_end);
  int chosen = kEmptyModel;
  Entries entries;
  for (std::size_t first = 0; first < count; first += kBlockValues) {
    if (coded.position() > coded_end || plain.end() > plain_end) return false;
    chosen = (chosen + coded.Get(models.change)) % kModels;
    const Model& model = models.all[chosen];
    if (chosen == kEmptyModel) continue;
    begin(first);
    Entry* end = entries.data();
    for (std::size_t at = 0, symbols = model.symbols; at < symbols; ++at) {
      end = model.Expand(coded.Get(model.table), at, end);
    }
    for (const Entry entry : std::span(entries.data(), end)) {
      const std::uint32_t sign = plain.GetBit() << 31;
      const float level = entry.digit == model.escape
                              ? levels.Of(entry.digit + plain.GetGolomb(model.escape_order))
                              : levels.OfDigit(entry.digit);
      visit(first + entry.index, std::bit_cast<float>(std::bit_cast<std::uint32_t>(level) | sign));
    }
  }
  return coded.finished() && coded.position() == coded_end && plain.end() == plain_end;
}

template <typename Begin, typename Visit>
bool DecodeFrame(ByteView& bytes, std::size_t count, const Begin& begin, const Visit& visit) {
  FrameHeader header;
  if (bytes.size() < sizeof header) return false;
  std::memcpy(&header, bytes.data(), sizeof header);
  const std::size_t size = std::size_t{header.coded_bytes} + header.plain_bytes;
  if (!IsValid(header.levels) || bytes.size() - sizeof header < size) return false;
  Bytes padded(size + kBlockBytesMax);
  std::memcpy(padded.data(), bytes.data() + sizeof header, size);
  std::memset(&padded[size], 0, kBlockBytesMax);
  bytes = bytes.subspan(sizeof header + size);
  return DecodeStreams(header, padded.data(), count, begin, visit);
}

}  // namespace

std::size_t FrameBytes(ByteView bytes) {
  FrameHeader header;
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return sizeof header + header.coded_bytes + header.plain_bytes;
}

bool InspectFrame(ByteView& bytes, std::size_t count, double& sum_of_squares) {
  double sum = 0;
  const bool valid = DecodeFrame(
      bytes, count, [](std::size_t /*first*/) {},
      [&](std::size_t /*at*/, double value) { sum += value * value; });
  sum_of_squares += sum;
  return valid;
}

bool AddFrame(ByteView& bytes, float weight, std::span<float> sum) {
  // The additions are too scattered for the CPU to see them coming. GCC deletes a call that only
  // prefetches, unless it is inlined first.
  const auto prefetch = [=](std::size_t first) __attribute__((always_inline)) {
    constexpr std::size_t kLineValues = 64 / sizeof(float);
    const float* block = &sum[std::min(first + kBlockValues, sum.size() - kBlockValues)];
    for (std::size_t at = 0; at < kBlockValues; at += kLineValues)
      __builtin_prefetch(block + at, 1);
  };
  return DecodeFrame(bytes, sum.size(), prefetch,
                     [=](std::size_t at, float value) { sum[at] += weight * value; });
}

}  // namespace headwater::entropy
