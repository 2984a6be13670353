#include "global/stripe/sketch_source.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/digest.h"
#include "base/parallel.h"
#include "global/stripe/sketch.h"
#include "mesh/turns.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// Values that no version moves count as moving by this share of their size.
constexpr double kLeastPace = 1e-5;
// And by this share of what the rest of their shard does.
constexpr double kLeastOfShard = 1e-3;
// The codec spends its bits on large gaps. So a tensor sits a frame out while another in its shard
// is this many times as far off, for its pace.
constexpr double kSitsOutBelow = 4;

// What a version moves these values by. G moves by about rate * M. A step that is mostly noise is
// sqrt(1 - momentum^2) as long as M.
double PaceOf(const GlobalModel& model, const proto::OuterRule& rule, const Range& range) {
  const double of_momentum =
      rule.rate() + rule.look_ahead() * std::sqrt(1 - std::pow(rule.momentum(), 2));
  return std::max({of_momentum * std::sqrt(SumOfSquares(range.Of(model.momentum()))),
                   model.MovedWithoutMomentum(range),
                   kLeastPace * std::sqrt(SumOfSquares(range.Of(model.weights())))});
}

struct Part {
  Range range;
  double error = 0;
  double versions_off = 0;
};

// The tensors in a shard that has several, but for those so small that their pace is chance. `sent`
// is the shard's sketch.
std::vector<Part> PartsOf(const GlobalModel& model, const proto::OuterRule& rule,
                          const Range& shard, std::span<const float> sent, double pace) {
  std::vector<Part> parts;
  const std::span<const std::uint64_t> seams = model.layout()->seams();
  auto seam = std::ranges::upper_bound(seams, shard.first);
  for (Range range{shard.first, 0}; range.end() < shard.end() && pace > 0;) {
    const std::uint64_t end = seam == seams.end() ? shard.end() : std::min(*seam++, shard.end());
    range = {range.end(), end - range.end()};
    if (range.count < kBlockValues || range.count == shard.count) continue;
    double squares = 0;
    for (std::uint64_t at = range.first; at < range.end(); ++at) {
      const double gap =
          model.weights()[at] + rule.look_ahead() * model.momentum()[at] - sent[at - shard.first];
      squares += gap * gap;
    }
    const double error = std::sqrt(squares);
    parts.push_back(
        {range, error, error / std::max(PaceOf(model, rule, range), kLeastOfShard * pace)});
  }
  return parts;
}

double MostVersionsOff(const std::vector<Part>& parts) {
  return parts.empty() ? 0 : std::ranges::max(parts, {}, &Part::versions_off).versions_off;
}

// Clears what the parts have of `gap`, which begins at the model's value `first`.
void LeaveOut(const std::vector<Part>& parts, std::uint64_t first, std::span<float> gap) {
  for (const Part& part : parts) {
    const std::uint64_t from = std::max(part.range.first, first);
    const std::uint64_t to = std::min(part.range.end(), first + gap.size());
    if (from < to) std::ranges::fill(gap.subspan(from - first, to - from), 0.0F);
  }
}

// A buffer may be a part of an integer, which no rounding may change.
bool GapIsExact(std::span<const float> sent, std::span<const float> values) {
  return std::ranges::equal(sent, values,
                            [](float from, float to) { return from + (to - from) == to; });
}

}  // namespace

void SketchCoder::Start(const GlobalModel& model, std::uint32_t shard, const SketchOffer& offered,
                        std::span<const float> then) {
  const Layout& layout = *model.layout();
  if (then.empty()) then = layout.shard(shard).Of(model.weights());
  sent_.assign(then.begin(), then.end());
  if (!offered.digests.empty()) {
    const std::vector<std::uint64_t> own = DigestsOfPieces(layout, shard, sent_);
    for (std::size_t index = 0; index < offered.digests.size(); ++index)
      last_.header.add_kept(index < own.size() && own[index] == offered.digests[index]);
    last_.header.set_kept_of(offered.version);
  }
  KeepPieces(layout, shard, last_.header, sent_);
}

const SketchCoder::Frame& SketchCoder::Next(const GlobalModel& model, const proto::OuterRule& rule,
                                            std::uint32_t shard, std::uint64_t held, double bits,
                                            const SketchOffer& offered,
                                            std::span<const float> then) {
  const bool is_same_offer = std::exchange(offered_, offered) == offered;
  if (last_.body && held == last_.header.after() && is_same_offer) return last_;
  const Layout& layout = *model.layout();
  const Range range = layout.shard(shard);
  const std::span<const float> weights = range.Of(model.weights());
  const bool goes_on = last_.body && held == last_.header.name() &&
                       (!layout.holds_buffers(shard) || GapIsExact(sent_, weights));
  last_.header.clear_kept();
  last_.header.clear_kept_of();
  if (!goes_on) Start(model, shard, offered, then);

  // A dither would add more noise than a frame of few bits takes away.
  const Codec codec = WanCodec(layout, shard, {bits});
  const std::span<const float> momentum = range.Of(model.momentum());
  std::vector<Bytes> coded;
  // Buffers are exact, and their size must excuse no other shard's error.
  const double pace = layout.holds_buffers(shard) ? 0 : PaceOf(model, rule, range);
  std::vector<Part> sitting_out = PartsOf(model, rule, range, sent_, pace);
  std::erase_if(sitting_out, [worst = MostVersionsOff(sitting_out)](const Part& part) {
    return kSitsOutBelow * part.versions_off >= worst;
  });
  double squares = 0;
  for (const Part& part : sitting_out) squares += part.error * part.error;
  for (const Range& tile : CutIntoTiles(range.count)) {
    const TileScratch gap(tile.Of(weights));
    AddScaled(tile.Of(momentum), rule.look_ahead(), *gap);
    Subtract(*gap, tile.Of(sent_), *gap);
    LeaveOut(sitting_out, range.first + tile.first, *gap);
    coded.push_back(EncodeTensors(codec, *gap, {layout.seams(), range.first + tile.first}));
    AddDecoded(coded.back(), 1, tile.Of(sent_));
    squares += SumOfSquares(*gap);
  }

  last_.body = MakeBlob(JoinTiles(coded));
  const std::span kept(last_.header.kept().data(), last_.header.kept().size());
  const Digest digest = DigestOfParts(std::vector{
      Digest{last_.header.kept_of(), held}, DigestOf(std::as_bytes(kept)), DigestOf(*last_.body)});
  last_.header.set_after(goes_on ? held : 0);
  last_.header.set_name(digest.low | 1U);
  last_.header.set_version(model.version().value().number);
  const double error = std::sqrt(squares);
  last_.header.set_error(static_cast<float>(error));
  // The shard counts as being as many versions off as its worst tensor.
  const double worst = MostVersionsOff(PartsOf(model, rule, range, sent_, pace));
  last_.header.set_pace(static_cast<float>(worst * pace > error ? error / worst : pace));
  return last_;
}

void SketchSource::OnWant(RegionId from, const proto::WantSketch& want) {
  if (const auto known = peers_.find(from); known != peers_.end()) {
    known->second.asked_at = context_.now();
  }
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  const auto& shards = want.shards();
  if (!layout || shards.empty() || shards.size() != want.held_size() ||
      !ValidWanBits(want.bits()) || *shards.rbegin() >= layout->shards() ||
      std::ranges::adjacent_find(shards, std::greater_equal()) != shards.end()) {
    return;
  }
  Peer& peer = peers_[from];
  if (!peer.coders) peer.coders = std::make_shared<std::vector<SketchCoder>>(layout->shards());
  std::erase_if(peer.replayed, [&](const auto& each) {
    return !want.own().contains(each.first) && std::ranges::binary_search(shards, each.first);
  });
  peer.waiting = want;
  peer.asked_at = context_.now();
}

void SketchSource::Advance(std::optional<std::uint64_t> sound) {
  std::erase_if(peers_, [this](const auto& each) {
    return context_.now() - each.second.asked_at > kSketchKeptFor;
  });
  for (auto& [region, peer] : peers_) {
    if (sound && peer.waiting && peer.waiting->least_version() <= *sound &&
        !ReplayOffered(region, peer)) {
      Answer(region, peer, context_.book.Rule(*sound));
    }
  }
}

// Values that hardly move, as under weight decay alone, would need many bits from zeros.
bool SketchSource::ReplayOffered(RegionId to, Peer& peer) {
  const proto::WantSketch& want = peer.waiting.value();
  while (!peer.replaying) {
    std::vector<std::uint32_t> shards;
    for (const std::uint32_t shard : want.shards()) {
      if (!want.own().contains(shard)) continue;
      const std::uint64_t version = want.own().at(shard).version();
      if (peer.replayed.contains(shard) && peer.replayed.at(shard) == version) continue;
      if (!shards.empty() && peer.replayed.at(shards.front()) != version) continue;
      peer.replayed[shard] = version;
      shards.push_back(shard);
    }
    if (shards.empty()) break;
    const auto recipe = versions_.Open(peer.replayed.at(shards.front()));
    if (!recipe.ok() || !(*recipe)->base) continue;
    peer.replaying = true;
    versions_.Replay(*recipe, shards, Vectors::kWeights, [this, to, shards](Result<Shards> made) {
      const auto asker = peers_.find(to);
      if (asker == peers_.end()) return;
      asker->second.replaying = false;
      for (std::size_t index = 0; made.ok() && index < shards.size(); ++index)
        asker->second.starts[shards[index]] = (*made)[index];
      context_.wake();
    });
  }
  return peer.replaying;
}

void SketchSource::Answer(RegionId to, Peer& peer, const proto::OuterRule& rule) {
  context_.jobs.Run(
      Queue::kModel,
      [&model = model_, rule, coders = peer.coders, starts = std::exchange(peer.starts, {}),
       want = std::exchange(peer.waiting, std::nullopt).value()] {
        std::vector<Parcel> parcels(model.version() ? want.shards_size() : 0);
        ParallelFor(ThreadsForPass(model.weights().size()), parcels.size(), [&](std::size_t index) {
          const std::uint32_t shard = want.shards(static_cast<int>(index));
          SketchOffer offered;
          if (const auto own = want.own().find(shard); own != want.own().end()) {
            const auto& digests = own->second.digests();
            offered = {own->second.version(), {digests.begin(), digests.end()}};
          }
          std::span<const float> then;
          if (const auto start = starts.find(shard); start != starts.end()) {
            then = {reinterpret_cast<const float*>(start->second->data()),
                    start->second->size() / sizeof(float)};
          }
          const SketchCoder::Frame& frame = (*coders)[shard].Next(
              model, rule, shard, want.held(static_cast<int>(index)), want.bits(), offered, then);
          proto::ParcelHeader header;
          *header.mutable_sketch() = frame.header;
          header.set_shard(shard);
          parcels[index] = {header.SerializeAsString(), frame.body, Lane::kCatchUp,
                            FirstOrderOf(Cargo::kSketches)};
        });
        return parcels;
      },
      [this, to](std::vector<Parcel> parcels) {
        for (Parcel& parcel : parcels) context_.wan.Send(to, std::move(parcel));
      });
}

}  // namespace headwater
