// headwater-sim: runs seeded clusters through faults. tests/sim/README.md describes it.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <map>
#include <thread>

#include "sim/cluster.h"
#include "sim/life/life_run.h"
#include "sim/nemesis.h"
#include "sim/placement_run.h"

namespace headwater::sim {
namespace {

// Late messages and pauses outlast the faults by up to 20 s.
constexpr Duration kTimeToProgress = std::chrono::seconds(90);
constexpr Duration kTimeToPileUp = std::chrono::seconds(30);
constexpr std::uint64_t kMostFailures = 10;  // Then it stops.

using ClusterMaker = std::unique_ptr<Cluster> (*)(World&);

struct Options {
  std::string kind = "hubs";
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  unsigned jobs = 1;
  bool spares = false;
  bool rot = false;
  bool uneven = false;
  bool vouching = false;
  bool copies = false;
  bool voters = false;
  bool trace = false;
};

// The command that replays the seed that this thread is running.
thread_local std::string replay;

// A broken invariant in the product aborts, and its seed must still be known.
void NameSeed(int signal_number) {
  const ssize_t written = write(STDERR_FILENO, replay.data(), replay.size());
  _exit(written < 0 ? 1 : 128 + signal_number);
}

// Without `as_operator`, nobody does what the hubs ask for.
void RequireProgress(World& world, Cluster& cluster, const char* otherwise,
                     Nemesis* as_operator = nullptr, bool bare_majority = false) {
  cluster.Mark();
  // A version of 32 regions can take 10 s. And a bare majority may be on links of a tenth, which
  // must first catch up.
  const Duration limit = kTimeToProgress * (!world.uneven() ? 1 : bare_majority ? 10 : 3);
  const auto progressed = [&] {
    if (as_operator != nullptr) as_operator->Operate();
    return cluster.Progressed();
  };
  if (world.RunUntil(limit, progressed)) return;
  for (RegionId region = 0; region < world.regions(); ++region) {
    const Process* process = world.holder(region).process.get();
    if (process != nullptr) world.Trace(region, "waits: " + process->waiting_for());
  }
  throw Violation{otherwise};
}

void RunSeed(ClusterMaker make, std::uint64_t seed, const Options& options) {
  const bool has_sites =
      options.kind == "sites" || options.kind == "thefts" || options.kind == "data";
  World world(seed,
              {options.kind == "stripes" || (has_sites && seed % 3 == 0), options.spares,
               options.rot, options.uneven, options.vouching, options.copies, options.voters},
              options.trace);
  if (make == nullptr) return options.kind == "life" ? RunLife(world) : RunPlacement(world);
  const std::unique_ptr<Cluster> cluster = make(world);
  for (const RegionId replica : world.quorum().replicas()) world.Trace(replica, "== is a replica");

  Nemesis nemesis(world, *cluster);
  world.set_on_step([&](HostId host) {
    cluster->Check(host);
    if (world.spares()) nemesis.Notice(host);
  });
  World::Require(world.RunUntil(kTimeToProgress, [&] { return nemesis.striking(); }),
                 "with no faults, the run doesn't begin");
  world.RunUntil(kFaultTime * (options.voters ? 3 : 1), [] { return false; });
  nemesis.Relent();
  if (options.voters) nemesis.FinishChanges();
  RequireProgress(world, *cluster, "no progress after the faults ended", &nemesis);
  if (world.spares()) {
    // A dead machine's announcement may still displace a head.
    world.RunUntil(kTimeToPileUp, [] { return false; });
    RequireProgress(world, *cluster, "no progress once each region had one head again");
  }
  if (world.random().Chance(0.2) || world.rot()) {
    world.RunUntil(kTimeToPileUp, [] { return false; });
    World::Require(world.RunUntil(kTimeToProgress, [&] { return cluster->Tidy(); }),
                   "a disk keeps damage, or payloads that nobody needs");
  }
  if (world.random().Chance(0.5)) {
    nemesis.StopSome();
    RequireProgress(world, *cluster, "no progress after hubs were stopped and started");
  }
  if (world.spares() && options.kind != "agreement" && seed % 3 == 1) {
    nemesis.StopHeadsForSpares();
    RequireProgress(world, *cluster, "no progress after heads had handed over to their spares");
  }
  if (seed % 10 == 0) {
    nemesis.CutOffForLong();
    RequireProgress(world, *cluster, "no progress after a long cut");
  }
  if (options.voters) {
    nemesis.ReturnFormerVoters();
    RequireProgress(world, *cluster, "no progress after former voters returned on old disks");
    const std::vector<RegionId> dead = nemesis.ChangeAsHubsDie();
    RequireProgress(world, *cluster, "a change of voters counted on dead hubs", nullptr,
                    /*bare_majority=*/true);
    nemesis.Revive(dead);
    RequireProgress(world, *cluster, "no progress after hubs had missed a change");
  }
  if (nemesis.KillMinority()) {
    RequireProgress(world, *cluster, "no progress with a bare majority", nullptr,
                    /*bare_majority=*/true);
  }
  if (options.voters) {
    nemesis.ReplaceDeadVoters();
    RequireProgress(world, *cluster, "no progress once the dead voters were replaced");
  }
  if (seed % 4 == 1) nemesis.BeginAgainByMistake();
}

int Run(const Options& options, ClusterMaker make) {
  std::atomic<std::uint64_t> started = 0;
  std::atomic<std::uint64_t> ran = 0;
  std::atomic<std::uint64_t> failures = 0;
  const auto work = [&] {
    while (failures < kMostFailures) {
      const std::uint64_t index = started++;
      if (index > options.last - options.first) return;
      ++ran;
      const std::uint64_t seed = options.first + index;
      replay = "headwater-sim --kind " + options.kind + (options.spares ? " --spares" : "") +
               (options.rot ? " --rot" : "") + (options.uneven ? " --uneven" : "") +
               (options.vouching ? " --vouching" : "") + (options.copies ? " --copies" : "") +
               (options.voters ? " --voters" : "") + " --seeds " + std::to_string(seed) +
               " --trace\n";
      try {
        RunSeed(make, seed, options);
      } catch (const Violation& violation) {
        ++failures;
        std::printf("FAILED: %s. Replay: %s", violation.what.c_str(), replay.c_str());
      }
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(options.jobs);
  for (unsigned job = 0; job < options.jobs; ++job) threads.emplace_back(work);
  threads.clear();
  std::printf("%s: %lu seeds, %lu failed\n", options.kind.c_str(), ran.load(), failures.load());
  return failures == 0 ? 0 : 1;
}

bool ParseSeed(std::string_view text, std::uint64_t& seed) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seed);
  return error == std::errc{} && end == text.end();
}

void ParseSeeds(std::string_view text, Options& options) {
  const std::size_t dots = text.find("..");
  const std::string_view last = dots == std::string_view::npos ? text : text.substr(dots + 2);
  if (!ParseSeed(text.substr(0, dots), options.first) || !ParseSeed(last, options.last) ||
      options.last < options.first) {
    throw CLI::ValidationError("--seeds", "write one number, or FIRST..LAST such as 1..1000");
  }
}

int Main(int argc, char** argv) {
  const std::map<std::string, ClusterMaker> kinds = {{"agreement", MakeAgreementCluster},
                                                     {"hubs", MakeHubCluster},
                                                     {"stripes", MakeHubCluster},
                                                     {"sites", MakeSiteCluster},
                                                     {"thefts", MakeTheftCluster},
                                                     {"data", MakeDataCluster},
                                                     {"placement", nullptr},
                                                     {"life", nullptr}};
  Options options;
  CLI::App app("Runs seeded clusters of hubs through faults, and checks the promises.");
  app.add_option_function<std::string>(
         "--seeds", [&](const std::string& text) { ParseSeeds(text, options); }, "N or FIRST..LAST")
      ->required();
  app.add_option("--kind", options.kind,
                 "Agreement alone, whole hubs, hubs of several stripes, hubs with sites, sites "
                 "with thefts or with data, the "
                 "placement of one hub's stripes, or the life cycle of its machines")
      ->check(CLI::IsMember(kinds))
      ->capture_default_str();
  CLI::Option* spares = app.add_flag("--spares", options.spares,
                                     "Let spares take over, even from machines that run on");
  app.add_flag("--vouching", options.vouching, "Vouch for heads in the middle of takeovers")
      ->needs(spares);
  app.add_flag("--copies", options.copies, "Let spares start from copies that may trail")
      ->needs(spares);
  app.add_flag("--rot", options.rot,
               "Damage every replica's disk at once, but no record's last good copy");
  app.add_flag("--uneven", options.uneven, "Up to 32 unequal regions, and faults that repeat")
      ->excludes(spares);
  app.add_flag("--voters", options.voters,
               "Replace every voter, and strike the leader in each change")
      ->excludes("--rot");
  CLI::Option* jobs = app.add_option("--jobs", options.jobs, "Threads")->check(CLI::Range(1, 1024));
  app.add_flag("--trace", options.trace, "Print every fault and message")->excludes(jobs);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(options.trace ? spdlog::level::info : spdlog::level::off);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal_number : {SIGABRT, SIGSEGV}) std::signal(signal_number, NameSeed);
  return Run(options, kinds.at(options.kind));
}

}  // namespace
}  // namespace headwater::sim

int main(int argc, char** argv) try {
  return headwater::sim::Main(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "headwater-sim: %s\n", error.what());
  return 1;
}
