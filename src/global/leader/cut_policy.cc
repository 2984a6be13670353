#include "global/leader/cut_policy.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>

#include "base/check.h"
#include "base/median.h"
#include "config/least_budget.h"
#include "global/leader/beat.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Hubs that seal on one beat are heard within this time of each other.
constexpr double kHeardTogetherS = 1;
// Before the first deltas, nothing says how long a round is, and hubs may still be loading.
constexpr Duration kFirstPatience = 4s;
constexpr Duration kStartedTogether = 2s;
// About what its round trips make a version take, however fast the links are.
constexpr double kRoundTripsS = 0.75;
constexpr double kMessageBytesOfDelta = 100;
constexpr double kLagForAnotherStep = 7;
constexpr double kSlowestCatchUp = 1.5;
constexpr double kFastestCatchUp = 2.3;
// A sketch takes as long to start as five steps take to fetch, and slows the rest of them.
// Once started, it goes on down to half of this.
constexpr std::uint64_t kLagWorthASketch = 16;
// Of a hub's link: while it is left behind, and while it also fetches steps.
constexpr double kWholeSketchShare = 0.85;
constexpr double kSketchShare = 0.15;
// A hub that fetches every step trails by this long, however wide its link is.
constexpr double kFetchDelayS = 3;
constexpr double kMostFetchLag = 8;  // In versions.
// With shards on all hubs, a version takes as long as a typical hub needs to fetch two steps.
constexpr double kFetchesInSlowVersion = 4;
constexpr double kMostSlack = 16;
// Pieces follow the plan as soon as they are sealed, so a small gain waits for the moment after a
// cut, when none are on their way.
constexpr double kWorthMovingAfterCut = 0.96;
constexpr double kWorthMovingAnyTime = 0.8;

std::uint32_t LiveHubs(const RunFacts& run) {
  return static_cast<std::uint32_t>(std::ranges::count(run.hubs, true, &HubFacts::live));
}

// Of the live hubs that have a value. Zero if none has.
double Typical(const RunFacts& run, double HubFacts::*measure) {
  std::vector<double> values;
  for (const HubFacts& hub : run.hubs) {
    if (hub.live && hub.*measure > 0) values.push_back(hub.*measure);
  }
  return LowerMedian(std::move(values));
}

// For each live hub, how many others it can't both send to and hear from. One whose slices could
// reach no majority of the voters counts as missing all.
std::vector<int> MissingRoutes(const RunFacts& run) {
  const auto voters = std::ranges::count(run.hubs, true, &HubFacts::votes);
  std::vector<int> missing(run.hubs.size());
  for (RegionId one = 0; one < run.hubs.size(); ++one) {
    std::ptrdiff_t reached_voters = 0;
    for (RegionId other = 0; other < run.hubs.size(); ++other) {
      const HubFacts& a = run.hubs[one];
      const HubFacts& b = run.hubs[other];
      if (!a.live || !b.live) continue;
      const bool is_missing = one != other && (a.no_route[other] || b.no_route[one]);
      missing[one] += is_missing ? 1 : 0;
      reached_voters += b.votes && !is_missing ? 1 : 0;
    }
    if (2 * reached_voters <= voters) missing[one] += static_cast<int>(run.hubs.size());
  }
  return missing;
}

// The period in which a version's messages leave half of the thinnest voter's link free, should it
// lead. Each hub is told of every delta, over the link's share that the head has.
double MessagesS(const RunFacts& run, std::uint32_t stripes) {
  const double hubs = LiveHubs(run);
  double period_s = 0;
  for (const HubFacts& hub : run.hubs) {
    if (!hub.live || !hub.votes || hubs < 2) continue;
    const double bytes_per_s =
        std::max(hub.bytes_per_s / stripes / (hubs - 1), kLeastKbitSOfHead * 1e3 / 8);
    period_s = std::max(period_s, 2 * kMessageBytesOfDelta * hubs / bytes_per_s);
  }
  return period_s;
}

// How many steps a hub that is behind should fetch for each new one. The older its region's work
// is, the less it counts, and the more it pays to hurry.
double CatchUpPace(const RunFacts& run, const HubFacts& hub) {
  const auto lag = static_cast<double>(run.next_version) - static_cast<double>(hub.applied_version);
  return std::clamp(1 + lag / kLagForAnotherStep, kSlowestCatchUp, kFastestCatchUp);
}

}  // namespace

CutPolicy::CutPolicy(const ClusterConfig& config, SlicePlan former_owners, Instant now)
    : config_(config),
      probations_(kMaxRegions),
      former_owners_(std::move(former_owners)),
      terms_{.seal_at = now} {}

void CutPolicy::Review(const RunFacts& run, Instant now) {
  std::vector<bool> current;
  const std::vector<bool> due_room = DueRoom(run, now);
  while (rooms_.size() < run.hubs.size()) {
    rooms_.emplace_back(run.next_version, run.hubs[rooms_.size()].applied_version);
  }
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    const HubFacts& hub = run.hubs[region];
    current.push_back(hub.live && hub.current);
    if (!due_room[region]) rooms_[region] = {run.next_version, hub.applied_version};
    rooms_[region].Follow(run.next_version, hub.applied_version);
    if (hub.applied_version > applied_version_) {
      applied_version_ = hub.applied_version;
      slack_ = 1;
    }
    if (hub.live) {
      probations_[region].OnHeard(hub.process, FromSeconds(hub.uptime_s), now);
    } else {
      probations_[region].OnSilent();
    }
  }
  terms_.hubs.resize(run.hubs.size());
  keeps_up_.resize(run.hubs.size(), true);
  tokens_.resize(run.hubs.size());
  if (LiveHubs(run) == 0) return;
  minds_routes_ = minds_routes_ && std::ranges::max(MissingRoutes(run)) > 0;
  AssignRoles(run, now);
  const bool replanned = Replan(run, kWorthMovingAnyTime, now);
  ChooseFetchers(run);
  if (std::exchange(was_current_, current) == current && !replanned && !PaceIsStale(run, now))
    return;
  SetPace(run, now);
  AssignRoles(run, now);
  // A pause that has ended, or was cut short, doesn't begin again.
  if (beat_at_ && terms_.seal_at > now) terms_.seal_at = *beat_at_ + FromSeconds(period_s_);
}

// When most hubs are on probation, as after a start, the few others would be overloaded. So the
// half that has done best is always relied on, and so are those that started with it.
std::vector<bool> CutPolicy::Reliable(const RunFacts& run, Instant now) const {
  std::vector<Instant> ends;
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    if (run.hubs[region].live) ends.push_back(probations_[region].ends_at());
  }
  const Instant typical = LowerMedian(std::move(ends));
  const Instant limit = std::max(now, typical + kStartedTogether);
  std::vector<bool> reliable(run.hubs.size());
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    reliable[region] = run.hubs[region].live && probations_[region].ends_at() <= limit;
  }
  return reliable;
}

// Room that is made for a hub that keeps failing would be wasted. But when most have just failed,
// the few others would run ever further ahead, and must then serve them all.
std::vector<bool> CutPolicy::DueRoom(const RunFacts& run, Instant now) const {
  std::vector<bool> due(run.hubs.size());
  std::uint32_t relapsed = 0;
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    if (run.hubs[region].live && probations_[region].relapsed(now)) ++relapsed;
  }
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    due[region] = run.hubs[region].live && !run.hubs[region].current &&
                  (!probations_[region].relapsed(now) || 2 * relapsed > LiveHubs(run));
  }
  return due;
}

// A hub that gets no slices can come no nearer than a fetch takes, which may be many versions.
std::uint64_t CutPolicy::NearLag(const Terms::Hub& hub) const {
  const double version_s = std::max(version_s_, kFetchDelayS / kMostFetchLag);
  const auto of_fetch = static_cast<std::uint64_t>(kFetchDelayS / version_s);
  return config_.max_staleness + 1 + (hub.left_behind ? 0 : of_fetch);
}

void CutPolicy::AssignRoles(const RunFacts& run, Instant now) {
  const std::vector<bool> reliable = Reliable(run, now);
  const auto current_voters = std::ranges::count_if(
      run.hubs, [](const HubFacts& hub) { return hub.live && hub.votes && hub.current; });
  const bool can_spare = current_voters >= config_.voters().majority();
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    const HubFacts& hub = run.hubs[region];
    const bool far = !(hub.live && hub.current) && can_spare &&
                     hub.applied_version + NearLag(terms_.hubs[region]) < run.next_version;
    HubRole& role = terms_.hubs[region].role = far ? HubRole::kFarBehind : HubRole::kTrailing;
    if (reliable[region] && hub.current && keeps_up_[region]) role = HubRole::kPrompt;
    Terms::Hub& terms = terms_.hubs[region];
    const std::uint64_t least_lag =
        terms.left_behind ? 0 : kLagWorthASketch / (terms.sketches ? 2 : 1);
    terms.sketches = far && hub.applied_version + least_lag < run.next_version;
  }
}

// A few owners may have to send each step to many hubs, whose own links idle meanwhile. A stop
// waits for several versions in a row, so then only the replicas get slices, and pass the steps on.
void CutPolicy::ChooseFetchers(const RunFacts& run) {
  const bool stops =
      std::ranges::any_of(run.hubs, [](const HubFacts& hub) { return hub.live && hub.leaving; });
  const bool pays =
      stops && seconds_per_byte_ * Typical(run, &HubFacts::bytes_per_s) >= kFetchesInSlowVersion;
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    terms_.hubs[region].fetches =
        pays && !config_.voters().has(region) && std::ranges::count(terms_.owners, region) == 0;
  }
}

// The hubs that are fittest to own shards get their link's rate, and the others zero. An owner
// needs routes to all hubs above all, and the leader has those, or they wouldn't be live.
std::vector<double> CutPolicy::OwnerRates(const RunFacts& run) const {
  const std::vector<int> missing =
      minds_routes_ ? MissingRoutes(run) : std::vector<int>(run.hubs.size());
  std::vector<std::tuple<bool, int, int>> fitness;
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    const HubFacts& hub = run.hubs[region];
    const bool prompt = terms_.hubs[region].role == HubRole::kPrompt;
    fitness.emplace_back(hub.live, -missing[region],
                         hub.current ? 1 + (hub.leaving ? 0 : 2) + (prompt ? 1 : 0) : 0);
  }
  const auto best = std::ranges::max(fitness);
  std::vector<double> rates(run.hubs.size());
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    if (fitness[region] == best) rates[region] = run.hubs[region].bytes_per_s;
  }
  return rates;
}

bool CutPolicy::HasTheSameOwners(std::span<const double> rates) const {
  if (rates.size() != planned_rates_.size()) return false;
  for (RegionId region = 0; region < rates.size(); ++region) {
    const bool is_new = rates[region] > 0 && planned_rates_[region] == 0;
    const bool is_unfit = rates[region] == 0 && std::ranges::count(terms_.owners, region) > 0;
    if (is_new || is_unfit) return false;
  }
  return true;
}

// A move sends pieces again. When many links change, their reports come one by one,
// and a plan that followed each would leave the links time for nothing else.
bool CutPolicy::Rests(std::span<const double> rates, Instant now) const {
  return moved_at_ && ToSeconds(now - *moved_at_) < version_s_ && HasTheSameOwners(rates);
}

bool CutPolicy::PaceIsStale(const RunFacts& run, Instant now) const {
  const std::vector<double> rates = OwnerRates(run);
  const double seconds = SecondsPerByte(terms_.owners, rates, LiveHubs(run));
  return LiveHubs(run) > 1 && !Rests(rates, now) &&
         seconds_per_byte_ < kWorthMovingAnyTime * seconds;
}

bool CutPolicy::Replan(const RunFacts& run, double worth_moving, Instant now) {
  const std::vector<double> rates = OwnerRates(run);
  if (Rests(rates, now)) return false;
  const auto seconds_per_byte = [&](const SlicePlan& plan) {
    return SecondsPerByte(plan, rates, LiveHubs(run));
  };
  SlicePlan& owners = terms_.owners;
  SlicePlan plan = DealShards(owners.empty() ? former_owners_ : owners, run.shards, rates,
                              LiveHubs(run), config_.stripes);
  if (!owners.empty() && seconds_per_byte(plan) > worth_moving * seconds_per_byte(owners)) {
    return false;
  }
  moved_at_ = HasTheSameOwners(rates) ? std::optional(now) : std::nullopt;
  owners = std::move(plan);
  planned_rates_ = rates;
  return true;
}

void CutPolicy::SetPace(const RunFacts& run, Instant now) {
  const std::uint32_t hubs = LiveHubs(run);
  const double step_s = Typical(run, &HubFacts::step_s);
  const double round_s = step_s * config_.round_steps;
  const double seconds_per_byte =
      hubs > 1 ? SecondsPerByte(terms_.owners, OwnerRates(run), hubs) : 0;
  seconds_per_byte_ = seconds_per_byte;
  const double plain_bytes_per_bit = static_cast<double>(run.values) / 8;
  // Before the first delta a round's time is unknown, and that delta's noise may stay for good.
  const double bits = ChooseBits(config_, plain_bytes_per_bit * seconds_per_byte,
                                 round_s > 0 ? round_s : kRoundTripsS, run.drift);
  // A step is larger than its deltas if those are sparse.
  const double bytes_per_bit =
      std::max(run.step_bytes_per_bit, Typical(run, &HubFacts::bytes_per_bit));
  const double bytes = bits * (bytes_per_bit > 0 ? bytes_per_bit : plain_bytes_per_bit);
  const auto buffer_bytes = static_cast<double>(run.buffer_values * sizeof(float));
  const double links_s = bytes * seconds_per_byte;
  const double fastest_s = std::max(round_s, links_s);
  const double beat_s = BeatS(config_, fastest_s, run.drift);
  usual_ = {.period_s = std::max({fastest_s, beat_s, kRoundTripsS}),
            .step_s = step_s,
            .bits = bits,
            .bits_are_fixed = !BitsMayFall(config_),
            .exact_share = std::min(1.0, buffer_bytes / bytes)};

  // Hubs that are behind fetch with what new versions leave of the others' links.
  double behind = 0;
  double sources_bytes_per_s = 1;
  for (const HubFacts& hub : run.hubs) {
    if (hub.live && hub.current) sources_bytes_per_s += hub.bytes_per_s;
    if (hub.live && !hub.current) ++behind;
  }
  const double sources_s = FollowS(behind * bytes, sources_bytes_per_s);

  const std::vector<bool> due_room = DueRoom(run, now);
  // A region that has sealed nothing yet counts as a typical one.
  const double typical_tokens = std::max(1.0, Typical(run, &HubFacts::tokens_per_s));
  std::vector<Follower> followers;
  std::vector<double> link_s(run.hubs.size());
  tokens_.assign(run.hubs.size(), 0);
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    const HubFacts& hub = run.hubs[region];
    if (!hub.live) continue;
    if (hubs > 1) link_s[region] = FollowS(bytes, hub.bytes_per_s);
    tokens_[region] = hub.tokens_per_s > 0 ? hub.tokens_per_s : typical_tokens;
    const bool gets_room = due_room[region] && behind < hubs && rooms_[region].granted();
    double pace = CatchUpPace(run, hub);
    // Each pass of a sketch has all the buffers.
    if (terms_.hubs[region].sketches) pace = pace / (1 - kSketchShare) + usual_.exact_share;
    const double catch_up_s = std::max(links_s + pace * sources_s, pace * link_s[region]);
    followers.push_back({.step_s = link_s[region],
                         .tokens = tokens_[region],
                         .votes = config_.voters().has(region),
                         .catch_up_s = gets_room ? catch_up_s : 0});
  }
  const Concession concession = Concede(usual_, followers, config_.voters().majority());
  // Versions don't follow quick rounds, or work would grow stale twice as fast.
  const double least_s = config_.quick_rounds ? round_s - step_s / 2 : 0;
  period_s_ = std::max({beat_s, concession.period_s, least_s, MessagesS(run, config_.stripes)});
  version_s_ = std::max(fastest_s, concession.period_s);
  terms_.step_bits = concession.step_bits;
  double fewest_bits = terms_.step_bits;
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    Terms::Hub& terms = terms_.hubs[region];
    const double period_s = std::max(usual_.period_s, period_s_);
    terms.delta_bits = DeltaBits(usual_, link_s[region], terms.sketches ? period_s / 2 : period_s);
    terms.streams = Outlasts(usual_, terms.delta_bits, link_s[region], period_s);
    terms.left_behind = link_s[region] > concession.longest_step_s;
    const double share = terms.left_behind ? kWholeSketchShare : kSketchShare;
    terms.sketch_bits = SketchBits(usual_, link_s[region], share * period_s);
    keeps_up_[region] = !terms.left_behind;
    fewest_bits = std::min(fewest_bits, terms.delta_bits);
  }
  terms_.half_feedback = HalvesFeedback(config_, fewest_bits, run.drift);
}

// A region whose round lasts longer than it is worth waiting for joins the cut that it meets.
bool CutPolicy::Awaits(const RunFacts& run, RegionId region) const {
  const HubFacts& hub = run.hubs[region];
  if (run.next_version == 1 && hub.live && !hub.current) return true;
  if (terms_.hubs[region].role != HubRole::kPrompt || !hub.working) return false;
  const double others = std::reduce(tokens_.begin(), tokens_.end()) - tokens_[region];
  return hub.has_work || hub.step_s * config_.round_steps <=
                             usual_.period_s + WorthS(usual_, tokens_[region], others);
}

Duration CutPolicy::Patience(const RunFacts& run, const std::vector<RegionId>& missing) const {
  if (run.next_version == 1) return kFirstPatience;
  double tokens = 0;
  double needed_s = version_s_ / 2;  // A hub may need a whole round before it has work to seal.
  for (const RegionId region : missing) {
    tokens += tokens_[region];
    needed_s = std::max(needed_s, run.hubs[region].step_s * config_.round_steps);
  }
  const double others = std::reduce(tokens_.begin(), tokens_.end()) - tokens;
  return FromSeconds(kHeardTogetherS + std::min(needed_s, WorthS(usual_, tokens, others)));
}

std::vector<RegionId> CutPolicy::Due(const RunFacts& run, Instant now) {
  if (terms_.owners.empty()) return {};
  HW_CHECK(run.hubs.size() == tokens_.size());
  std::vector<RegionId> ready;
  std::vector<RegionId> missing;
  bool on_beat = now >= terms_.seal_at;  // Hubs that aren't prompt seal ahead of it.
  double lead = 0;  // The tokens of the regions that are on time, less those of the missing.
  for (RegionId region = 0; region < run.hubs.size(); ++region) {
    const std::optional<HubFacts::Delta>& delta = run.hubs[region].delta;
    const bool prompt = terms_.hubs[region].role == HubRole::kPrompt;
    if (delta && (prompt || delta->held)) {
      ready.push_back(region);
      on_beat = on_beat || prompt;
      if (prompt && delta->aimed_version >= run.next_version) lead += tokens_[region];
    } else if (Awaits(run, region)) {
      missing.push_back(region);
      lead -= tokens_[region];
    }
  }
  if (!on_beat) ready.clear();
  if (ready.empty()) waiting_since_.reset();
  if (ready.empty() || missing.empty()) return ready;
  // A few deltas that are early, or missed the last cut, don't hurry the others.
  if (!waiting_since_ && (lead >= 0 || (!run.cut_is_open && now >= terms_.seal_at))) {
    waiting_since_ = now;
  }
  if (!waiting_since_ || now < *waiting_since_ + Patience(run, missing)) return {};
  return ready;
}

void CutPolicy::OnCut(const RunFacts& run, Instant now) {
  waiting_since_.reset();
  Replan(run, kWorthMovingAfterCut, now);
  SetPace(run, now);
  const Duration period = FromSeconds(period_s_);
  beat_at_ = std::clamp(terms_.seal_at, now - period / 2, now);
  terms_.seal_at = *beat_at_ + period;
}

void CutPolicy::OnHeldUp(RegionId region, Instant now) {
  probations_[region].Extend(now);
  slack_ *= 2;
  minds_routes_ = true;
}

double CutPolicy::version_s() const { return version_s_ * std::min(slack_, kMostSlack); }

bool CutPolicy::Shuns(RegionId region) const {
  return region < terms_.hubs.size() && terms_.hubs[region].left_behind &&
         terms_.hubs[region].role != HubRole::kPrompt &&
         std::ranges::count(terms_.owners, region) == 0;
}

void CutPolicy::SealNow(Instant now) { terms_.seal_at = std::min(terms_.seal_at, now); }

}  // namespace headwater
