#include "pace/paced_run.h"

#include <algorithm>

#include "mesh/wan.h"
#include "sim/marking_region.h"
#include "sim/whole_hub.h"
#include "work/lateness.h"

namespace headwater::sim {
namespace {

constexpr std::uint64_t kValues = 1 << 17;
constexpr std::uint32_t kMarksInEachShard = 512;
// 7.7 Mbit/s for each 10M values, and a little more for the headers of such small shards.
constexpr double kUsualBytesPerS = 1.1 * kPayloadShare * 7.7e6 / 8 / 10e6 * kValues;
constexpr std::size_t kReplicas = 5;

ClusterConfig ConfigOf(std::size_t regions, std::uint32_t stripes) {
  // A marking region's round has four steps.
  ClusterConfig config{.beat = BeatKind::kFastest, .round_steps = 4};
  config.stripes = stripes;
  for (RegionId region = 0; region < regions; ++region) {
    config.regions.push_back(
        {.name = "hub " + std::to_string(region), .replica = region < kReplicas});
    // Messages take none of a simulated link, so stripes should get equal shares.
    if (stripes > 1) config.regions.back().budget_mbit_s = 1000;
  }
  return config;
}

}  // namespace

PacedRun::PacedRun(std::size_t regions, bool spares, std::uint32_t stripes)
    : config_(ConfigOf(regions, stripes)),
      layout_(std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {kValues}}}))),
      step_s_(regions, 0.4),
      world_(1, {.spares = spares, .regions = regions, .replicas = kReplicas, .stripes = stripes},
             /*trace=*/false),
      began_at_(world_.now()),
      checker_(world_, config_, chosen_) {
  for (RegionId region = 0; region < regions; ++region) {
    SetLink(region, 1);
    for (RegionId to = 0; to < regions; ++to) {
      world_.link(region, to).delay = world_.random().Seconds(0.04, 0.1);
    }
    world_.After({}, [this, region] { Start(region); });
  }
  world_.set_on_step(
      [this](HostId host) { Record(world_.machine(host).process->agreement().ledger()); });
}

void PacedRun::Start(RegionId region) {
  const MarkingRegion::Sites sites{{layout_, std::make_shared<const Floats>(kValues, 0.0F)},
                                   FromSeconds(step_s_[region] * config_.round_steps),
                                   kMarksInEachShard};
  const auto make_region = [sites](SimRegion::Context context) {
    return std::make_unique<MarkingRegion>(std::move(context), sites);
  };
  world_.region(region).shares.assign(config_.stripes, 1.0 / config_.stripes);
  world_.Start(region, std::make_unique<WholeHub>(world_, checker_, config_, region, make_region));
}

void PacedRun::Record(const Ledger& ledger) {
  while (chosen_.size() < ledger.size()) {
    const proto::Manifest manifest = ledger.at(chosen_.size() + 1);
    chosen_.Append(manifest);
    if (manifest.version() > 0) versions_.push_back({now_s(), manifest.payload().bytes()});
    for (const proto::Judgement& judgement : manifest.judgements()) {
      if (!judgement.applied()) {
        refused_.push_back({now_s(), judgement.delta().region(), 0, judgement.tokens()});
        continue;
      }
      const std::uint64_t base =
          judgement.has_trained_from() ? judgement.trained_from() : judgement.base();
      applied_.push_back({now_s(), judgement.delta().region(), AgeOf(base, manifest.version() - 1),
                          judgement.tokens()});
    }
  }
  checker_.FollowLedger();
}

void PacedRun::RunUntil(double at_s) {
  world_.RunUntil(FromSeconds(at_s - now_s()), [] { return false; });
}

void PacedRun::SetLink(RegionId region, double share_of_usual) {
  world_.region(region).bytes_per_s = share_of_usual * kUsualBytesPerS;
}

void PacedRun::Cut(RegionId one, RegionId other, double for_s) {
  world_.link(one, other).cut_until = world_.link(other, one).cut_until =
      world_.now() + FromSeconds(for_s);
}

void PacedRun::CutOff(RegionId region, double for_s) {
  for (RegionId peer = 0; peer < world_.regions(); ++peer) Cut(region, peer, for_s);
}

void PacedRun::Restart(RegionId region, double after_s) {
  world_.Kill(region);
  world_.After(FromSeconds(after_s), [this, region] { Start(region); });
}

void PacedRun::Reboot(RegionId region, double after_s) {
  Restart(region, after_s);
  world_.machine(region).disk.LosePower(0);
}

void PacedRun::RestartWorker(RegionId region, StripeId stripe, double after_s) {
  world_.AfterOn(region, {}, [stripe](Process& hub) { hub.LoseWorker(stripe); });
  world_.AfterOn(region, FromSeconds(after_s), [stripe](Process& hub) { hub.GainWorker(stripe); });
}

void PacedRun::TakeOver(RegionId region, double after_s) {
  Restart(region, after_s);
  ++world_.machine(region).head;
  Disk spare{.journal = {.trust = DiskTrust::kNone}};
  spare.TakeCopy(0, world_.machine(region).disk, /*lag=*/1);
  world_.machine(region).disk.Replace(0, spare);
}

void PacedRun::TakeOverCold(RegionId region, double after_s) {
  TakeOver(region, after_s);
  world_.machine(region).disk = {.journal = {.trust = DiskTrust::kNone}};
}

void PacedRun::EditModel(RegionId region, const std::function<void(std::span<float>)>& edit) {
  RegionalStripe& stripe = this->region(region).stripe(0);
  stripe.Edit(TilesOf(*layout_), [&](const Tile& /*tile*/, std::span<float> /*progress*/,
                                     std::span<float> model) { edit(model); });
}

RegionId PacedRun::leader() { return world_.machine(0).process->agreement().leader().value(); }

SimRegion& PacedRun::region(RegionId region) {
  return static_cast<WholeHub&>(*world_.machine(region).process).region();
}

Head& PacedRun::head(RegionId region) {
  return static_cast<WholeHub&>(*world_.machine(region).process).head();
}

PacedRun::Periods PacedRun::PeriodsIn(double from_s, double to_s) const {
  std::vector<double> times;
  for (const Made& version : versions_) {
    if (version.at_s < from_s) times.clear();
    if (version.at_s <= to_s) times.push_back(version.at_s);
  }
  if (times.size() < 2) return {to_s - from_s, to_s - from_s};
  Periods periods{(times.back() - times.front()) / static_cast<double>(times.size() - 1),
                  to_s - times.back()};
  for (std::size_t index = 1; index < times.size(); ++index) {
    periods.longest_s = std::max(periods.longest_s, times[index] - times[index - 1]);
  }
  return periods;
}

std::vector<PacedRun::Applied> PacedRun::AppliedIn(RegionId region, double from_s,
                                                   double to_s) const {
  std::vector<Applied> found;
  std::ranges::copy_if(applied_, std::back_inserter(found), [&](const Applied& delta) {
    return delta.region == region && delta.at_s >= from_s && delta.at_s <= to_s;
  });
  return found;
}

double PacedRun::Counted(RegionId region, double from_s, double to_s) const {
  double counted = 0;
  for (const Applied& delta : AppliedIn(region, from_s, to_s)) {
    counted += static_cast<double>(delta.tokens) * Discount(delta.age, config_.max_staleness);
  }
  return counted;
}

double PacedRun::Kept(RegionId region, double from_s, double to_s) const {
  const std::vector<Applied> applied = AppliedIn(region, from_s, to_s);
  if (applied.empty() || applied.size() < AppliedIn(0, from_s, to_s).size() / 2) return 0;
  double judged = 0;
  for (const Applied& delta : applied) judged += static_cast<double>(delta.tokens);
  for (const Applied& delta : refused_) {
    if (delta.region == region && delta.at_s >= from_s && delta.at_s <= to_s) {
      judged += static_cast<double>(delta.tokens);
    }
  }
  return Counted(region, from_s, to_s) / judged;
}

double PacedRun::StepsS(double from_s, double to_s) const {
  double bytes = 0;
  for (const Made& version : versions_) {
    if (version.at_s >= from_s && version.at_s <= to_s) bytes += static_cast<double>(version.bytes);
  }
  return bytes / kUsualBytesPerS;
}

}  // namespace headwater::sim
