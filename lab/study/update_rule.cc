#include "study/update_rule.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/median.h"
#include "base/parallel.h"
#include "global/leader/beat.h"
#include "global/stripe/echo.h"
#include "global/stripe/global_model.h"
#include "numeric/codec.h"
#include "numeric/cosine.h"
#include "numeric/kernels.h"
#include "work/lateness.h"

namespace headwater::lab {
namespace {

constexpr std::uint64_t kShards = 256;
// Small models get fewer shards than in the product, so that they show the codec of large ones.
constexpr std::uint64_t kLeastShardValues = 64 * kBlockValues;

std::vector<Range> TilesIn(const Range& shard) {
  std::vector<Range> tiles = CutIntoTiles(shard.count);
  for (Range& tile : tiles) tile.first += shard.first;
  return tiles;
}

}  // namespace

UpdateRule::UpdateRule(const RuleSettings& settings, const Floats& weights,
                       const std::vector<float>& shares, std::size_t threads)
    : settings_(settings),
      threads_(threads),
      weights_(weights),
      velocity_(weights.size(), 0.0F),
      rest_{velocity_},
      acknowledged_(weights),
      sealed_at_(settings.seal_lag_steps),
      next_seal_(sealed_at_ + settings.version_steps) {
  for (const float share : shares) regions_.push_back({share, weights, velocity_, {velocity_}});
  const std::uint64_t most =
      std::max(kLeastShardValues, weights.size() / kShards / kBlockValues * kBlockValues);
  for (std::uint64_t first = 0; first < weights.size(); first += most) {
    shards_.push_back({first, std::min(most, weights.size() - first)});
  }
}

void UpdateRule::CloseRound(double now, const std::vector<Floats>& steps) {
  AdvanceTo(std::nextafter(now, 0.0));
  ParallelFor(threads_, regions_.size(), [&](std::size_t region) {
    AddScaled(steps[region], 1, regions_[region].model);
    AddScaled(steps[region], 1, regions_[region].unsealed);
  });
  AdvanceTo(now);
}

void UpdateRule::Close() {
  const double left_at = now_;
  next_seal_ = std::numeric_limits<double>::infinity();
  for (const bool closing : {false, true}) {
    if (closing || now_ > sealed_at_) Seal(now_, closing);
    if (!flights_.empty()) AdvanceTo(flights_.back().acknowledged_at);
  }
  // Time counts the sites' steps, so none of it has passed if they come back.
  now_ = sealed_at_ = left_at;
  next_seal_ = left_at + settings_.version_steps;
}

bool UpdateRule::CutOff(std::size_t region, double now) const {
  return region == 0 && now > settings_.cut_from && now <= settings_.cut_until;
}

void UpdateRule::AdvanceTo(double now) {
  now_ = now;
  while (next_seal_ <= now) {
    Seal(next_seal_, false);
    const double period = flights_.back().sending_steps;
    next_seal_ += std::max(period, BeatS(settings_.hub, period, run_.drift));
  }
  for (std::size_t index = 0; index < flights_.size(); ++index) {
    Flight& flight = flights_[index];
    const auto arrived = [&](const Range& shard) {
      const double place = static_cast<double>(shard.first) / static_cast<double>(weights_.size());
      const double preview = settings_.preview_steps + place * flight.sending_steps;
      return std::min(flight.sealed_at + preview, flight.acknowledged_at) <= now;
    };
    const auto seen = static_cast<std::size_t>(std::ranges::count_if(shards_, arrived));
    ParallelFor(threads_, seen - flight.shards_seen, [&](std::size_t next) {
      for (const Range& tile : TilesIn(shards_[flight.shards_seen + next])) See(index, tile);
    });
    flight.shards_seen = seen;
  }
  while (!flights_.empty() && flights_.front().acknowledged_at <= now) {
    Flight& flight = flights_.front();
    acknowledged_ = std::move(flight.values);
    acknowledged_at_ = flight.acknowledged_at;
    gain_ = flight.rule.rate() / (1 - flight.rule.momentum());
    run_ = flight.run;
    flights_.pop_front();
  }
}

// The region starts again from the newest version, and its work is rebased onto that.
void UpdateRule::Rejoin(Region& region) {
  const std::uint64_t age = std::exchange(region.versions_missed, 0);
  const double discount =
      settings_.cut_discount.value_or(Discount(age, settings_.hub.max_staleness));
  Scale(static_cast<float>(discount), region.unsealed);
  region.model = weights_;
  AddScaled(velocity_, last_rule_.look_ahead(), region.model);
}

void UpdateRule::Seal(double now, bool closing) {
  const double steps = now - std::exchange(sealed_at_, now);
  const double bits =
      settings_.bits == kFewestBits
          ? ChooseBits(settings_.hub, settings_.version_steps / kFewestBits, 0, run_.drift)
          : settings_.bits;
  const double sending_steps = settings_.version_steps * bits / settings_.bits;
  const auto values = static_cast<double>(weights_.size());
  const float missing_share = CutOff(0, now) ? regions_[0].share : 0;
  Flight flight{
      .sealed_at = now,
      .bits = bits,
      .sending_steps = sending_steps,
      .acknowledged_at = now + settings_.delay_steps + sending_steps - settings_.version_steps,
      .deltas = std::vector<Floats>(regions_.size())};
  const bool is_last = std::isinf(next_seal_);
  Floats sum(weights_.size(), 0.0F);
  std::vector<float> shares;
  std::vector<double> drifts;
  std::vector<double> alignments;
  for (std::size_t index = 0; index < regions_.size(); ++index) {
    Region& region = regions_[index];
    if (CutOff(index, now)) {
      ++region.versions_missed;
      continue;
    }
    if (region.versions_missed > 0) Rejoin(region);
    drifts.push_back(std::sqrt(SumOfSquares(region.unsealed) / values));
    shares.push_back(region.share / (1 - missing_share));
    flight.deltas[index] = std::exchange(region.unsealed, Floats(sum.size(), 0.0F));
    if (closing) std::swap(flight.deltas[index], region.rest.values);
    alignments.push_back(Cosine().Add(flight.deltas[index], velocity_).value());
    region.alignment = alignments.back();
    AddScaled(
        Send(is_last ? BitsOfLast(bits) : bits, flight.deltas[index], region.rest, versions_ + 1),
        shares.back(), sum);
  }
  if (closing) std::swap(sum, rest_.values);
  flight.values = Send(closing ? std::max(bits, kClosingBits) : bits, sum, rest_, 0);
  if (const std::uint64_t every = settings_.drop_every; every > 0 && (versions_ + 1) % every == 0) {
    DropRests(versions_ / every % regions_.size());
  }
  const proto::OuterRule wanted = OuterRuleFor(settings_.hub, shares, steps, run_, settings_.outer);
  flight.rule = closing ? ClosingRule(last_rule_, earlier_rules_, run_.drift)
                        : RuleAfter(settings_.hub, last_rule_, wanted);
  SetArithmetic(++versions_, last_rule_, flight.rule);
  earlier_rules_.insert(earlier_rules_.begin(), std::exchange(last_rule_, flight.rule));
  const RunSoFar& before = flights_.empty() ? run_ : flights_.back().run;
  flight.run = {before.steps + steps,
                FollowDrift(before.drift,
                            {LowerMedian(drifts), steps, LowerMedian(alignments), step_size_, 1})};
  flights_.push_back(std::move(flight));
  bits_ += closing ? 0 : bits;
}

void UpdateRule::See(std::size_t flight, const Range& tile) {
  Flight& seen = flights_[flight];
  const proto::OuterRule& rule = seen.rule;
  const std::span<float> weights = tile.Of(weights_);
  const std::span<float> velocity = tile.Of(velocity_);
  const Floats step(tile.Of(seen.values).begin(), tile.Of(seen.values).end());
  ApplyStep(step, rule, velocity, weights);
  std::ranges::copy(weights, tile.Of(seen.values).begin());

  for (std::size_t index = 0; index < regions_.size(); ++index) {
    if (seen.deltas[index].empty()) continue;
    Region& region = regions_[index];
    const OwnPart own{tile.Of(seen.deltas[index]), region.share, region.alignment};
    const auto [hold, echo] = rule.hold() == 0 ? Following{HoldOf(settings_.hub, rule, seen.bits)}
                                               : FollowingOf(step, own, rule.hold());
    const float pull = 1 - hold;
    const std::span<float> model = tile.Of(region.model);
    Scale(hold, model);
    AddScaled(weights, pull, model);
    AddScaled(velocity, pull * rule.look_ahead(), model);
    AddScaled(step, pull * echo, model);
    const float own_share = pull * settings_.hub.own_share;
    AddScaled(tile.Of(region.unsealed), own_share, model);
    for (std::size_t later = flight + 1; later < flights_.size(); ++later) {
      const Floats& delta = flights_[later].deltas[index];
      if (!delta.empty()) AddScaled(tile.Of(delta), own_share, model);
    }
  }
}

Floats UpdateRule::Send(double bits, const Floats& work, Rest& rest, std::uint64_t sequence) {
  proto::Drift drift = run_.drift;
  if (drift.version_steps() == 0 && !flights_.empty())
    drift.set_version_steps(flights_.front().run.drift.version_steps());
  const Codec codec{.bits = bits,
                    .half_feedback = HalvesFeedback(settings_.hub, bits, drift),
                    .dither = ++runs_sent_};
  Floats decoded(work.size(), 0.0F);
  rest.feedback.resize(shards_.size());
  ParallelFor(threads_, shards_.size(), [&](std::size_t index) {
    const std::vector<Range> tiles = TilesIn(shards_[index]);
    rest.feedback[index].resize(tiles.size());
    for (std::size_t at = 0; at < tiles.size(); ++at) {
      const Range& tile = tiles[at];
      Feedback& feedback = rest.feedback[index][at];
      feedback.Settle(versions_ - flights_.size(), 1);
      AddDecoded(feedback.Encode(codec, tile.Of(work), tile.Of(rest.values), {.first = tile.first},
                                 sequence),
                 1, tile.Of(decoded));
    }
  });
  return decoded;
}

void UpdateRule::DropRests(std::size_t hub) {
  Scale(0, regions_[hub].rest.values);
  for (std::size_t shard = hub; shard < shards_.size(); shard += regions_.size()) {
    Scale(0, shards_[shard].Of(rest_.values));
  }
}

}  // namespace headwater::lab
