#include "global/stripe/sketch_pieces.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

// Apart from tensors' ends, the digests then take at most a sixteenth of a bit for each value.
constexpr std::uint64_t kLeastValues = 1024;
constexpr std::uint64_t kPiecesInShard = 64;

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
  return pieces;
}

std::uint64_t DigestOfPiece(std::span<const float> values) {
  return DigestOf(std::as_bytes(values)).low;
}

}  // namespace

PieceDigests DigestsOfPieces(const GlobalModel& model, std::uint32_t shard) {
  PieceDigests digests;
  if (!model.version() || model.layout()->holds_buffers(shard)) return digests;
  for (const Range& piece : PiecesOf(*model.layout(), shard)) {
    digests.push_back(DigestOfPiece(piece.Of(model.weights())));
  }
  return digests;
}

bool StartShard(const GlobalModel& model, std::uint32_t shard, const PieceDigests& offered,
                const proto::SketchFrame& frame, std::span<float> sketch) {
  std::ranges::fill(sketch, 0.0F);
  if (frame.kept().empty()) return true;
  if (!model.version()) return false;
  const std::vector<Range> pieces = PiecesOf(*model.layout(), shard);
  for (int index = 0; index < frame.kept_size(); ++index) {
    if (!frame.kept(index)) continue;
    const Range& piece = pieces.at(index);
    const std::span<float> part = sketch.subspan(piece.first - pieces.front().first, piece.count);
    std::ranges::copy(piece.Of(model.weights()), part.begin());
    if (DigestOfPiece(part) != offered.at(index)) return false;
  }
  return true;
}

}  // namespace headwater
