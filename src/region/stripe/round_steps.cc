#include "region/stripe/round_steps.h"

#include <algorithm>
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

// Counts from the last multiple of kRunValues.
std::size_t BlockOf(std::uint64_t value) { return value % kRunValues / kBlockValues; }

// Calls visit(blocks) on the parts of `piece` that begin at its start and at each of the `edges`.
template <typename Visit>
void ForEachBetween(const Blocks& edges, const Range& piece, const Visit& visit) {
  for (Range blocks{piece.first, 0}; blocks.end() < piece.end(); visit(blocks)) {
    blocks = {blocks.end(), kBlockValues};
    while (blocks.end() < piece.end() && !edges[BlockOf(blocks.end())])
      blocks.count += kBlockValues;
  }
}

// One rank's codes for its blocks of a run.
class Codes {
 public:
  Codes(const WeightedUpdate& update, const HeldRun& held, ByteView run)
      : update_(&update),
        run_(run),
        values_(held.values()),
        blocks_(held.blocks() << BlockOf(held.range.first)),
        tile_(Unleveled(run, values_)) {
    if (tile_ && tile_->body.size() >= values_ * sizeof(float)) tile_.reset();
    if (tile_) block_bytes_ = tile_->body.size() / (values_ / kBlockValues);
  }

  [[nodiscard]] const WeightedUpdate& update() const { return *update_; }
  // Numbered as by BlockOf.
  [[nodiscard]] const Blocks& blocks() const { return blocks_; }
  // Whether a block codec alone gives the values.
  [[nodiscard]] bool in_blocks() const { return tile_.has_value(); }
  // Only then, and for blocks that are all held.
  [[nodiscard]] CodedTile Of(const Range& blocks) const {
    const std::size_t before = CountBelow(blocks_, BlockOf(blocks.first));
    return {tile_->format,
            tile_->body.subspan(before * block_bytes_, blocks.count / kBlockValues * block_bytes_)};
  }

  // Calls visit(range, its values) on the held blocks within `piece`.
  template <typename Visit>
  void Decode(const Range& piece, const Visit& visit) const {
    const TileScratch decoded(values_);
    AddDecoded(run_, 1, *decoded);
    ForEachRange(piece, [&](const Range& blocks) {
      visit(blocks, (*decoded).subspan(CountBelow(blocks_, BlockOf(blocks.first)) * kBlockValues,
                                       blocks.count));
    });
  }

  // `sum` begins at the value `first`.
  void AddTo(const Range& piece, float weight, std::uint64_t first, std::span<float> sum) const {
    if (in_blocks()) {
      ForEachRange(piece, [&](const Range& blocks) {
        AddDecoded(Of(blocks), weight, From(first, blocks).Of(sum));
      });
      return;
    }
    Decode(piece, [&](const Range& blocks, std::span<const float> values) {
      AddScaled(values, weight, From(first, blocks).Of(sum));
    });
  }

 private:
  template <typename Visit>
  void ForEachRange(const Range& piece, const Visit& visit) const {
    ForEachBetween(blocks_ ^ (blocks_ << 1), piece, [&](const Range& blocks) {
      if (blocks_[BlockOf(blocks.first)]) visit(blocks);
    });
  }

  const WeightedUpdate* update_;
  ByteView run_;
  std::uint64_t values_;
  Blocks blocks_;
  std::optional<CodedTile> tile_;
  std::size_t block_bytes_ = 0;
};

// Adds the runs that hold `blocks`. They have the codec of the hub, so all have one format.
void AddRunsToSums(std::span<const Codes> runs, const Range& blocks, const RoundSums& sums) {
  thread_local std::vector<WeightedBlocks> together;
  together.clear();
  int format = 0;
  for (const Codes& codes : runs) {
    if (!codes.blocks()[BlockOf(blocks.first)]) continue;
    const CodedTile tile = codes.Of(blocks);
    HW_CHECK(together.empty() || format == std::to_integer<int>(tile.format));
    format = std::to_integer<int>(tile.format);
    together.push_back({tile.body.data(), codes.update().weight});
  }
  if (!together.empty())
    AddBlocksToSums(format, together, sums.values, sums.squares, sums.magnitudes);
}

// Zeros, or `weight` times `earlier`.
void Begin(std::span<const float> earlier, float weight, std::span<float> sum) {
  std::ranges::fill(sum, 0.0F);
  if (weight != 0 && !earlier.empty() && !sum.empty()) AddScaled(earlier, weight, sum);
}

// Nothing of a vector that is empty.
std::span<float> PartOf(std::span<float> values, const Range& part) {
  return values.empty() ? values : part.Of(values);
}

// Some of a thread's `room`, unless it isn't `needed`.
std::span<float> Room(bool needed, std::size_t count, Floats& room) {
  if (needed && room.size() < count) room = Floats(count);
  return std::span(room).first(needed ? count : 0);
}

}  // namespace

void Decode(const WeightedUpdate& update, const Range& stripe, std::span<float> values) {
  std::ranges::fill(values, 0.0F);
  RunFinder({&update, 1}, stripe)
      .VisitBefore(stripe.end(),
                   [&](const WeightedUpdate& own, const HeldRun& run, ByteView codes) {
                     Codes(own, run, codes).AddTo(run.range, 1, stripe.first, values);
                   });
}

RoundSteps::Sums RoundSteps::Vectors::Of(const Range& part) {
  return {{PartOf(values, part), PartOf(squares, part), PartOf(magnitudes, part)},
          PartOf(plain, part)};
}

RoundSteps::RoundSteps(const Layout& layout, const Range& stripe,
                       const std::optional<PanelRule>& rule)
    : stripe_(stripe), rule_(rule), bands_{{{stripe.first, 0}}} {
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
    for (Floats* sum :
         {&gathered_.values, &gathered_.squares, &gathered_.magnitudes, &gathered_.plain})
      sum->clear();
  }
  Totals& totals = *gathered_totals_;
  Count(updates, totals);
  if (totals.any_plain) gathered_.plain.resize(stripe_.count);
  if (totals.weight > 0) {
    gathered_.values.resize(stripe_.count);
    gathered_.squares.resize(stripe_.count);
    gathered_.magnitudes.resize(stripe_.count);
  }
  ParallelFor(
      ThreadsForPass(stripe_.count), bands_.size(),
      [&](std::size_t index) {
        // A run belongs to the band in which it begins, or to the first.
        const auto start = [this](std::uint64_t value) {
          if (value == stripe_.first) return value;
          return std::min(stripe_.end(), (value + kRunValues - 1) / kRunValues * kRunValues);
        };
        const Range& band = bands_[index].values;
        const Range values{start(band.first), start(band.end()) - start(band.first)};
        RunFinder runs(updates, values);
        ForEachPiece(values, [&](const Range& piece) {
          Sum(runs, piece, gathered_.Of(From(stripe_.first, piece)));
        });
      },
      Urgency::kUrgent);
}

void RoundSteps::Make(std::span<const WeightedUpdate> updates, float gathered_weight,
                      std::span<const float> decay, const Taker& take) {
  if (!gathered_totals_) gathered_weight = 0;
  Totals totals = std::exchange(gathered_totals_, std::nullopt).value_or(Totals());
  totals.weight *= gathered_weight;
  totals.any_plain = totals.any_plain && gathered_weight != 0;
  Count(updates, totals);
  if (stripe_.count == 0 || (totals.weight <= 0 && !totals.any_plain)) return;

  const auto make_band = [&](std::size_t index) {
    take(bands_[index].values, [&](std::span<const float> regional) {
      const Band& band = bands_[index];
      const std::span<float> step = MakeBand(band, {updates, gathered_weight, totals});
      for (const Panel& panel : band.panels) {
        if (panel.tensor >= decay.size() || decay[panel.tensor] == 0) continue;
        const Range own = From(band.values.first, panel.values);
        // Sites give the decay back to their work too, so it takes from both.
        Scale(1 - decay[panel.tensor], own.Of(step));
        AddScaled(own.Of(regional), -decay[panel.tensor], own.Of(step));
      }
      return step;
    });
  };
  ParallelFor(ThreadsForPass(stripe_.count), bands_.size(), make_band, Urgency::kUrgent);
}

// Piece by piece, so that the sums stay in the nearest caches until their panel has taken them.
std::span<float> RoundSteps::MakeBand(const Band& band, const Round& round) {
  thread_local Vectors room;
  const bool reshapes = round.totals.weight > 0;
  const Range blocks = BlocksOf(band.values);
  const std::span<float> values = Room(reshapes, blocks.count, room.values);
  const std::span<float> plain = Room(round.totals.any_plain, blocks.count, room.plain);
  auto panel = band.panels.begin();
  std::optional<PanelStep> step;
  RunFinder runs(round.updates, blocks);
  ForEachPiece(blocks, [&](const Range& piece) {
    const Range in_band = From(blocks.first, piece);
    Sums sums{{PartOf(values, in_band), Room(reshapes, piece.count, room.squares),
               Room(reshapes, piece.count, room.magnitudes), round.totals.weight},
              PartOf(plain, in_band)};
    const Sums earlier = gathered_.Of(From(stripe_.first, piece));
    Begin(earlier.reshaped.values, round.gathered_weight, sums.reshaped.values);
    Begin(earlier.reshaped.squares, round.gathered_weight, sums.reshaped.squares);
    Begin(earlier.reshaped.magnitudes, round.gathered_weight, sums.reshaped.magnitudes);
    Begin(earlier.plain, round.gathered_weight, sums.plain);
    Sum(runs, piece, sums);
    for (; reshapes && panel != band.panels.end() && panel->values.first < piece.end(); ++panel) {
      const Range& all = panel->values;
      if (!step) step = {*panel, From(blocks.first, all).Of(values)};
      const std::uint64_t next = all.first + step->taken;
      step->Take(sums.reshaped.Of({next - piece.first, std::min(all.end(), piece.end()) - next}));
      if (all.end() > piece.end()) break;
      std::exchange(step, std::nullopt)->Finish(rule_.value());
    }
  });
  const Range own = From(blocks.first, band.values);
  if (!reshapes) return own.Of(plain);
  if (!plain.empty()) AddScaled(own.Of(plain), 1, own.Of(values));
  return own.Of(values);
}

void RoundSteps::Count(std::span<const WeightedUpdate> updates, Totals& totals) const {
  for (const WeightedUpdate& update : updates) {
    if (IsPlain(update)) {
      totals.any_plain = true;
      continue;
    }
    totals.weight += update.weight;
  }
}

void RoundSteps::Sum(RunFinder& runs, const Range& piece, const Sums& sums) const {
  thread_local std::vector<Codes> reshaped;
  reshaped.clear();
  Blocks edges;  // Where a rank's blocks begin or end.
  runs.VisitBefore(
      piece.end(), [&](const WeightedUpdate& update, const HeldRun& run, ByteView bytes) {
        if (update.weight == 0) return;
        const Codes codes(update, run, bytes);
        if (IsPlain(update)) {
          codes.AddTo(piece, update.weight, piece.first, sums.plain);
        } else if (codes.in_blocks()) {
          reshaped.push_back(codes);
          edges |= codes.blocks() ^ (codes.blocks() << 1);
        } else {
          codes.Decode(piece, [&](const Range& blocks, std::span<const float> values) {
            AddToSums(values, update.weight, sums.reshaped.Of(From(piece.first, blocks)));
          });
        }
      });
  if (reshaped.empty()) return;
  ForEachBetween(edges, piece, [&](const Range& blocks) {
    AddRunsToSums(reshaped, blocks, sums.reshaped.Of(From(piece.first, blocks)));
  });
}

}  // namespace headwater::regional
