#include "region/stripe/round_steps.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater::regional {
namespace {

// A run at the edge between two bands is decoded for both, so a band is several runs long.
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

// Makes `sum` `count` values long if it is needed: zeros, or `weight` times part of `earlier`.
void Begin(bool needed, const Floats& earlier, const Range& part, float weight, Floats& sum) {
  sum.assign(needed ? part.count : 0, 0.0F);
  if (needed && weight != 0 && !earlier.empty()) AddScaled(part.Of(earlier), weight, sum);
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
    gathered_totals_.emplace();
    for (Floats* sum : {&gathered_.values, &gathered_.squares, &gathered_.plain}) sum->clear();
  }
  Totals& totals = *gathered_totals_;
  Count(updates, totals);
  if (totals.any_plain) gathered_.plain.resize(stripe_.count);
  if (totals.weight > 0) {
    gathered_.values.resize(stripe_.count);
    gathered_.squares.resize(stripe_.count);
  }
  ForEachBand([&](const Band& band) { Sum(updates, band.values, stripe_.first, gathered_); });
}

void RoundSteps::Make(std::span<const WeightedUpdate> updates, float gathered_weight, float gain,
                      std::span<const float> regional, const Taker& take) {
  if (!gathered_totals_) gathered_weight = 0;
  Totals totals = std::exchange(gathered_totals_, std::nullopt).value_or(Totals());
  totals.weight *= gathered_weight;
  Scale(gathered_weight, totals.decay);
  totals.any_plain = totals.any_plain && gathered_weight != 0;
  Count(updates, totals);
  const bool reshapes = totals.weight > 0;
  if (!reshapes && !totals.any_plain) return;

  ForEachBand([&](const Band& band) {
    thread_local Vectors sums;
    const Range local{band.values.first - stripe_.first, band.values.count};
    Begin(reshapes, gathered_.values, local, gathered_weight, sums.values);
    Begin(reshapes, gathered_.squares, local, gathered_weight, sums.squares);
    Begin(totals.any_plain, gathered_.plain, local, gathered_weight, sums.plain);
    Sum(updates, band.values, band.values.first, sums);
    if (reshapes) {
      for (const Panel& panel : band.panels) {
        const Range in_band{panel.values.first - band.values.first, panel.values.count};
        MakeStep(rule_.value(), panel, in_band.Of(local.Of(regional)), gain,
                 {in_band.Of(sums.values), in_band.Of(sums.squares), totals.weight,
                  totals.decay[panel.tensor]});
      }
      if (totals.any_plain) AddScaled(sums.plain, 1, sums.values);
    }
    take(band.values, reshapes ? sums.values : sums.plain);
  });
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

void RoundSteps::Sum(std::span<const WeightedUpdate> updates, const Range& range,
                     std::uint64_t first, Vectors& sums) const {
  thread_local Floats decoded;
  // Run by run, so that the sums stay in the nearest caches while the updates pass.
  for (Range piece{range.first, 0}; piece.end() < range.end();) {
    piece.first = piece.end();
    piece.count = std::min(range.end() - piece.first, kRunValues - piece.first % kRunValues);
    for (const WeightedUpdate& update : updates) {
      if (update.weight == 0) continue;
      ForEachRun(update, piece, [&](const Range& run, ByteView codes) {
        decoded.assign(run.count, 0.0F);
        AddDecoded(codes, update.scale, decoded);
        const std::uint64_t from = std::max(run.first, piece.first);
        const Range to{from - first, std::min(run.end(), piece.end()) - from};
        const auto values = std::span(decoded).subspan(from - run.first, to.count);
        if (IsPlain(update)) {
          AddScaled(values, update.weight, to.Of(sums.plain));
        } else {
          AddToSums(values, update.weight, to.Of(sums.values), to.Of(sums.squares));
        }
      });
    }
  }
}

void RoundSteps::ForEachBand(const std::function<void(const Band&)>& work) const {
  ParallelFor(ThreadsForPass(stripe_.count), bands_.size(),
              [&](std::size_t index) { work(bands_[index]); });
}

}  // namespace headwater::regional
