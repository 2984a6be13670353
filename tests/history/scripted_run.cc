#include "history/scripted_run.h"

#include <algorithm>

#include "global/leader/history.h"
#include "sim/marking_region.h"

namespace headwater::sim {
namespace {

constexpr double kStepsInASecond = 12;  // That a link carries.

ClusterConfig ConfigOf(const ScriptedRun::Options& options, const World& world) {
  ClusterConfig config;
  for (RegionId region = 0; region < options.regions; ++region) {
    config.regions.push_back(
        {.name = "hub " + std::to_string(region), .replica = region < options.replicas});
  }
  config.stripes = world.stripes();
  config.wan_bits = 32;
  config.beat = BeatKind::kFixed;
  config.beat_period = std::chrono::seconds(1);
  config.checkpoint_every = ScriptedRun::kCheckpointEvery;
  config.history = options.history;
  return config;
}

}  // namespace

ScriptedRun::ScriptedRun(const Options& options)
    : world_(options.seed,
             {.striped = options.striped,
              .spares = options.spares,
              .regions = options.regions,
              .replicas = options.replicas},
             /*trace=*/false),
      configs_(options.regions, ConfigOf(options, world_)),
      layout_(
          std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {options.values}}}))),
      marks_(options.marks),
      checker_(world_, configs_.front(), chosen_) {
  for (RegionId region = 0; region < options.regions; ++region) {
    world_.region(region).bytes_per_s =
        kStepsInASecond * static_cast<double>(sizeof(float) * options.values);
    world_.After({}, [this, region] { Start(region); });
  }
  world_.set_on_step(std::bind_front(&ScriptedRun::OnStep, this));
}

void ScriptedRun::Start(RegionId region) {
  const MarkingRegion::Sites sites{
      {layout_, std::make_shared<const Floats>(layout_->values(), 1.0F)}, FromSeconds(0.3), marks_};
  const auto make_region = [sites](SimRegion::Context context) {
    return std::make_unique<MarkingRegion>(std::move(context), sites);
  };
  world_.Start(region,
               std::make_unique<WholeHub>(world_, checker_, configs_[region], region, make_region));
}

void ScriptedRun::ReplaceDisk(RegionId region) {
  Kill(region);
  world_.machine(region).disk = {.journal = {.trust = DiskTrust::kNone}};
  Start(region);
}

void ScriptedRun::OnStep(RegionId region) {
  const Ledger& ledger = head(region).agreement().ledger();
  while (chosen_.size() < ledger.size()) chosen_.Append(ledger.at(chosen_.size() + 1));
  checker_.FollowLedger();
  if (watch_) watch_(region);
}

Head& ScriptedRun::head(RegionId region) {
  return static_cast<WholeHub&>(*world_.machine(region).process).head();
}

std::optional<std::uint64_t> ScriptedRun::adopted(RegionId region) {
  return static_cast<WholeHub&>(*world_.machine(region).process).region().adopted();
}

std::vector<RegionId> ScriptedRun::Running() {
  std::vector<RegionId> running;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (world_.machine(region).process) running.push_back(region);
  }
  return running;
}

bool ScriptedRun::Until(const std::function<bool()>& done, double limit_s) {
  return world_.RunUntil(FromSeconds(limit_s), done);
}

void ScriptedRun::Pass(double seconds) {
  std::ignore = Until([] { return false; }, seconds);
}

bool ScriptedRun::Advance(std::uint64_t versions) {
  return Until([this, end = version() + versions] { return version() >= end; },
               60 + 4 * static_cast<double>(versions));
}

bool ScriptedRun::Drain() {
  for (RegionId region = 0; region < world_.regions(); ++region)
    world_.region(region).drained = true;
  return Until([this] {
    for (const RegionId region : Running()) head(region).AskToClose();
    return std::ranges::all_of(Running(), [this](RegionId region) {
      const Head& hub = head(region);
      return hub.at_rest() && !hub.unclosed() && hub.serving() &&
             hub.served().value().number == version();
    });
  });
}

void ScriptedRun::Resume() {
  for (RegionId region = 0; region < world_.regions(); ++region)
    world_.region(region).drained = false;
}

Result<proto::OrderState> ScriptedRun::Ask(RegionId region, proto::Order order) {
  order.set_seen(chosen_.size());
  return head(region).Submit(order);
}

Status ScriptedRun::Submit(RegionId region, proto::Order order) {
  order.set_seen(head(region).agreement().ledger().size());
  Status status;
  const auto is_over = [&] {
    const Result<proto::OrderState> state = head(region).Submit(order);
    status = state.ok() ? Status() : state.error();
    if (!state.ok()) return state.error().code != ErrorCode::kUnavailable;
    if (state->stage() == proto::OrderState::LATE) order.set_seen(state->ledger_size());
    const KeptVersions& kept = *head(region).agreement().ledger().tip().kept;
    return state->stage() == proto::OrderState::SETTLED &&
           (!order.pin().pinned() || IsStored(kept.at(order.pin().version()), world_.stripes()));
  };
  if (is_over() || Until(is_over) || !status.ok()) return status;
  return Error{ErrorCode::kUnavailable, "it isn't done in time"};
}

Digest ScriptedRun::CheckpointOf(VersionNumber version) const {
  return chosen_.DigestAt(chosen_.IndexOf(version));
}

bool ScriptedRun::Holds(RegionId region, VersionNumber version) {
  for (StripeId stripe = 0; stripe < world_.stripes(); ++stripe) {
    if (!world_.machine(region).disk.HoldsSealed(CheckpointOf(version), stripe)) return false;
  }
  return true;
}

}  // namespace headwater::sim
