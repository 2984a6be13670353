#include "region/regional_vectors.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/kernels.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kRunsPerChunk = kChunkValues / kRunValues;

std::size_t CountChunks(const std::vector<Range>& runs) {
  return (runs.size() + kRunsPerChunk - 1) / kRunsPerChunk;
}

// Adds the runs of `part` that lie in `range`, none of which crosses its ends.
void AddPart(const StagedPart& part, float weight, const Range& range, std::span<float> sum) {
  auto chunk = std::ranges::partition_point(part.chunks, [&](const EncodedChunk& candidate) {
    return candidate.runs.back().range.first < range.first;
  });
  for (; chunk != part.chunks.end(); ++chunk) {
    for (const EncodedChunk::Run& run : chunk->runs) {
      if (run.range.first >= range.end()) return;
      if (run.range.first < range.first) continue;
      AddDecoded(run.bytes.Of(chunk->body), weight,
                 sum.subspan(run.range.first - range.first, run.range.count));
    }
  }
}

void AddUpdates(std::span<const WeightedUpdate> updates, const Range& range, std::span<float> sum) {
  for (const auto& [update, weight] : updates) {
    for (const StagedPart& part : update->parts) AddPart(part, weight, range, sum);
  }
}

}  // namespace

Floats Decode(const SiteUpdate& update) {
  Floats values(update.layout->values());
  for (const StagedPart& part : update.parts) AddPart(part, 1, {0, values.size()}, values);
  return values;
}

RegionalVectors::RegionalVectors(std::shared_ptr<const Layout> layout, Codec codec)
    : layout_(std::move(layout)),
      codec_(codec),
      runs_(RunsOf(*layout_)),
      regional_(layout_->values()),
      progress_(layout_->values()) {}

void RegionalVectors::Gather(std::span<const WeightedUpdate> updates) {
  gathered_.resize(layout_->values());
  ForEachChunk([&](std::size_t /*index*/, std::span<const Range> runs) {
    for (const Range& run : runs) {
      if (!has_gathered_) std::ranges::fill(run.Of(gathered_), 0.0F);
      AddUpdates(updates, run, run.Of(gathered_));
    }
  });
  has_gathered_ = true;
}

std::vector<EncodedChunk> RegionalVectors::Fold(std::span<const WeightedUpdate> updates,
                                                float gathered_weight) {
  const bool has_gathered = std::exchange(has_gathered_, false);
  return EncodeRuns(codec_,
                    [&](const Range& run, std::span<float> sum, std::span<std::byte> codes) {
                      std::ranges::fill(sum, 0.0F);
                      if (has_gathered) AddScaled(run.Of(gathered_), gathered_weight, sum);
                      AddUpdates(updates, run, sum);
                      AddScaled(sum, 1, run.Of(regional_));
                      AddScaled(sum, 1, run.Of(progress_));
                      PublishRun(run, sum, codes);
                    });
}

std::vector<EncodedChunk> RegionalVectors::Publish() {
  return EncodeRuns(codec_, std::bind_front(&RegionalVectors::PublishRun, this));
}

std::vector<EncodedChunk> RegionalVectors::EncodePublished() const {
  return EncodeRuns(kLossless,
                    [&](const Range& run, std::span<float> scratch, std::span<std::byte> codes) {
                      std::ranges::copy(run.Of(published_), scratch.begin());
                      Encode(kLossless, scratch, codes);
                    });
}

void RegionalVectors::PublishRun(const Range& run, std::span<float> scratch,
                                 std::span<std::byte> codes) {
  Subtract(run.Of(regional_), run.Of(published_), scratch);
  Encode(codec_, scratch, codes);
  // The same arithmetic as a site's, so that both hold the same bits.
  AddDecoded(codes, 1, run.Of(published_));
}

std::vector<EncodedChunk> RegionalVectors::EncodeRuns(Codec codec, const RunWork& work) const {
  std::vector<EncodedChunk> chunks(CountChunks(runs_));
  ForEachChunk([&](std::size_t index, std::span<const Range> runs) {
    EncodedChunk& chunk = chunks[index];
    std::uint64_t offset = 0;
    for (const Range& run : runs) {
      chunk.runs.push_back({run, {offset, MaxEncodedBytes(codec, run.count)}});
      offset = chunk.runs.back().bytes.end();
    }
    chunk.body.resize(offset);
    Floats scratch(kRunValues);
    for (const EncodedChunk::Run& run : chunk.runs) {
      work(run.range, std::span(scratch).first(run.range.count), run.bytes.Of(chunk.body));
    }
  });
  return chunks;
}

void RegionalVectors::ForEachChunk(
    const std::function<void(std::size_t, std::span<const Range>)>& work) const {
  const std::size_t chunks = CountChunks(runs_);
  ParallelFor(ThreadsForPass(layout_->values()), chunks, [&](std::size_t index) {
    const auto rest = std::span(runs_).subspan(index * kRunsPerChunk);
    work(index, rest.first(std::min(kRunsPerChunk, rest.size())));
  });
}

}  // namespace headwater::regional
