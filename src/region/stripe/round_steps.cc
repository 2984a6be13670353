#include "region/stripe/round_steps.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/block_codec.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater::regional {
namespace {

// Shorter bands would cost more to hand out than to sum.
constexpr std::uint64_t kLeastBandValues = 8 * kRunValues;

// Calls visit(range, codes) on each run of the update that intersects `range`.
template <typename Visit>
void ForEachRun(const WeightedUpdate& update, const Range& range, const Visit& visit) {
  for (const StagedPart& part : update.parts) {
    auto chunk = std::ranges::partition_point(part.chunks, [&](const EncodedChunk& candidate) {
      return candidate.runs.back().range.end() <= range.first;
    });
    for (; chunk != part.chunks.end() && chunk->runs.front().range.first < range.end(); ++chunk) {
      for (const EncodedChunk::Run& run : chunk->runs) {
        if (run.range.end() > range.first && run.range.first < range.end()) {
          visit(run.range, run.bytes.Of(chunk->body));
        }
      }
    }
  }
}

// The same values, in a vector that begins at `first`.
Range From(std::uint64_t first, const Range& range) { return {range.first - first, range.count}; }

// Calls visit(piece) on the parts of `blocks` that lie in different runs.
template <typename Visit>
void ForEachPiece(const Range& blocks, const Visit& visit) {
  for (Range piece{blocks.first, 0}; piece.end() < blocks.end();) {
    piece.first = piece.end();
    piece.count = std::min(blocks.end() - piece.first, kRunValues - piece.first % kRunValues);
    visit(piece);
  }
}

// One rank's codes for some whole blocks.
struct Codes {
  // Empty unless a block codec alone gives their values.
  [[nodiscard]] std::optional<CodedTile> Of(const Range& blocks) const {
    const std::optional<CodedTile> all = Unleveled(run, range.count);
    if (!all || all->body.size() >= range.count * sizeof(float)) return std::nullopt;
    const std::size_t block_bytes = all->body.size() / (range.count / kBlockValues);
    return CodedTile{all->format,
                     all->body.subspan((blocks.first - range.first) / kBlockValues * block_bytes,
                                       blocks.count / kBlockValues * block_bytes)};
  }

  void AddTo(const Range& blocks, float weight, std::span<float> sum) const {
    if (const std::optional<CodedTile> tile = Of(blocks)) return AddDecoded(*tile, weight, sum);
    const TileScratch decoded(range.count);
    AddDecoded(run, 1, *decoded);
    AddScaled(From(range.first, blocks).Of(*decoded), weight, sum);
  }

  const WeightedUpdate* update;
  Range range;
  ByteView run;
};

// Adds the runs that cover `blocks`. They have the codec of the hub, so all have one format.
void AddRunsToSums(std::span<const Codes> runs, const Range& blocks, std::span<float> values,
                   std::span<float> squares) {
  thread_local std::vector<WeightedBlocks> together;
  together.clear();
  int format = 0;
  for (const Codes& codes : runs) {
    if (codes.range.first > blocks.first || codes.range.end() < blocks.end()) continue;
    if (const std::optional<CodedTile> tile = codes.Of(blocks)) {
      HW_CHECK(together.empty() || format == std::to_integer<int>(tile->format));
      format = std::to_integer<int>(tile->format);
      together.push_back({tile->body.data(), codes.update->scale, codes.update->weight});
      continue;
    }
    const TileScratch decoded(blocks.count);
    codes.AddTo(blocks, codes.update->scale, *decoded);
    AddToSums(*decoded, codes.update->weight, values, squares);
  }
  if (!together.empty()) AddBlocksToSums(format, together, values, squares);
}

// Zeros, or `weight` times part of `earlier`.
void Begin(const Floats& earlier, const Range& part, float weight, std::span<float> sum) {
  std::ranges::fill(sum, 0.0F);
  if (weight != 0 && !earlier.empty()) AddScaled(part.Of(earlier), weight, sum);
}

}  // namespace

void Decode(const WeightedUpdate& update, const Range& stripe, std::span<float> values) {
  std::ranges::fill(values, 0.0F);
  ForEachRun(update, stripe, [&](const Range& run, ByteView codes) {
    AddDecoded(codes, 1, values.subspan(run.first - stripe.first, run.count));
  });
}

RoundSteps::RoundSteps(const Layout& layout, const Range& stripe,
                       const std::optional<PanelRule>& rule)
    : stripe_(stripe), tensors_(layout.tensors().size()), rule_(rule), bands_{{{stripe.first, 0}}} {
  for (const Panel& panel : PanelsOf(layout, stripe)) {
    if (bands_.back().values.count >= kLeastBandValues) {
      bands_.push_back({{bands_.back().values.end(), 0}});
    }
    Band& band = bands_.back();
    band.values.count = panel.values.end() - band.values.first;
    band.panels.push_back(panel);
  }
  bands_.back().values.count = stripe.end() - bands_.back().values.first;
}

void RoundSteps::Gather(std::span<const WeightedUpdate> updates) {
  if (!gathered_totals_) {
    gathered_totals_ = Totals{};
    for (Floats* sum : {&gathered_.values, &gathered_.squares, &gathered_.plain}) sum->clear();
  }
  Totals& totals = *gathered_totals_;
  Count(updates, totals);
  if (totals.any_plain) gathered_.plain.resize(stripe_.count);
  if (totals.weight > 0) {
    gathered_.values.resize(stripe_.count);
    gathered_.squares.resize(stripe_.count);
  }
  std::vector<Range> pieces;
  ForEachPiece(stripe_, [&](const Range& piece) { pieces.push_back(piece); });
  ParallelFor(
      ThreadsForPass(stripe_.count), pieces.size(),
      [&](std::size_t index) { Sum(updates, pieces[index], stripe_.first, gathered_); },
      Urgency::kUrgent);
}

void RoundSteps::Make(std::span<const WeightedUpdate> updates, float gathered_weight, float gain,
                      const Taker& take) {
  if (!gathered_totals_) gathered_weight = 0;
  Totals totals = std::exchange(gathered_totals_, std::nullopt).value_or(Totals());
  totals.weight *= gathered_weight;
  Scale(gathered_weight, totals.decay);
  totals.any_plain = totals.any_plain && gathered_weight != 0;
  Count(updates, totals);
  const bool reshapes = totals.weight > 0;
  if (!reshapes && !totals.any_plain) return;

  const auto make_band = [&](std::size_t index) {
    const Band& band = bands_[index];
    const Range blocks = BlocksOf({band.values}).front();
    thread_local Vectors sums;
    const auto used = {std::tuple(reshapes, &gathered_.values, &sums.values),
                       std::tuple(reshapes, &gathered_.squares, &sums.squares),
                       std::tuple(totals.any_plain, &gathered_.plain, &sums.plain)};
    for (const auto& [needed, earlier, sum] : used) {
      if (needed && sum->size() < blocks.count) *sum = Floats(blocks.count);
    }
    // Piece by piece, so that the sums stay in the nearest caches while the updates pass.
    ForEachPiece(blocks, [&](const Range& piece) {
      for (const auto& [needed, earlier, sum] : used) {
        if (needed)
          Begin(*earlier, From(stripe_.first, piece), gathered_weight,
                From(blocks.first, piece).Of(*sum));
      }
      Sum(updates, piece, blocks.first, sums);
    });
    const Range own = From(blocks.first, band.values);
    take(band.values, [&](std::span<const float> regional) {
      if (!reshapes) return own.Of(sums.plain);
      for (const Panel& panel : band.panels) {
        const Range in_sums = From(blocks.first, panel.values);
        MakeStep(rule_.value(), panel, From(band.values.first, panel.values).Of(regional), gain,
                 {in_sums.Of(sums.values), in_sums.Of(sums.squares), totals.weight,
                  totals.decay[panel.tensor]});
      }
      if (totals.any_plain) AddScaled(own.Of(sums.plain), 1, own.Of(sums.values));
      return own.Of(sums.values);
    });
  };
  ParallelFor(ThreadsForPass(stripe_.count), bands_.size(), make_band, Urgency::kUrgent);
}

void RoundSteps::Count(std::span<const WeightedUpdate> updates, Totals& totals) const {
  totals.decay.resize(tensors_);
  for (const WeightedUpdate& update : updates) {
    if (IsPlain(update)) {
      totals.any_plain = true;
      continue;
    }
    totals.weight += update.weight;
    if (update.decay.size() == tensors_) {
      AddScaled(update.decay, update.weight * update.scale, totals.decay);
    }
  }
}

void RoundSteps::Sum(std::span<const WeightedUpdate> updates, const Range& piece,
                     std::uint64_t first, Vectors& sums) const {
  thread_local std::vector<Codes> reshaped;
  thread_local std::vector<std::uint64_t> edges;  // Where a rank's run begins or ends.
  reshaped.clear();
  edges.clear();
  for (const WeightedUpdate& update : updates) {
    if (update.weight == 0) continue;
    ForEachRun(update, piece, [&](const Range& run, ByteView bytes) {
      const Codes codes{&update, run, bytes};
      const std::uint64_t from = std::max(run.first, piece.first);
      const Range part{from, std::min(run.end(), piece.end()) - from};
      if (IsPlain(update)) {
        codes.AddTo(part, update.weight * update.scale, From(first, part).Of(sums.plain));
        return;
      }
      reshaped.push_back(codes);
      edges.insert(edges.end(), {part.first, part.end()});
    });
  }
  std::ranges::sort(edges);
  for (std::size_t edge = 1; edge < edges.size(); ++edge) {
    const Range blocks{edges[edge - 1], edges[edge] - edges[edge - 1]};
    if (blocks.count == 0) continue;
    AddRunsToSums(reshaped, blocks, From(first, blocks).Of(sums.values),
                  From(first, blocks).Of(sums.squares));
  }
}

}  // namespace headwater::regional
