// `headwater plan`.
#include <array>

#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/sizing.h"
#include "folder/cluster_folder.h"
#include "region/applicant.h"

namespace headwater {
namespace {

struct Arguments {
  std::string dir;
  Job job;
  std::uint32_t planned_stripes = 0;
  bool json = false;
};

std::string Amount(double bytes) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB"};
  std::size_t unit = 0;
  for (; bytes >= 999.5 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kUnits.at(unit));
}

Json AsJson(const ClusterConfig& config, const Sizing& sizing, const StripesNeeded& needed) {
  return {{"wan_bits", sizing.bits},
          {"round_s", sizing.round_s},
          {"lan_bits", config.lan_bits},
          {"model_bits", config.model_bits},
          {"upload_s", sizing.upload_s},
          {"download_s", sizing.download_s},
          {"period_s", sizing.period_s},
          {"period_set_by", sizing.period_set_by},
          {"step_bytes", std::llround(sizing.step_bytes)},
          {"wan_bytes", std::llround(sizing.wan_bytes)},
          {"stripes", config.stripes},
          {"memory_bytes", std::llround(sizing.memory_bytes)},
          {"disk_bytes", std::llround(sizing.disk_bytes)},
          {"disk_bytes_per_s", std::llround(sizing.disk_bytes_per_s)},
          {"step_bytes_per_s", std::llround(sizing.step_bytes_per_s)},
          {"lan_mbit_s", sizing.lan_mbit_s},
          {"cores", sizing.cores},
          {"short_of", sizing.short_of.empty() ? Json() : Json(sizing.short_of)},
          {"stripes_needed", needed.stripes > 0 ? Json(needed.stripes) : Json()},
          {"stripes_set_by", needed.set_by}};
}

std::string Advice(const StripesNeeded& needed) {
  if (needed.stripes == 1) return "1";
  if (needed.stripes > 1) return fmt::format("{}, for {}", needed.stripes, needed.set_by);
  if (needed.set_by == kDataCenterLinks) {
    return "none will do, for the data centers' links; put the hub's machines in more of them, or "
           "lower model_bits";
  }
  return fmt::format("more than are allowed, for {}; use larger machines, or raise round_steps",
                     needed.set_by);
}

void Print(const ClusterConfig& config, const Job& job, const Sizing& sizing,
           const StripesNeeded& needed) {
  fmt::print("Calculated for {:.0f} values, {} sites a region and steps of {:g} s.\n\n", job.values,
             job.sites, job.step_s);
  fmt::print("Period          {:.2f} s, set by the {}\n", sizing.period_s, sizing.period_set_by);
  fmt::print("Round           {:.2f} s\n", sizing.round_s);
  if (sizing.upload_s > 0) {
    fmt::print("Transfer        {:.2f} s up at {} bits a value, and {:.2f} s down at {}\n",
               sizing.upload_s, config.lan_bits, sizing.download_s, config.model_bits);
  }
  fmt::print("Step            {} at {:g} bits a value\n", Amount(sizing.step_bytes), sizing.bits);
  fmt::print("WAN             {} a version on the busiest link, each way\n",
             Amount(sizing.wan_bytes));
  fmt::print("Stripes needed  {}\n\n", Advice(needed));
  fmt::print("Each machine of a hub, with stripes = {}:\n", config.stripes);
  fmt::print("Memory          {}\n", Amount(sizing.memory_bytes));
  fmt::print("Disk            {}\n", Amount(sizing.disk_bytes));
  fmt::print("Disk writes     {}/s for its stripe and for each copy, of which steps need {}/s\n",
             Amount(sizing.disk_bytes_per_s), Amount(sizing.step_bytes_per_s));
  fmt::print("Network         {:.0f} Mbit/s from its sites\n", sizing.lan_mbit_s);
  fmt::print("Cores           {:.1f}\n", sizing.cores);
  if (!sizing.short_of.empty()) {
    fmt::print("\nWith stripes = {}, a hub can't keep this pace, for lack of {}.\n", config.stripes,
               sizing.short_of);
  }
}

Status RunPlan(const Arguments& arguments) {
  const Path given = arguments.dir;
  std::error_code ignored;
  auto config = LoadClusterConfig(is_directory(given, ignored) ? given / kClusterFile : given);
  HW_TRY(config);
  if (arguments.planned_stripes > 0) config->stripes = arguments.planned_stripes;
  const auto sizing = SizeJob(*config, arguments.job);
  HW_TRY(sizing);
  const StripesNeeded needed = CountStripes(*config, arguments.job);
  if (arguments.json) {
    fmt::print("{}\n", OneLine(AsJson(*config, *sizing, needed)));
  } else {
    Print(*config, arguments.job, *sizing, needed);
  }
  return {};
}

}  // namespace

void AddPlan(CommandLine& line) {
  auto [command, arguments] =
      line.Add("plan", RunPlan, "Calculate a job's period, and what its hubs need",
               "my-run --values 13B --sites 12 --step-s 0.4 --data-center-mbit-s 400000");
  Job& job = arguments.job;
  command.Add("DIR", &arguments.dir, "The run's folder, or a cluster file").Required();
  command.Add("--values", &job.values, "The model's size, such as 350M or 13B")
      .WithUnits()
      .Required();
  command.Add("--sites", &job.sites, "In the largest region").Between(1, 16'384).ShowDefault();
  command.Add("--ranks", &job.ranks, "Of each site").Between(1, regional::kMaxRanks).ShowDefault();
  const auto add = [plan = command](const char* name, double& value, const char* meaning,
                                    double least) {
    plan.Add(name, &value, meaning).Between(least, 1e9, "").ShowDefault();
  };
  add("--step-s", job.step_s, "A typical optimizer step", 1e-6);
  add("--round-trip-ms", job.round_trip_ms, "The longest between two regions", 0);
  add("--memory-gb", job.memory_gb, "Of each machine of a hub. 0 is no limit", 0);
  add("--cores", job.cores, "The same for its cores", 0);
  add("--lan-mbit-s", job.lan_mbit_s, "The same for its link to its sites", 0);
  add("--data-center-mbit-s", job.data_center_mbit_s,
      "A data center's link inside its region, which its machines share. 0 is no limit", 0);
  command
      .Add("--data-centers", &job.data_centers,
           "How many sites' data centers hold a hub's machines. By default, all may")
      .Between(1, 16'384);
  command.Add("--stripes", &arguments.planned_stripes, "In place of the cluster file's")
      .Between(1, kMaxStripes);
  command.Add("--json", &arguments.json, "One object");
}

}  // namespace headwater
