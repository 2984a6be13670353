#include "region/head/meter.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/median.h"
#include "region/head/screen.h"

namespace headwater::regional {
namespace {

// No machine becomes so much faster at once.
constexpr double kAbsurd = 10;
// Sites differ by less, as a rule.
constexpr double kFar = 5;
constexpr std::size_t kPrecedents = 16;
// Updates. Steps that compile are slow too, and stay in a site's mean for some dozens more.
constexpr std::size_t kProbation = 64;
// A capped site can save the time of so many of its longest recent updates, for a burst.
constexpr double kSavedUpdates = 16;
constexpr double kLongestFades = 0.9;
constexpr double kShortestSeconds = 1e-6;

Precedent PrecedentOf(const SiteUpdate& update, double seconds) {
  const auto steps = static_cast<double>(update.steps);
  return {{static_cast<double>(update.tokens) / steps, steps / seconds, update.unit},
          SizeOf(update).parameters / std::sqrt(steps),
          static_cast<std::uint32_t>(update.sources.size())};
}

// So neither one odd update nor a slow spell sets it.
double SecondHighest(const std::deque<Precedent>& precedents, const auto& figure) {
  std::vector<double> figures;
  figures.reserve(precedents.size());
  for (const Precedent& each : precedents) figures.push_back(figure(each));
  std::ranges::nth_element(figures, figures.begin() + 1, std::greater());
  return figures[1];
}

double UsualSize(const std::deque<Precedent>& precedents) {
  std::vector<double> sizes;
  sizes.reserve(precedents.size());
  for (const Precedent& each : precedents) sizes.push_back(each.size);
  return LowerMedian(std::move(sizes));
}

std::uint64_t AtMost(std::uint64_t count, double most) {
  return static_cast<std::uint64_t>(
      std::min(static_cast<double>(count), std::max(1.0, most + 0.5)));
}

void LowerSteps(SiteUpdate& update, double seconds, double steps_s) {
  update.steps = AtMost(update.steps, seconds * steps_s);
  update.step_s = 1 / steps_s;
}

// Zero if it has none of the run's, or a stream's, whose samples are files of any length.
std::uint64_t LeasedSamples(const SiteUpdate& update) {
  std::uint64_t samples = 0;
  for (const proto::Trained& set : update.trained) {
    if (!set.parts().empty()) return 0;
    for (const auto* ranges : {&set.places(), &set.doubted()}) {
      for (int at = 1; at < ranges->size(); at += 2)
        samples += static_cast<std::uint64_t>(ranges->Get(at));
    }
  }
  return samples;
}

}  // namespace

void Meter::SetRecipe(const proto::Recipe& recipe) {
  step_tokens_ = recipe.step_tokens();
  sample_tokens_ = recipe.sample_tokens();
}

void Meter::Recall(const Books& books) {
  for (const std::string& name : books.names()) {
    const std::deque<Precedent>& recent = books.PrecedentsOf(name);
    if (recent.size() >= kLeastPrecedents) sites_[name].precedents = recent;
  }
}

void Meter::Count(SiteUpdate& update, Instant now) {
  if (update.steps == 0 || update.tokens == 0 || !Countable(update)) return;
  Site& site = sites_[update.site];
  // A site's step time is a mean, and lags behind a larger batch. The hub's clock doesn't.
  double seconds = std::max(kShortestSeconds, static_cast<double>(update.steps) * update.step_s);
  const std::uint64_t session = update.sources.at(0).session;
  const double waited_s = ToSeconds(now - std::exchange(site.delivered_at, now));
  const bool goes_on = std::exchange(site.session, session) == session;
  if (goes_on) seconds = std::max(seconds, waited_s);
  site.has_counted_as_before &= goes_on;
  site.claimed = update.claimed = PrecedentOf(update, seconds).throughput;
  std::erase_if(site.precedents,
                [&](const Precedent& each) { return each.throughput.unit != update.unit; });

  const std::pair claims(update.tokens, update.steps);
  const auto cap = caps_.find(update.site);
  const double leased =
      static_cast<double>(LeasedSamples(update)) * static_cast<double>(sample_tokens_);
  if (leased > 0) update.tokens = AtMost(update.tokens, leased);
  site.exceeds_samples = update.tokens < claims.first;
  bool is_excused = false;
  if (cap != caps_.end()) {
    site.distrusted_for = 0;
    Cap(site, update, seconds, waited_s, cap->second);
    update.capped = claims != std::pair(update.tokens, update.steps);
  } else {
    site.allowance.reset();
    // A past is only a guess, which a stated bound replaces.
    const bool is_bounded = leased > 0 || step_tokens_ > 0;
    if (is_bounded) site.distrusted_for = 0;
    is_excused = !is_bounded && site.precedents.size() >= kLeastPrecedents &&
                 HoldBack(site, update, seconds);
  }
  site.excused_for = is_excused ? site.excused_for + 1 : 0;
  // What a cap lets through says nothing of what the site can do.
  if (!update.capped && site.distrusted_for == 0 &&
      (!is_excused || site.excused_for > kProbation)) {
    site.precedents.push_back(PrecedentOf(update, seconds));
    site.has_counted_as_before = true;
  }
  if (site.precedents.size() > kPrecedents) site.precedents.pop_front();

  const bool was_lowered = std::exchange(site.counted_s, std::nullopt).has_value();
  if (claims == std::pair(update.tokens, update.steps)) return;
  site.counted_s = static_cast<double>(update.tokens) / seconds;
  if (was_lowered || cap != caps_.end()) return;
  spdlog::warn("site \"{}\" claims {} tokens in {} steps, which count as {} in {}", update.site,
               claims.first, claims.second, update.tokens, update.steps);
}

bool Meter::HoldBack(Site& site, SiteUpdate& update, double seconds) const {
  const Precedent claim = PrecedentOf(update, seconds);
  const auto earlier = [&](const auto& figure) { return SecondHighest(site.precedents, figure); };
  const double steps_s = earlier([](const Precedent& each) { return each.throughput.steps_s; });
  const double step_tokens = earlier([&](const Precedent& each) {
    const double growth = each.ranks > 0 ? static_cast<double>(claim.ranks) / each.ranks : 1;
    return each.throughput.step_tokens * std::max(1.0, growth);
  });
  if (site.distrusted_for > 0) --site.distrusted_for;

  // Steps do become far quicker, as after a compilation. But real ones move the weights.
  const bool seems_padded = claim.throughput.steps_s > steps_s &&
                            claim.size * std::sqrt(kAbsurd) < UsualSize(site.precedents);
  if (seems_padded && claim.throughput.steps_s > kAbsurd * steps_s) {
    const double peers_s = Peers(update.unit, &site).steps_s;
    if (peers_s > 0 && claim.throughput.steps_s > kFar * peers_s) {
      site.distrusted_for = kLeastPrecedents;
    }
  }
  if (seems_padded && site.distrusted_for > 0) {
    LowerSteps(update, seconds, steps_s);
    update.tokens = AtMost(update.tokens, static_cast<double>(update.steps) * step_tokens);
    return false;
  }
  const double peers_tokens = Peers(update.unit, &site).step_tokens;
  if (claim.throughput.step_tokens <= std::max(kAbsurd * step_tokens, kFar * peers_tokens)) {
    return seems_padded;
  }
  // A site with no peer takes nobody's share, and has nobody to vouch for it. Miscounts come with a
  // launch, so a loop that has counted as before until now is believed.
  if (peers_tokens == 0 && site.has_counted_as_before && site.distrusted_for == 0) return false;
  // A batch that really is larger takes longer. So does a pause, but only for an update or two.
  const double most_speedup = peers_tokens > 0 ? kFar : kAbsurd;
  if (claim.throughput.tokens_s() > most_speedup * step_tokens * steps_s) {
    site.distrusted_for = kLeastPrecedents;
  }
  if (site.distrusted_for == 0) return true;
  update.tokens = AtMost(update.tokens, static_cast<double>(update.steps) * step_tokens);
  return false;
}

// Only a clock adds to a site's time, since a slow step is in the mean step time too.
void Meter::Cap(Site& site, SiteUpdate& update, double seconds, double waited_s,
                double tokens_s) const {
  const double passed_s = site.allowance ? std::min(waited_s, seconds) : 0;
  if (!site.allowance) site.allowance = Allowance();
  auto& [known_s, unused_s, longest_s] = site.allowance.value();
  // Work may reach back to before the clock began, as when this hub has just started. Only the
  // site's own clock can tell how far.
  const double added_s = std::max(passed_s, update.seconds - known_s);
  known_s += added_s;
  unused_s += added_s;
  longest_s = std::max(seconds, kLongestFades * longest_s);
  const std::uint64_t claimed = update.tokens;
  update.tokens = AtMost(claimed, std::min(unused_s, seconds) * tokens_s);
  unused_s = std::clamp(unused_s - static_cast<double>(update.tokens) / tokens_s, -seconds,
                        kSavedUpdates * longest_s);
  if (update.tokens == claimed) return;
  const double peers_s = Peers(update.unit, &site).steps_s;
  if (peers_s > 0 && site.claimed.steps_s > kAbsurd * peers_s) LowerSteps(update, seconds, peers_s);
}

// The own region has one voice too, since its sites may share a wrong launcher.
Throughput Meter::Peers(Unit unit, const Site* except) const {
  const auto median = [unit](std::vector<Throughput> peers) {
    std::erase_if(peers, [unit](const Throughput& peer) {
      return peer.unit != unit || !std::isnormal(peer.tokens_s());
    });
    Throughput typical = MedianOf(peers);
    typical.unit = unit;
    return typical;
  };
  std::vector<Throughput> neighbours;
  for (const auto& [name, site] : sites_) {
    if (&site != except && seated_(name)) neighbours.push_back(site.claimed);
  }
  std::vector<Throughput> regions = other_regions_;
  regions.push_back(median(std::move(neighbours)));
  return median(std::move(regions));
}

void Meter::Describe(std::vector<SiteStatus>& sites) const {
  std::map<Unit, Throughput> typical;
  for (SiteStatus& status : sites) {
    const auto found = sites_.find(status.name);
    if (found == sites_.end() || !seated_(status.name)) continue;
    const Throughput& claimed = found->second.claimed;
    if (!(claimed.tokens_s() > 0)) continue;
    if (!typical.contains(claimed.unit)) {
      typical[claimed.unit] = Peers(claimed.unit, nullptr);
    }
    const Throughput& peers = typical[claimed.unit];
    // Beside a site that lags, a sound one is far quicker too.
    const bool is_far = claimed.tokens_s() > kFar * peers.tokens_s() &&
                        (claimed.step_tokens > kFar * peers.step_tokens ||
                         claimed.steps_s > kFar * kAbsurd * peers.steps_s);
    const auto cap = caps_.find(status.name);
    std::string verdict;
    if (cap != caps_.end()) {
      verdict = fmt::format("and is capped at {:.6g}", cap->second);
    } else if (found->second.exceeds_samples) {
      verdict = fmt::format(
          "but the run's samples have at most {} each, so only those count. Mend its count of "
          "tokens",
          sample_tokens_);
    } else if (const std::optional<double> counted_s = found->second.counted_s) {
      verdict = fmt::format(
          "which is an absurd jump, so only its earlier {:.3g} count. Mend its count of tokens or "
          "steps, or allow more with `headwater cap`",
          *counted_s);
    } else if (is_far) {
      verdict = fmt::format(
          "where a typical site has {:.3g}. Check its count of tokens and steps, and give its "
          "true figure to `headwater cap`",
          peers.tokens_s());
    } else {
      continue;
    }
    if (cap == caps_.end()) status.doubted_tokens_s = claimed.tokens_s();
    status.reason += fmt::format("{}it claims {:.3g} tokens a second, {}",
                                 status.reason.empty() ? "" : "; ", claimed.tokens_s(), verdict);
  }
}

}  // namespace headwater::regional
