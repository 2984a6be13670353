#include "region/stripe/regional_vectors.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "base/digest.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"
#include "numeric/thin_models.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kRunsPerChunk = kChunkValues / kRunValues;

}  // namespace

RegionalVectors::RegionalVectors(const Layout& layout, StripeId stripe, std::uint32_t stripes,
                                 Codec codec, const std::optional<PanelRule>& rule)
    : shared_(layout.Stripe(stripe, stripes)),
      range_(layout.StripeValues(stripe, stripes)),
      codec_(codec),
      runs_(RunsOf(layout, {range_})),
      published_(range_.count),
      steps_(layout, {range_.first, shared_.layout().parameter_values()}, rule),
      written_(range_.count - shared_.layout().parameter_values()),
      writers_(written_.size()) {}

void RegionalVectors::Gather(std::span<const WeightedUpdate> updates) {
  steps_.Gather(updates);
  MixSnapshots(updates, /*ends=*/false);
}

void RegionalVectors::MixSnapshots(std::span<const WeightedUpdate> updates, bool ends) {
  const std::uint64_t first = range_.end() - written_.size();
  const std::span runs(std::ranges::lower_bound(runs_, first, {}, &Range::first), runs_.end());
  const auto mix_run = [&](std::size_t index) {
    const Range own = InBuffers(runs[index]);
    const Range local = Local(runs[index]);
    const SnapshotMix mix{own.Of(written_), own.Of(writers_), shared_.layout().PickedIn(local)};
    const TileScratch writes(own.count);
    for (const WeightedUpdate& update : updates) {
      Decode(update, runs[index], *writes);
      mix.Add(*writes, update.weight);
    }
    if (!ends) return;
    const SharedVectors::Locks locks = shared_.Lock(local);
    mix.MoveTo(local.Of(shared_.progress()));
    ApplyWrites(local.Of(shared_.progress()), local.Of(shared_.regional()));
  };
  ParallelFor(ThreadsForPass(written_.size() * updates.size()), runs.size(), mix_run,
              Urgency::kUrgent);
}

EncodedModel RegionalVectors::Fold(std::span<const WeightedUpdate> updates, float gathered_weight,
                                   std::span<const float> decay, bool thin, bool delta_only) {
  const Codec codec = thin ? Codec{kThinModelBits} : codec_;
  Scale(gathered_weight, writers_);
  MixSnapshots(updates, /*ends=*/true);
  steps_.Make(updates, gathered_weight, decay,
              [&](const Range& values, const RoundSteps::Step& step) {
                const Range local = Local(values);
                const SharedVectors::Locks locks = shared_.Lock(local);
                const std::span<const float> made = step(local.Of(shared_.regional()));
                // In parts, so that the step is still in the cache for the second vector.
                for (Range part; part.end() < made.size();) {
                  part = {part.end(), std::min(kRunValues, made.size() - part.end())};
                  if (!delta_only)
                    AddScaled(part.Of(made), 1, part.Of(local.Of(shared_.regional())));
                  AddScaled(part.Of(made), 1, part.Of(local.Of(shared_.progress())));
                }
              });
  return EncodeRuns(
      runs_, codec, [&](const Range& run, std::span<float> sum, std::span<std::byte> codes) {
        const Range local = Local(run);
        if (local.first >= shared_.layout().parameter_values())
          return PublishWrites(local, sum, codes);
        {
          const SharedVectors::Locks locks = shared_.Lock(local);
          Subtract(local.Of(shared_.regional()), local.Of(published_), sum);
        }
        Encode(CodecOf(codec, run), sum, codes, {shared_.layout().seams(), local.first});
        // The same arithmetic as a site's, so that both hold the same bits.
        AddDecoded(codes, 1, local.Of(published_));
      });
}

void RegionalVectors::PublishWrites(const Range& local, std::span<float> writes,
                                    std::span<std::byte> codes) {
  {
    const SharedVectors::Locks locks = shared_.Lock(local);
    std::ranges::transform(local.Of(shared_.regional()), writes.begin(), WriteOf);
  }
  ApplyWrites(writes, local.Of(published_));
  Encode(kLossless, writes, codes);
}

EncodedModel RegionalVectors::EncodePublished(std::uint32_t portion, std::uint32_t portions) const {
  const Range values = PortionOf(range_, portion, portions);
  const auto from = [this](std::uint64_t value) {
    return std::ranges::lower_bound(runs_, value, {}, &Range::first);
  };
  return EncodeRuns({from(values.first), from(values.end())}, kLossless,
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

void RegionalVectors::ResumeFromPublished(Floats kept) {
  if (!kept.empty()) published_ = std::move(kept);
  HW_CHECK(published_.size() == range_.count);
  ForEachTile(shared_.tiles(), [&](const Tile& tile) {
    std::ranges::copy(tile.values.Of(published_), tile.values.Of(shared_.regional()).begin());
  });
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

EncodedModel RegionalVectors::EncodeRuns(std::span<const Range> runs, Codec codec,
                                         const RunWork& work) const {
  // Even with no runs, a chunk must tell the site that it is the last.
  EncodedModel chunks(std::max<std::size_t>(1, (runs.size() + kRunsPerChunk - 1) / kRunsPerChunk));
  const auto encode_chunk = [&](std::size_t index) {
    const auto rest = runs.subspan(index * kRunsPerChunk);
    EncodedChunk& chunk = chunks[index];
    std::uint64_t offset = 0;
    for (const Range& run : rest.first(std::min(kRunsPerChunk, rest.size()))) {
      chunk.runs.push_back({run, {offset, MaxEncodedBytes(CodecOf(codec, run), run.count)}});
      offset = chunk.runs.back().bytes.end();
    }
    chunk.body.resize(offset);
    const TileScratch scratch(kRunValues);
    for (const EncodedChunk::Run& run : chunk.runs) {
      work(run.range, (*scratch).first(run.range.count), run.bytes.Of(chunk.body));
    }
  };
  ParallelFor(ThreadsForPass(runs.size() * kRunValues), chunks.size(), encode_chunk,
              Urgency::kUrgent);
  return chunks;
}

}  // namespace headwater::regional
