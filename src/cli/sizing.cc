#include "cli/sizing.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/layout.h"
#include "base/try.h"
#include "global/beat.h"
#include "global/slice_plan.h"
#include "global/worth.h"
#include "mesh/wan.h"
#include "numeric/codec.h"
#include "region/head/model_feed.h"
#include "region/head/rounds.h"
#include "stripe/checkpointer.h"

namespace headwater {
namespace {

constexpr double kVectorBytes = sizeof(float);
constexpr double kCheckpointBytes = 2 * kVectorBytes;
constexpr std::uint64_t kSampleValues = 1024 * kBlockValues;
constexpr double kBytesPerMbit = 1e6 / 8;

// The rest of these are fitted to runs.
constexpr double kProcessBytes = 20e6;
constexpr double kConnectionBytes = 70e3;
constexpr double kRoundTripsInPeriod = 2;
constexpr double kLanPayloadShare = 0.95;
constexpr double kIdleCores = 0.1;
// CPU for each value, in nanoseconds.
constexpr double kSiteRoundNs = 2.5;
constexpr double kRoundNs = 5;
constexpr double kBlockVersionNs = 25;
constexpr double kEntropyVersionNs = 50;

bool IsEntropyCodec(double bits) { return bits < 2 || bits != std::floor(bits); }

double BytesPerValue(double bits) {
  if (IsEntropyCodec(bits)) return bits / 8;
  return static_cast<double>(MaxEncodedBytes({bits}, kSampleValues)) / kSampleValues;
}

// The wide-area links, with shards dealt as a leader would.
class Links {
 public:
  Links(const ClusterConfig& config, std::uint32_t shards) : stripes_(config.stripes) {
    for (const RegionConfig& region : config.regions) {
      if (region.removed) continue;
      rates_.push_back(kPayloadShare * region.budget_mbit_s * kBytesPerMbit);
      votes_.push_back(region.replica);
    }
    plan_ = DealShards({}, shards, rates_, hubs(), stripes_);
  }

  [[nodiscard]] std::uint32_t hubs() const { return static_cast<std::uint32_t>(rates_.size()); }
  // These are for each byte of a delta.
  [[nodiscard]] double owners_s() const { return TimeAt(rates_, stripes_); }
  [[nodiscard]] double busiest_bytes() const {
    return hubs() == 2 ? 1 : TimeAt(std::vector<double>(hubs(), 1), 1);
  }
  [[nodiscard]] std::vector<Follower> Followers(double step_bytes) const {
    std::vector<Follower> followers;
    for (std::size_t hub = 0; hubs() > 1 && hub < hubs(); ++hub) {
      followers.push_back({FollowS(step_bytes, rates_[hub]), 1, votes_[hub]});
    }
    return followers;
  }

 private:
  [[nodiscard]] double TimeAt(const std::vector<double>& rates, std::uint32_t stripes) const {
    return hubs() > 1 ? SecondsPerByte(plan_, rates, hubs(), stripes) : 0;
  }

  std::uint32_t stripes_;
  std::vector<double> rates_;
  std::vector<bool> votes_;
  SlicePlan plan_;
};

double MemoryBytes(const ClusterConfig& config, const Job& job, std::uint32_t hubs, double bits) {
  const double values = job.values / config.stripes;
  const double update = BytesPerValue(config.lan_bits);
  const double credit =
      static_cast<double>(regional::CreditFor(std::llround(std::ceil(values)), update));
  const double models = 5 * kVectorBytes;  // G, M, R, A and P.
  const double staged = job.sites > credit ? credit * update + kVectorBytes : job.sites * update;
  const double differences = regional::ModelFeed::kDifferences * update;
  const double residuals = 3 * kVectorBytes / hubs;
  const double in_flight = 6 * BytesPerValue(bits);
  const double copies = kCheckpointBytes + 2 * kVectorBytes;  // For the disk, a join and a reader.
  return kProcessBytes + job.sites * kConnectionBytes +
         values * (models + staged + differences + residuals + in_flight + copies);
}

// Two checkpoints stay, with the steps since the older one, while a third is written.
double DiskBytesPerValue(const ClusterConfig& config, double bits) {
  const double step = BytesPerValue(bits);
  const auto worth = StepsWorthACheckpoint(kSampleValues, std::llround(step * kSampleValues));
  return 3 * kCheckpointBytes +
         2 * step * static_cast<double>(std::min(config.checkpoint_every, worth));
}

void SetPeriod(const ClusterConfig& config, const Job& job, const Links& links, Sizing& sizing) {
  const double links_s = sizing.step_bytes * links.owners_s();
  const double fastest_s = std::max(links_s, job.step_s * config.round_steps);
  const double own_beat_s = BeatS(config, fastest_s, {});
  const UsualPace usual{.period_s = std::max(fastest_s, own_beat_s),
                        .step_s = job.step_s,
                        .bits = sizing.bits,
                        .bits_are_fixed = config.wan_bits.has_value()};
  const Concession concession =
      Concede(usual, links.Followers(sizing.step_bytes), config.replicas().size() / 2 + 1);
  const double beat_s = std::max(own_beat_s, concession.period_s);
  const bool fixed = config.beat == BeatKind::kFixed && beat_s <= ToSeconds(config.beat_period);
  const double round_trips_s =
      links.hubs() > 1 ? kRoundTripsInPeriod * job.round_trip_ms / 1000 : 0;
  using Limit = std::pair<double, std::string_view>;
  std::tie(sizing.period_s, sizing.period_set_by) = std::max(
      {Limit{links_s, "links"}, Limit{sizing.round_s, "rounds"},
       Limit{round_trips_s, "round trips"}, Limit{beat_s, fixed ? "beat" : "thinnest link"}});
}

Status CheckJob(const Job& job) {
  const bool numbers = std::ranges::all_of(
      std::array{job.step_s, job.round_trip_ms, job.memory_gb, job.cores, job.lan_mbit_s},
      [](double number) { return std::isfinite(number); });
  if (numbers && job.values >= 1 && job.values <= Layout::kMaxValues) return {};
  return Error{ErrorCode::kInvalid,
               "give finite numbers, and --values from 1 to 2^40, such as 13B"};
}

// The name of what the machines lack, if anything.
std::string_view Shortage(const Job& job, const Sizing& wanted) {
  if (job.memory_gb > 0 && wanted.memory_bytes > job.memory_gb * 1e9) return "memory";
  if (job.lan_mbit_s > 0 && wanted.lan_mbit_s > job.lan_mbit_s) return "network";
  if (job.cores > 0 && wanted.cores > job.cores) return "cores";
  return {};
}

}  // namespace

ClusterConfig WithStripes(ClusterConfig config, std::uint32_t stripes) {
  config.stripes = stripes;
  return config;
}

Result<Sizing> SizeJob(const ClusterConfig& config, const Job& job) {
  HW_TRY(CheckJob(job));
  const auto layout = Layout::Of({{"model", {static_cast<std::uint64_t>(job.values)}}});
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(config.stripes));
  const Links links(config, layout->shards());
  const double values = job.values / config.stripes;
  const double round_mbit =
      job.sites * values * BytesPerValue(config.lan_bits) / kBytesPerMbit / kLanPayloadShare;

  Sizing sizing;
  sizing.round_s = job.step_s * config.round_steps;
  sizing.bits = ChooseBits(config, job.values / 8 * links.owners_s(), sizing.round_s);
  if (job.lan_mbit_s > 0) sizing.transfer_s = round_mbit / job.lan_mbit_s;
  sizing.round_s = std::max(sizing.round_s, sizing.transfer_s);
  sizing.step_bytes = job.values * BytesPerValue(sizing.bits);
  SetPeriod(config, job, links, sizing);
  sizing.wan_bytes = sizing.step_bytes * links.busiest_bytes() / kPayloadShare;
  sizing.memory_bytes = MemoryBytes(config, job, links.hubs(), sizing.bits);
  sizing.disk_bytes = values * DiskBytesPerValue(config, sizing.bits);
  sizing.lan_mbit_s = round_mbit / sizing.round_s;
  const double version_ns = IsEntropyCodec(sizing.bits) ? kEntropyVersionNs : kBlockVersionNs;
  sizing.cores = kIdleCores + values / 1e9 *
                                  ((kRoundNs + job.sites * kSiteRoundNs) / sizing.round_s +
                                   version_ns / sizing.period_s);
  return sizing;
}

StripesNeeded CountStripes(const ClusterConfig& config, const Job& job) {
  Job unslowed = job;
  unslowed.lan_mbit_s = 0;
  std::string_view set_by = "nothing";
  for (std::uint32_t stripes = 1; stripes <= kMaxStripes; ++stripes) {
    const Result<Sizing> wanted = SizeJob(WithStripes(config, stripes), unslowed);
    if (!wanted.ok()) break;
    const std::string_view shortage = Shortage(job, *wanted);
    if (shortage.empty()) return {stripes, set_by};
    set_by = shortage;
  }
  return {0, set_by};
}

}  // namespace headwater
