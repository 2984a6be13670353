#include "region/stripe/upload.h"

#include <fmt/format.h>

#include <utility>

#include "base/runs.h"
#include "numeric/tiles.h"

namespace headwater::regional {
namespace {

Error Malformed(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

}  // namespace

Upload::Upload(std::shared_ptr<const std::vector<HeldRun>> holds, std::uint64_t parameter_values,
               Codec codec, std::size_t given_runs)
    : codec_(codec),
      parameter_values_(parameter_values),
      holds_(std::move(holds)),
      next_(given_runs) {}

Status Upload::Add(const proto::Chunk& chunk, Bytes body) {
  EncodedChunk staged;
  std::uint64_t offset = 0;
  for (const proto::ValueRange& sent : chunk.runs()) {
    const Range run{sent.first(), sent.count()};
    const HeldRun* due = next_ < holds_->size() ? &(*holds_)[next_] : nullptr;
    if (due == nullptr || run.first != due->range.first || run.count != due->values()) {
      return Malformed(
          fmt::format("a run of {} values at {} is out of place", run.count, run.first));
    }
    const Codec codec = LanCodec(codec_, run.first >= parameter_values_);
    staged.runs.push_back({due->range, {offset, MaxEncodedBytes(codec, run.count)}, due->gaps});
    offset = staged.runs.back().bytes.end();
    ++next_;
  }
  if (offset != body.size()) {
    return Malformed(fmt::format("a chunk has {} bytes, and its runs {}", body.size(), offset));
  }
  if (chunk.last() && next_ < holds_->size()) return Malformed("a vector ends too early");
  if (staged.runs.empty()) return {};

  for (const EncodedChunk::Run& run : staged.runs) {
    const Result<double> squares =
        Inspect(run.bytes.Of(body), HeldRun{run.range, run.gaps}.values());
    // The fold finds a run's blocks by their size, so it must have the codec that was asked for.
    const Codec codec = LanCodec(codec_, run.range.first >= parameter_values_);
    if (!squares.ok() || body[run.bytes.first] != Encode(codec, {}).front()) {
      part_.squares.finite = false;
    } else if (run.range.first < parameter_values_) {
      part_.squares.parameters += *squares;
      part_.squares.block = std::max(part_.squares.block, *squares);
      TakePatches({run.range, run.gaps}, run.bytes.Of(body));
    }
  }
  staged.body = std::move(body);
  part_.chunks.push_back(std::move(staged));
  return {};
}

void Upload::TakePatches(const HeldRun& run, ByteView codes) {
  if (plan_.PlaceOf(next_patch_) < run.range.first) next_patch_ = plan_.FirstFrom(run.range.first);
  std::vector<std::uint32_t> patches;
  Blocks blocks;  // As they were sent, which is without the gaps.
  for (; plan_.PlaceOf(next_patch_) < run.range.end(); ++next_patch_) {
    const std::size_t block = (plan_.PlaceOf(next_patch_) - run.range.first) / kBlockValues;
    if (run.gaps[block]) continue;
    blocks.set(block - CountBelow(run.gaps, block));
    patches.push_back(next_patch_);
  }
  if (patches.empty()) return;
  Bytes picked;
  AppendBlocks(codes, run.values(), blocks, picked);
  const TileScratch values(patches.size() * kBlockValues);
  AddDecoded(picked, 1, *values);
  for (std::size_t at = 0; at < patches.size(); ++at) {
    const std::uint64_t first = at * kBlockValues + plan_.PlaceOf(patches[at]) % kBlockValues;
    AddPatch(patches[at], (*values).subspan(first), part_.squares.patches);
  }
}

Bytes BufferPool::Take() {
  const std::scoped_lock lock(mutex_);
  if (free_.empty()) return {};
  Bytes buffer = std::move(free_.back());
  free_.pop_back();
  return buffer;
}

void BufferPool::Recycle(std::vector<WeightedUpdate> updates) {
  const std::scoped_lock lock(mutex_);
  for (WeightedUpdate& update : updates) {
    for (StagedPart& part : update.parts) {
      for (EncodedChunk& chunk : part.chunks) {
        chunk.body.clear();
        free_.push_back(std::move(chunk.body));
      }
    }
  }
}

}  // namespace headwater::regional
