#include "global/stripe/sketch_pieces.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

// Apart from tensors' ends, the digests then take at most a sixteenth of a bit for each value.
constexpr std::uint64_t kLeastValues = 1024;
constexpr std::uint64_t kPiecesInShard = 64;

// They count from the start of the shard.
std::vector<Range> PiecesOf(const Layout& layout, std::uint32_t index) {
  const Range shard = layout.shard(index);
  const std::span<const std::uint64_t> seams = layout.seams();
  const std::uint64_t most = std::max(kLeastValues, shard.count / kPiecesInShard);
  std::vector<Range> pieces;
  for (std::uint64_t first = shard.first; first < shard.end(); first = pieces.back().end()) {
    const auto seam = std::ranges::upper_bound(seams, first);
    const std::uint64_t end = std::min(first + most, shard.end());
    pieces.push_back({first, (seam == seams.end() ? end : std::min(*seam, end)) - first});
  }
  for (Range& piece : pieces) piece.first -= shard.first;
  return pieces;
}

}  // namespace

std::vector<std::uint64_t> DigestsOfPieces(const Layout& layout, std::uint32_t shard,
                                           std::span<const float> values) {
  std::vector<std::uint64_t> digests;
  for (const Range& piece : PiecesOf(layout, shard))
    digests.push_back(DigestOf(std::as_bytes(piece.Of(values))).low);
  return digests;
}

SketchOffer OfferOwn(const GlobalModel& model, std::uint32_t shard, std::span<float> sketch) {
  const std::optional<Version> version = model.version();
  if (!version || model.layout()->holds_buffers(shard)) return {};
  std::ranges::copy(model.layout()->shard(shard).Of(model.weights()), sketch.begin());
  return {version->number, DigestsOfPieces(*model.layout(), shard, sketch)};
}

void KeepPieces(const Layout& layout, std::uint32_t shard, const proto::SketchFrame& frame,
                std::span<float> sketch) {
  for (int index = 0; const Range& piece : PiecesOf(layout, shard)) {
    if (index >= frame.kept_size() || !frame.kept(index)) std::ranges::fill(piece.Of(sketch), 0.0F);
    ++index;
  }
}

}  // namespace headwater
