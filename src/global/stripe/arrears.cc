#include "global/stripe/arrears.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/convert.h"
#include "numeric/kernels.h"
#include "numeric/residual.h"

namespace headwater {
namespace {

// A payment has at most this part of the squares that the last seal took out of A. So whatever the
// shares and the bits, payments can't feed their own rests, and no delta looks too large for one.
constexpr double kMostOfSent = 0.25;

constexpr std::uint64_t kMostUnjudged = 4;

using TileValues = std::function<void(const Tile&, std::span<float>)>;

// `add` adds each tile's values to zeros.
Blob EncodeShard(const Layout& layout, std::uint32_t shard, double bits, const TileValues& add) {
  const std::vector<Tile> tiles = TilesOf(layout, shard);
  std::vector<Bytes> coded(tiles.size());
  ForEachTile(tiles, [&](const Tile& tile) {
    const TileScratch values(tile.values.count);
    add(tile, *values);
    coded[tile.index] = EncodeTensors({bits}, *values, {layout.seams(), tile.values.first});
  });
  return MakeBlob(JoinTiles(coded));
}

}  // namespace

SealedDelta Arrears::Seal(const Layout& layout, const proto::Task::Seal& seal) {
  debts_.resize(layout.shards());
  if (seal.closing().share() > 0) PayInFull(layout, seal);
  SealedDelta delta = region_.Seal({seal.delta().sequence(), CodecOf(seal)});
  if (!std::isfinite(delta.squares)) return delta;
  const float left = seal.has_discount_of_rest() ? seal.discount_of_rest() : 1;
  if (left != 1) ChangeProgress(layout, [&](const Tile&, auto progress) { Scale(left, progress); });
  PayInPart(layout, seal, kMostOfSent * left * left * std::max(0.0, delta.sent_squares));
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    if (!delta.rests[shard]) continue;
    Remember(layout, {.shard = shard, .source = SourceOf(FromProto(seal.delta())), .weight = left},
             std::move(delta.rests[shard]));
  }
  return delta;
}

void Arrears::Forget() {
  for (std::uint32_t shard = 0; shard < debts_.size(); ++shard) keeper_.ReleaseDebts(shard);
  debts_.clear();
}

// A closing delta's share is known beforehand, and so are those of all before it.
void Arrears::PayInFull(const Layout& layout, const proto::Task::Seal& seal) {
  DeltaId before = FromProto(seal.delta());
  const std::uint64_t closing = before.sequence--;
  ChangeProgress(layout, [&](const Tile& tile, std::span<float> progress) {
    for (const Debt& debt : debts_[tile.shard]) {
      if (CarrierOf(debt.label) != closing) continue;
      debt.values.AddDecoded(tile.index, -static_cast<float>(debt.label.weight), progress);
    }
    Scale(seal.closing().last_share() / seal.closing().share(), progress);
  });
  Pay(layout, Unpaid(layout, seal.shares(), closing), closing, before, 1 / seal.closing().share());
}

// The next share is unknown. To expect a large one can only put some of the payment off.
void Arrears::PayInPart(const Layout& layout, const proto::Task::Seal& seal, double most_squares) {
  // A head of an earlier release tells of no shares.
  std::uint64_t judged =
      seal.shares().empty() ? std::max(seal.delta().sequence(), kMostUnjudged) - kMostUnjudged : 0;
  float largest = 0;
  for (const auto& [sequence, share] : seal.shares()) {
    judged = std::max(judged, sequence);
    largest = std::max(largest, share);
  }
  const Sum sum = Unpaid(layout, seal.shares(), judged);
  const double factor = largest > 0 && sum.squares > 0
                            ? std::min(1.0 / largest, std::sqrt(most_squares / sum.squares))
                            : 0;
  Pay(layout, sum, judged, FromProto(seal.delta()), factor);
}

Arrears::Sum Arrears::Unpaid(const Layout& layout, const PastShares& shares,
                             std::uint64_t through) const {
  Sum sum{Shards(layout.shards())};
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    std::vector<std::pair<const TiledRun*, float>> terms;
    for (const Debt& debt : debts_[shard]) {
      const double unpaid = CarrierOf(debt.label) <= through ? UnpaidOf(debt.label, shares) : 0;
      if (unpaid != 0) terms.emplace_back(&debt.values, unpaid);
    }
    if (terms.empty()) continue;
    std::vector<double> squares(TilesOf(layout, shard).size());
    sum.shards[shard] = EncodeShard(layout, shard, kDebtBits, [&](const Tile& tile, auto values) {
      for (const auto& [term, unpaid] : terms) term->AddDecoded(tile.index, unpaid, values);
      squares[tile.index] = SumOfSquares(values);
    });
    sum.squares = std::accumulate(squares.begin(), squares.end(), sum.squares);
  }
  return sum;
}

void Arrears::Pay(const Layout& layout, const Sum& sum, std::uint64_t through, const DeltaId& after,
                  double factor) {
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    std::erase_if(debts_[shard],
                  [&](const Debt& debt) { return CarrierOf(debt.label) <= through; });
    if (!sum.shards[shard]) {
      keeper_.ReleaseDebts(shard, through);
      continue;
    }
    Remember(layout,
             {.kind = ResidualLabel::Kind::kArrears,
              .shard = shard,
              .version = through,
              .source = SourceOf(after),
              .weight = factor},
             sum.shards[shard]);
  }
  if (sum.squares == 0) return;
  ChangeProgress(layout, [&](const Tile& tile, std::span<float> progress) {
    if (!sum.shards[tile.shard]) return;
    debts_[tile.shard].back().values.AddDecoded(tile.index, static_cast<float>(factor), progress);
  });
}

void Arrears::Remember(const Layout& layout, const ResidualLabel& label, Blob values) {
  const Debt& debt = debts_[label.shard].emplace_back(
      Debt{label, {std::move(values), layout.shard(label.shard).count}});
  keeper_.KeepDebt(label, *EncodeShard(layout, label.shard, kResidualBits,
                                       [&](const Tile& tile, std::span<float> copy) {
                                         debt.values.AddDecoded(tile.index, 1, copy);
                                       }));
}

void Arrears::ChangeProgress(const Layout& layout, const TileValues& change) {
  region_.Edit(TilesOf(layout),
               [&](const Tile& tile, std::span<float> progress, std::span<float> /*regional*/) {
                 if (!layout.holds_buffers(tile.shard)) change(tile, progress);
               });
}

}  // namespace headwater
