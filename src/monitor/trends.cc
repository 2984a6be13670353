#include "monitor/trends.h"

#include <algorithm>
#include <utility>

#include "monitor/summary.h"

namespace headwater {
namespace {

// A link is busy in bursts, one for each version, so a shorter window would mostly show those.
constexpr Duration kLinkWindow = std::chrono::seconds(10);
constexpr Duration kTokenWindow = std::chrono::seconds(30);
constexpr Duration kVerdictWindow = std::chrono::seconds(60);
constexpr std::size_t kFewestArrivals = 5;

std::uint64_t Growth(std::uint64_t& last, std::uint64_t now) {
  const std::uint64_t before = std::exchange(last, now);
  return now >= before ? now - before : now;
}

void AverageStripes(const HubStatus& status, Rates& rates) {
  double stripes = 1;
  double out = rates.out_mbit_s;
  double in = rates.in_mbit_s;
  for (const MachineStatus& machine : status.machines) {
    if (!machine.stripe || !machine.files.has_out_mbit_s()) continue;
    ++stripes;
    out += machine.files.out_mbit_s();
    in += machine.files.in_mbit_s();
  }
  rates.mean_out_mbit_s = out / stripes;
  rates.mean_in_mbit_s = in / stripes;
}

}  // namespace

void Trends::Add(const HubStatus& status, Instant now) {
  NoteVersion(status, now);
  Point point = points_.empty() ? Point{} : points_.back();
  point.at = now;
  point.version = status.chosen_version;
  point.sites = WorkingSites(CountSites(status.region));
  point.trained_tokens += Growth(counters_.trained_tokens, status.region.tokens);
  point.bytes_out += Growth(counters_.bytes_out, status.mesh.wire_bytes_out);
  point.bytes_in += Growth(counters_.bytes_in, status.mesh.wire_bytes_in);
  NoteVerdicts(status.region, point);
  points_.push_back(point);
  if (points_.size() > kPoints) points_.pop_front();

  Rates& rates = points_.back().rates;
  rates = {.trained_tokens_s = RateOf(&Point::trained_tokens, kTokenWindow),
           .out_mbit_s = RateOf(&Point::bytes_out, kLinkWindow) * 8 / 1e6,
           .in_mbit_s = RateOf(&Point::bytes_in, kLinkWindow) * 8 / 1e6,
           .saw_a_version = !arrivals_.empty()};
  AverageStripes(status, rates);
  if (const double refused = RateOf(&Point::refused_tokens, kVerdictWindow); refused > 0) {
    rates.refused_share = refused / (refused + RateOf(&Point::applied_tokens, kVerdictWindow));
  }
  // One stray version doesn't make an outage's pace unknown.
  if (arrivals_.size() == 1) rates.period_s = point.rates.period_s;
  if (arrivals_.size() < 2) return;
  const Arrival& first = arrivals_.front();
  const Arrival& last = arrivals_.back();
  const double span_s = ToSeconds(last.at - first.at);
  rates.period_s = span_s / static_cast<double>(last.version - first.version);
  if (IsOverdue(ToSeconds(now - last.at), rates.period_s)) return;
  rates.goodput_tokens_s = static_cast<double>(last.tokens - first.tokens) / span_s;
}

// What a hub learns while it recovers says nothing about the run's pace, and nor does an outage.
void Trends::NoteVersion(const HubStatus& status, Instant now) {
  const auto before =
      std::exchange(version_, status.recovered ? status.chosen_version : std::nullopt);
  if (!before || !version_ || *version_ < *before) return arrivals_.clear();
  if (*version_ == *before) return;
  if (arrivals_.size() >= 2 && IsOverdue(ToSeconds(now - arrivals_.back().at), rates().period_s)) {
    arrivals_.clear();
  }
  if (std::exchange(rewinds_, status.progress.rewinds) != status.progress.rewinds)
    arrivals_.clear();
  arrivals_.push_back({now, *version_, status.progress.tokens});
  while (arrivals_.size() > kFewestArrivals && now - arrivals_.front().at > kTokenWindow) {
    arrivals_.pop_front();
  }
}

// A site that is first seen brings the totals of the whole run, which are no news.
void Trends::NoteVerdicts(const RegionStatus& region, Point& point) {
  const auto before = std::exchange(judged_, {});
  for (const SiteStatus& site : region.sites) {
    judged_[site.name] = {site.tokens, site.refused_tokens};
    const auto known = before.find(site.name);
    if (known == before.end()) continue;
    const auto [applied, refused] = known->second;
    point.applied_tokens += site.tokens - std::min(site.tokens, applied);
    point.refused_tokens += site.refused_tokens - std::min(site.refused_tokens, refused);
  }
}

double Trends::RateOf(std::uint64_t Point::*counter, Duration window) const {
  const Point& last = points_.back();
  const Point& first = *std::ranges::lower_bound(points_, last.at - window, {}, &Point::at);
  if (first.at == last.at) return 0;
  return static_cast<double>(last.*counter - first.*counter) / ToSeconds(last.at - first.at);
}

}  // namespace headwater
