// headwater-site: one site of a lab run.
#include "record/program.h"
#include "record/stop_signal.h"
#include "site/training_loop.h"

namespace headwater::lab {
namespace {

void Declare(CLI::App& app, SiteSettings& settings) {
  app.description("Trains as one site of a lab run, and records what it sent and got back.");
  app.add_option("--hub", settings.hub.address, "host:port")->required();
  app.add_option("--credentials", settings.hub.credentials, "A PEM file")->required();
  app.add_option("--name", settings.name, "Unique in the region")->required();
  app.add_option("--record", settings.record_file, "JSON lines, appended to")->required();
  app.add_option("--kind", settings.kind)->check(CLI::IsMember({"lm", "synthetic"}));
  app.add_option("--values", settings.values)
      ->check(CLI::Range(std::uint64_t{2}, std::uint64_t{1} << 40));
  app.add_option("--seed", settings.seed, "The same for all sites of a run");
  app.add_option("--index", settings.index, "Among all sites of the run, from 0");
  app.add_option("--sites", settings.sites, "In the whole run");
  app.add_option("--region-index", settings.data.part, "From 0");
  app.add_option("--regions", settings.data.parts);
  app.add_option("--data-skew", settings.data.skew, "The share of text from the region's own part")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--step-ms", settings.step_ms, "What a step is padded to")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--slowdown", settings.slowdown, "A factor on --step-ms")
      ->check(CLI::Range(0.0, 1e3));
  app.add_option("--decay-steps", settings.decay_steps, "When the learning rate reaches zero")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--marks", settings.marks, "Cells in each synthetic site's row")
      ->check(CLI::PositiveNumber);
  app.add_option("--samples", settings.samples, "Of a data set that the run is to hand out");
  app.add_option("--stripes", settings.stripes, "A synthetic step marks a cell in each")
      ->check(CLI::PositiveNumber);
  app.add_option("--rank", settings.rank, "From 0");
  app.add_option("--ranks", settings.ranks, "Processes that share a synthetic site's values")
      ->check(CLI::PositiveNumber);
  app.add_option("--first-rank-host", settings.first_rank_host, "Where rank 0 listens");
  app.add_option("--first-rank-port", settings.first_rank_port);
  app.add_option("--state", settings.state_file, "Kept across restarts");
  app.add_option("--control", settings.control_file, "Read before each step");
  app.add_option("--leave-wait-s", settings.leave_wait_s, "For the last work to be durable")
      ->check(CLI::Range(0.0, 1e6));
}

Status Run(const SiteSettings& settings) {
  CatchStopSignals();
  return RunSite(settings, Site::Join, StopSignalled);
}

}  // namespace

Program ThisProgram() { return {Declare, Run}; }

}  // namespace headwater::lab
