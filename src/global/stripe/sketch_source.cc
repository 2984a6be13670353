#include "global/stripe/sketch_source.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/digest.h"
#include "base/parallel.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// A peer that still wants frames asks far more often.
constexpr Duration kKeptFor = std::chrono::seconds(60);
// Values that no version moves count as moving by this share of their size.
constexpr double kLeastPace = 1e-5;

}  // namespace

const SketchCoder::Frame& SketchCoder::Next(const GlobalModel& model, const proto::OuterRule& rule,
                                            std::uint32_t shard, std::uint64_t held, double bits) {
  if (last_.body && held == last_.header.after()) return last_;
  const Layout& layout = *model.layout();
  const Range range = layout.shard(shard);
  if (!last_.body || held != last_.header.name()) {
    held = 0;
    sent_.assign(range.count, 0);
  }

  // Decoding at full size would add more noise than a frame of few bits takes away.
  const Codec codec = WanCodec(layout, shard, {.bits = bits, .least_error = true});
  const std::span<const float> weights = range.Of(model.weights());
  const std::span<const float> momentum = range.Of(model.momentum());
  std::vector<Bytes> coded;
  double error = 0;
  for (const Range& tile : CutIntoTiles(range.count)) {
    const TileScratch gap(tile.Of(weights));
    AddScaled(tile.Of(momentum), rule.look_ahead(), *gap);
    Subtract(*gap, tile.Of(sent_), *gap);
    coded.push_back(EncodeTensors(codec, *gap, {layout.seams(), range.first + tile.first}));
    AddDecoded(coded.back(), 1, tile.Of(sent_));
    error += SumOfSquares(*gap);
  }

  last_.body = MakeBlob(JoinTiles(coded));
  const Digest digest = DigestOfParts(std::vector{Digest{0, held}, DigestOf(*last_.body)});
  last_.header.set_after(held);
  last_.header.set_name(digest.low | 1U);
  last_.header.set_version(model.version().value().number);
  last_.header.set_error(static_cast<float>(std::sqrt(error)));
  // Buffers are exact, and their size must excuse no other shard's error.
  if (layout.holds_buffers(shard)) return last_;
  // G moves by about rate * M. A step that is mostly noise is sqrt(1 - momentum^2) as long as M.
  const double of_momentum =
      rule.rate() + rule.look_ahead() * std::sqrt(1 - std::pow(rule.momentum(), 2));
  last_.header.set_pace(
      static_cast<float>(std::max(of_momentum * std::sqrt(SumOfSquares(momentum)),
                                  kLeastPace * std::sqrt(SumOfSquares(weights)))));
  return last_;
}

void SketchSource::OnWant(RegionId from, const proto::WantSketch& want) {
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  const auto& shards = want.shards();
  if (!layout || shards.empty() || shards.size() != want.held_size() ||
      !ValidWanBits(want.bits()) || *shards.rbegin() >= layout->shards() ||
      std::ranges::adjacent_find(shards, std::greater_equal()) != shards.end()) {
    return;
  }
  Peer& peer = peers_[from];
  if (!peer.coders) peer.coders = std::make_shared<std::vector<SketchCoder>>(layout->shards());
  peer.waiting = want;
  peer.asked_at = context_.now();
}

void SketchSource::Advance(std::optional<std::uint64_t> sound) {
  std::erase_if(peers_, [this](const auto& each) {
    return context_.now() - each.second.asked_at > kKeptFor;
  });
  for (auto& [region, peer] : peers_) {
    if (sound && peer.waiting && peer.waiting->least_version() <= *sound) {
      Answer(region, peer, context_.book.Rule(*sound));
    }
  }
}

void SketchSource::Answer(RegionId to, Peer& peer, const proto::OuterRule& rule) {
  context_.jobs.Run(
      Queue::kModel,
      [&model = model_, rule, coders = peer.coders,
       want = std::exchange(peer.waiting, std::nullopt).value()] {
        std::vector<Parcel> parcels(model.version() ? want.shards_size() : 0);
        ParallelFor(ThreadsForPass(model.weights().size()), parcels.size(), [&](std::size_t index) {
          const std::uint32_t shard = want.shards(static_cast<int>(index));
          const SketchCoder::Frame& frame = (*coders)[shard].Next(
              model, rule, shard, want.held(static_cast<int>(index)), want.bits());
          proto::ParcelHeader header;
          *header.mutable_sketch() = frame.header;
          header.set_shard(shard);
          parcels[index] = {header.SerializeAsString(), frame.body, Lane::kCatchUp};
        });
        return parcels;
      },
      [this, to](std::vector<Parcel> parcels) {
        for (Parcel& parcel : parcels) context_.wan.Send(to, std::move(parcel));
      });
}

}  // namespace headwater
