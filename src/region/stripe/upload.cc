#include "region/stripe/upload.h"

#include <fmt/format.h>

#include <utility>

#include "base/runs.h"

namespace headwater::regional {
namespace {

Error Malformed(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

}  // namespace

Upload::Upload(const std::vector<Range>& holds, std::uint64_t parameter_values, Codec codec)
    : codec_(codec), parameter_values_(parameter_values), expected_(BlocksOf(holds)) {}

Status Upload::Add(const proto::Chunk& chunk, Bytes body) {
  EncodedChunk staged;
  std::uint64_t offset = 0;
  for (const proto::ValueRange& sent : chunk.runs()) {
    const Range run{sent.first(), sent.count()};
    if (!Advance(run)) {
      return Malformed(
          fmt::format("a run of {} values at {} is out of place", run.count, run.first));
    }
    const Codec codec = LanCodec(codec_, run.first >= parameter_values_);
    staged.runs.push_back({run, {offset, MaxEncodedBytes(codec, run.count)}});
    offset = staged.runs.back().bytes.end();
  }
  if (offset != body.size()) {
    return Malformed(fmt::format("a chunk has {} bytes, and its runs {}", body.size(), offset));
  }
  if (chunk.last() && next_ < expected_.size()) return Malformed("a vector ends too early");
  if (staged.runs.empty()) return {};

  for (const EncodedChunk::Run& run : staged.runs) {
    const Result<double> squares = Inspect(run.bytes.Of(body), run.range.count);
    // The fold finds a run's blocks by their size, so it must have the codec that was asked for.
    const Codec codec = LanCodec(codec_, run.range.first >= parameter_values_);
    if (!squares.ok() || body[run.bytes.first] != Encode(codec, {}).front()) {
      part_.squares.finite = false;
    } else if (run.range.first < parameter_values_) {
      part_.squares.parameters += *squares;
    } else {
      part_.squares.buffers += *squares;
    }
  }
  staged.body = std::move(body);
  part_.chunks.push_back(std::move(staged));
  return {};
}

bool Upload::Advance(const Range& run) {
  if (next_ == expected_.size()) return false;
  Range& rest = expected_[next_];
  if (run.first != rest.first || run.count == 0 || run.count > rest.count ||
      run.count % kBlockValues != 0 || run.first % kRunValues + run.count > kRunValues ||
      (run.first < parameter_values_ && run.end() > parameter_values_)) {
    return false;
  }
  rest = {run.end(), rest.count - run.count};
  if (rest.count == 0) ++next_;
  return true;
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
