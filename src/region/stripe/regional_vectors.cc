#include "region/stripe/regional_vectors.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/digest.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/kernels.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kRunsPerChunk = kChunkValues / kRunValues;

std::size_t CountChunks(const std::vector<Range>& runs) {
  return (runs.size() + kRunsPerChunk - 1) / kRunsPerChunk;
}

}  // namespace

RegionalVectors::RegionalVectors(const Layout& layout, StripeId stripe, std::uint32_t stripes,
                                 Codec codec, const std::optional<PanelRule>& rule)
    : shared_(layout.Stripe(stripe, stripes)),
      range_(layout.StripeValues(stripe, stripes)),
      codec_(codec),
      runs_(RunsOf(layout, {range_})),
      published_(range_.count),
      steps_(layout, range_, rule) {}

EncodedModel RegionalVectors::Fold(std::span<const WeightedUpdate> updates, float gathered_weight,
                                   float gain) {
  steps_.Make(updates, gathered_weight, gain,
              [&](const Range& values, const RoundSteps::Step& step) {
                const Range local = Local(values);
                const SharedVectors::Locks locks = shared_.Lock(local);
                const std::span<const float> made = step(local.Of(shared_.regional()));
                AddScaled(made, 1, local.Of(shared_.regional()));
                AddScaled(made, 1, local.Of(shared_.progress()));
              });
  return EncodeRuns(
      codec_, [&](const Range& run, std::span<float> sum, std::span<std::byte> codes) {
        const Range local = Local(run);
        {
          const SharedVectors::Locks locks = shared_.Lock(local);
          Subtract(local.Of(shared_.regional()), local.Of(published_), sum);
        }
        Encode(CodecOf(codec_, run), sum, codes, {shared_.layout().seams(), local.first});
        // The same arithmetic as a site's, so that both hold the same bits.
        AddDecoded(codes, 1, local.Of(published_));
      });
}

EncodedModel RegionalVectors::EncodePublished() const {
  return EncodeRuns(kLossless,
                    [&](const Range& run, std::span<float> scratch, std::span<std::byte> codes) {
                      std::ranges::copy(Local(run).Of(published_), scratch.begin());
                      Encode(kLossless, scratch, codes);
                    });
}

void RegionalVectors::PublishExactly() {
  ForEachTile(shared_.tiles(), [&](const Tile& tile) {
    const SharedVectors::Locks locks = shared_.Lock(tile.values);
    std::ranges::copy(tile.values.Of(shared_.regional()), tile.values.Of(published_).begin());
  });
}

void RegionalVectors::Resume(const WeightedUpdate& model) {
  // It comes before the global tier has any use for these vectors, so it needs no locks.
  Decode(model, range_, shared_.regional());
}

double RegionalVectors::ParameterSquares() {
  std::atomic<double> squares = 0;
  ForEachTile(shared_.tiles(), [&](const Tile& tile) {
    if (shared_.layout().holds_buffers(tile.shard)) return;
    const SharedVectors::Locks locks = shared_.Lock(tile.values);
    squares += SumOfSquares(tile.values.Of(shared_.regional()));
  });
  return squares;
}

std::vector<Digest> RegionalVectors::ShardDigests() const {
  const Layout& part = shared_.layout();
  std::vector<Digest> digests(part.shards());
  ParallelFor(ThreadsForPass(range_.count), digests.size(), [&](std::uint32_t shard) {
    digests[shard] = DigestOf(std::as_bytes(part.shard(shard).Of(published_)));
  });
  return digests;
}

Codec RegionalVectors::CodecOf(Codec codec, const Range& run) const {
  return LanCodec(codec, Local(run).first >= shared_.layout().parameter_values());
}

EncodedModel RegionalVectors::EncodeRuns(Codec codec, const RunWork& work) const {
  EncodedModel chunks(CountChunks(runs_));
  ForEachChunk([&](std::size_t index, std::span<const Range> runs) {
    EncodedChunk& chunk = chunks[index];
    std::uint64_t offset = 0;
    for (const Range& run : runs) {
      chunk.runs.push_back({run, {offset, MaxEncodedBytes(CodecOf(codec, run), run.count)}});
      offset = chunk.runs.back().bytes.end();
    }
    chunk.body.resize(offset);
    const TileScratch scratch(kRunValues);
    for (const EncodedChunk::Run& run : chunk.runs) {
      work(run.range, (*scratch).first(run.range.count), run.bytes.Of(chunk.body));
    }
  });
  return chunks;
}

void RegionalVectors::ForEachChunk(
    const std::function<void(std::size_t, std::span<const Range>)>& work) const {
  const std::size_t chunks = CountChunks(runs_);
  ParallelFor(
      ThreadsForPass(range_.count), chunks,
      [&](std::size_t index) {
        const auto rest = std::span(runs_).subspan(index * kRunsPerChunk);
        work(index, rest.first(std::min(kRunsPerChunk, rest.size())));
      },
      Urgency::kUrgent);
}

}  // namespace headwater::regional
