#include "cli/sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/layout.h"
#include "base/runs.h"
#include "base/try.h"
#include "global/leader/beat.h"
#include "global/leader/slice_plan.h"
#include "global/leader/worth.h"
#include "global/stripe/checkpointer.h"
#include "mesh/wan.h"
#include "net/channel.h"
#include "numeric/codec.h"
#include "region/head/model_feed.h"
#include "region/head/rounds.h"
#include "region/stripe/shared_vectors.h"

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
constexpr double kThreadBytes = 30e6;  // Mostly the whitening's panels.
constexpr double kMeshMbitS = 1700;    // Each way, on a stripe's one thread for it.
constexpr double kIdleCores = 0.1;
constexpr double kConnectionRoundS = 0.4e-3;  // Of CPU at a head, which has the most messages.
// Leaves room for a seal or an apply to fall into a round.
constexpr double kUsableCoreShare = 0.8;
// CPU in nanoseconds, for a byte to or from a site, and then for each value.
constexpr double kLanByteNs = 1.3;
constexpr double kUpdateNs = 0.25;
constexpr double kRoundNs = 11;
constexpr double kBlockVersionNs = 13;
constexpr double kEntropyVersionNs = 22;

double Connections(const Job& job) { return static_cast<double>(job.sites) * job.ranks; }

bool IsEntropyCodec(double bits) { return bits < 2 || bits != std::floor(bits); }

double BytesPerValue(double bits) {
  if (IsEntropyCodec(bits)) return bits / 8;
  return static_cast<double>(MaxEncodedBytes({bits}, kSampleValues)) / kSampleValues;
}

// The wide-area links, with shards dealt as a leader would.
class Links {
 public:
  Links(const ClusterConfig& config, std::uint32_t shards) {
    for (const RegionConfig& region : config.regions) {
      if (region.removed) continue;
      const double mbit_s = std::min(region.budget_mbit_s, config.stripes * kMeshMbitS);
      capped_ = capped_ || mbit_s < region.budget_mbit_s;
      rates_.push_back(kPayloadShare * mbit_s * kBytesPerMbit);
      votes_.push_back(region.replica);
    }
    plan_ = DealShards({}, shards, rates_, hubs());
  }

  [[nodiscard]] std::uint32_t hubs() const { return static_cast<std::uint32_t>(rates_.size()); }
  // Whether some hub has too few stripes to use its budget.
  [[nodiscard]] bool capped() const { return capped_; }
  // These are for each byte of a delta.
  [[nodiscard]] double owners_s() const { return TimeAt(rates_); }
  [[nodiscard]] double busiest_bytes() const {
    return hubs() == 2 ? 1 : TimeAt(std::vector<double>(hubs(), 1));
  }
  [[nodiscard]] std::vector<Follower> Followers(double step_bytes) const {
    std::vector<Follower> followers;
    for (std::size_t hub = 0; hubs() > 1 && hub < hubs(); ++hub) {
      followers.push_back({FollowS(step_bytes, rates_[hub]), 1, votes_[hub]});
    }
    return followers;
  }

 private:
  [[nodiscard]] double TimeAt(const std::vector<double>& rates) const {
    return hubs() > 1 ? SecondsPerByte(plan_, rates, hubs()) : 0;
  }

  bool capped_ = false;
  std::vector<double> rates_;
  std::vector<bool> votes_;
  SlicePlan plan_;
};

double MemoryBytes(const ClusterConfig& config, const Job& job, std::uint32_t hubs,
                   std::uint32_t shards, const Sizing& sizing) {
  const double values = job.values / config.stripes;
  const double update = BytesPerValue(config.lan_bits);
  const double credit =
      static_cast<double>(regional::CreditFor(std::llround(std::ceil(values)), update));
  const double models = 5 * kVectorBytes;  // G, M, R, A and P.
  const double staged =
      job.sites > credit ? credit * update + 3 * kVectorBytes : job.sites * update;
  const double differences = regional::ModelFeed::kDifferences * BytesPerValue(config.model_bits);
  // An owner's rest, and the region's beside the work of its deltas in flight.
  const double rests = kVectorBytes / hubs + 3 * BytesPerValue(regional::kAsideBits);
  const double in_flight = 6 * BytesPerValue(sizing.bits);
  const double joins = 2 * kVectorBytes / kMostPortions;
  const double checkpointing = 2 * kCheckpointBytes * job.values / shards;
  return kProcessBytes + checkpointing + Connections(job) * kConnectionBytes +
         std::floor(sizing.cores) * kThreadBytes +
         values * (models + staged + differences + rests + in_flight + joins);
}

double CoresFor(const ClusterConfig& config, const Job& job, const Sizing& sizing) {
  const double site_ns =
      kUpdateNs + kLanByteNs * (BytesPerValue(config.lan_bits) + BytesPerValue(config.model_bits));
  const double version_ns = IsEntropyCodec(sizing.bits) ? kEntropyVersionNs : kBlockVersionNs;
  return kIdleCores + Connections(job) * kConnectionRoundS / sizing.round_s +
         job.values / config.stripes / 1e9 *
             ((kRoundNs + job.sites * site_ns) / sizing.round_s + version_ns / sizing.period_s);
}

double StepsPerCheckpoint(const ClusterConfig& config, double bits) {
  const auto worth =
      StepsWorthACheckpoint(kSampleValues, std::llround(BytesPerValue(bits) * kSampleValues));
  return static_cast<double>(std::min(config.checkpoint_every, worth));
}

// Two checkpoints stay, with the steps since the older one, while a third is written. Hubs that
// catch up may lease three older ones, and steps of the size of one. The kept versions come on top,
// and so would pins. Steps leave room for one more, and payloads a 32nd of the disk for the
// journal.
double DiskBytesPerValue(const ClusterConfig& config, double bits) {
  const double payloads = (8 + config.history) * kCheckpointBytes +
                          2 * BytesPerValue(bits) * StepsPerCheckpoint(config, bits);
  return payloads * 32 / 31;
}

// A site is called once the last fold is done, and seals within a step. Its upload and the next
// fold follow, while the last model still arrives.
double RoundS(const ClusterConfig& config, const Job& job, const Sizing& sizing) {
  const double turn_s = sizing.upload_s + sizing.fold_s;
  if (config.quick_rounds && turn_s < regional::kQuickBelow * job.step_s) return job.step_s;
  const double wait_s = config.round_steps > 1 || turn_s > job.step_s ? job.step_s : 0;
  const double steps = std::ceil(std::max(wait_s + turn_s, sizing.download_s) / job.step_s);
  return job.step_s * std::max<double>(config.round_steps, steps);
}

void SetPeriod(const ClusterConfig& config, const Job& job, const Links& links, Sizing& sizing) {
  const double links_s = sizing.step_bytes * links.owners_s();
  const double fastest_s = std::max(links_s, job.step_s * config.round_steps);
  const double own_beat_s = BeatS(config, fastest_s, {});
  const UsualPace usual{.period_s = std::max(fastest_s, own_beat_s),
                        .step_s = job.step_s,
                        .bits = sizing.bits,
                        .bits_are_fixed = !BitsMayFall(config)};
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

// The seconds for one copy of the model at `bits` between each site and the hub, over the busiest
// link of a data center. That link carries the parts of all stripes there, for all other sites, or
// else the data center's own site's copy.
double SharedLinkS(const ClusterConfig& config, const Job& job, int bits) {
  if (job.data_center_mbit_s == 0) return 0;
  const double places = job.data_centers > 0 ? job.data_centers : job.sites;
  const double part_here = std::ceil(config.stripes / places) / config.stripes;
  const bool every_site_hosts = std::min<double>(places, config.stripes) >= job.sites;
  const double own_copy =
      every_site_hosts ? 1 - std::floor(config.stripes / places) / config.stripes : 1;
  const double copies = std::max((job.sites - 1) * part_here, own_copy);
  return copies * job.values * BytesPerValue(bits) / kBytesPerMbit / kLanPayloadShare /
         job.data_center_mbit_s;
}

Status CheckJob(const Job& job) {
  if (Connections(job) > kMaxSiteConnections) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} sites of {} ranks are more than the {} ranks that a hub takes; "
                             "split the region in two",
                             job.sites, job.ranks, kMaxSiteConnections)};
  }
  const bool numbers =
      std::ranges::all_of(std::array{job.step_s, job.round_trip_ms, job.memory_gb, job.cores,
                                     job.lan_mbit_s, job.data_center_mbit_s},
                          [](double number) { return std::isfinite(number); });
  if (numbers && job.values >= 1 && job.values <= Layout::kMaxValues) return {};
  return Error{ErrorCode::kInvalid,
               "give finite numbers, and --values from 1 to 2^40, such as 13B"};
}

std::string_view Shortage(const ClusterConfig& config, const Job& job, const Links& links,
                          const Sizing& sizing) {
  if (job.memory_gb > 0 && sizing.memory_bytes > job.memory_gb * 1e9) return "memory";
  // A site that waits a step more for its model needs about 7% more steps.
  if (SharedLinkS(config, job, config.lan_bits) + SharedLinkS(config, job, config.model_bits) >
      job.step_s) {
    return kDataCenterLinks;
  }
  if (sizing.upload_s + sizing.download_s > job.step_s) return "network";
  if (job.cores > 0 && sizing.cores > kUsableCoreShare * job.cores) return "cores";
  if (sizing.round_s > job.step_s * config.round_steps) {
    return sizing.upload_s > sizing.fold_s ? "network" : "cores";
  }
  if (links.capped() && sizing.period_set_by == "links") return "wide-area threads";
  return {};
}

}  // namespace

Result<Sizing> SizeJob(const ClusterConfig& config, const Job& job) {
  HW_TRY(CheckJob(job));
  const auto layout = Layout::Of({{"model", {static_cast<std::uint64_t>(job.values)}}});
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(config.stripes));
  const Links links(config, layout->shards());
  const double values = job.values / config.stripes;
  const auto round_mbit = [&](int bits) {
    return job.sites * values * BytesPerValue(bits) / kBytesPerMbit / kLanPayloadShare;
  };

  Sizing sizing;
  sizing.bits =
      ChooseBits(config, job.values / 8 * links.owners_s(), job.step_s * config.round_steps);
  if (job.cores > 0) sizing.fold_s = values / 1e9 * (kRoundNs + job.sites * kUpdateNs) / job.cores;
  const auto transfer_s = [&](int bits) {
    return std::max(job.lan_mbit_s > 0 ? round_mbit(bits) / job.lan_mbit_s : 0,
                    SharedLinkS(config, job, bits));
  };
  sizing.upload_s = transfer_s(config.lan_bits);
  sizing.download_s = transfer_s(config.model_bits);
  sizing.round_s = RoundS(config, job, sizing);
  sizing.step_bytes = job.values * BytesPerValue(sizing.bits);
  SetPeriod(config, job, links, sizing);
  sizing.wan_bytes = sizing.step_bytes * links.busiest_bytes() / kPayloadShare;
  sizing.disk_bytes = values * DiskBytesPerValue(config, sizing.bits);
  sizing.step_bytes_per_s = sizing.step_bytes / config.stripes / sizing.period_s;
  sizing.disk_bytes_per_s = sizing.step_bytes_per_s + values * kCheckpointBytes /
                                                          StepsPerCheckpoint(config, sizing.bits) /
                                                          sizing.period_s;
  sizing.lan_mbit_s = round_mbit(config.lan_bits) / sizing.round_s;
  sizing.cores = CoresFor(config, job, sizing);
  sizing.memory_bytes = MemoryBytes(config, job, links.hubs(), layout->shards(), sizing);
  sizing.short_of = Shortage(config, job, links, sizing);
  return sizing;
}

StripesNeeded CountStripes(ClusterConfig config, const Job& job) {
  std::string_view set_by = "nothing";
  for (config.stripes = 1; config.stripes <= kMaxStripes; ++config.stripes) {
    const Result<Sizing> sizing = SizeJob(config, job);
    if (!sizing.ok()) break;
    if (sizing->short_of.empty()) return {config.stripes, set_by};
    set_by = sizing->short_of;
  }
  return {0, set_by};
}

}  // namespace headwater
