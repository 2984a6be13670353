// bench-leases: what one pass over a large set costs the ledger. docs/benchmarks.md has its
// figures.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <numeric>
#include <random>

#include "data/leased_run.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

constexpr double kPeriodS = 3;

struct Options {
  std::uint64_t samples = 10'000'000'000;
  std::uint32_t sites = 1000;
  std::uint32_t regions = 32;
  std::uint64_t versions = 600'000;
  std::uint32_t sets = 1;
  double skew = 0;
  std::uint64_t crash_every = 100;
};

void Measure(const Options& options) {
  LeasedRun run({options.regions, kPeriodS, kPeriodS, /*keeps_marks=*/false});
  std::mt19937_64 random(options.sites);
  std::vector<double> steps_s(options.sites);
  double steps = 0;
  for (double& step_s : steps_s) {
    step_s = std::uniform_real_distribution(0.4, 1.6)(random);
    steps += kPeriodS * static_cast<double>(options.versions) / step_s;
  }
  DataOptions data{
      .batch = static_cast<std::uint64_t>(static_cast<double>(options.samples) / steps) + 1};
  std::vector<double> weights(options.sets);
  for (std::uint32_t set = 0; set < options.sets; ++set)
    weights[set] = std::pow(set + 1, -options.skew);
  const double all = std::reduce(weights.begin(), weights.end());
  for (const double weight : weights) {
    data.sets.push_back(
        {.name = std::to_string(data.sets.size()),
         .size = static_cast<std::uint64_t>(static_cast<double>(options.samples) * weight / all),
         .weights = {{0, weight}}});
  }
  for (std::uint32_t site = 0; site < options.sites; ++site) {
    run.AddSite(site % options.regions, steps_s[site], data);
  }

  std::size_t largest_state = 0;
  double longest_read_s = 0;
  double waited_s = 0;
  for (int crashes = 1; !run.Finish(kPeriodS * static_cast<double>(options.crash_every));
       ++crashes) {
    largest_state = std::max(largest_state, run.positions().State().ByteSizeLong());
    if (std::ranges::none_of(run.positions().sets(), [](auto& set) { return set.free.empty(); })) {
      for (const auto& site : run.sites()) waited_s = std::max(waited_s, site.waited_s);
    }
    auto& victim = *std::next(run.sites().begin(), static_cast<int>(random() % options.sites));
    const auto [region, step_s, name] = std::tuple(victim.region, victim.step_s, victim.name);
    run.Crash(victim);
    run.AddSite(region, step_s, data, crashes % 2 == 0 ? name : "");
    if (crashes % 10 != 0) continue;
    run.RestartHub(region);
    const std::clock_t began = std::clock();
    std::ignore = PositionsAt(run.ledger(), run.ledger().size());
    longest_read_s =
        std::max(longest_read_s, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
  }

  std::uint64_t repeats = 0;
  for (const data::SetPositions& set : run.positions().sets()) repeats += set.repeats;
  const auto versions = static_cast<double>(run.ledger().tip().versions);
  const auto plain = static_cast<double>(run.plain_bytes());
  const auto added = static_cast<double>(run.ledger_bytes()) - plain;
  fmt::print("{} versions, batches of {}, {} repeats, and waits of {:.0f} s before the end\n",
             versions, data.batch, repeats, waited_s);
  fmt::print("a version has {:.0f} bytes, and data adds {:.0f}, or {:.1f}%\n", plain / versions,
             added / versions, 100 * added / plain);
  fmt::print("the state has at most {} bytes, and takes {:.0f} ms to read from the ledger\n",
             largest_state, 1000 * longest_read_s);
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) try {
  headwater::Options options;
  CLI::App app("Trains one pass in virtual time, and measures what its leases add to the ledger.");
  app.option_defaults()->always_capture_default();
  app.add_option("--samples", options.samples)->check(CLI::PositiveNumber);
  app.add_option("--sites", options.sites)->check(CLI::PositiveNumber);
  app.add_option("--regions", options.regions)->check(CLI::Range(1, 32));
  app.add_option("--versions", options.versions, "About so many")->check(CLI::PositiveNumber);
  app.add_option("--sets", options.sets, "Mixed in each batch")->check(CLI::Range(1, 512));
  app.add_option("--skew", options.skew, "Set n has the size and weight n^-skew")
      ->check(CLI::Range(0.0, 2.0));
  app.add_option("--crash-every", options.crash_every,
                 "Versions between sites' crashes. Each tenth takes its hub along")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, count, words);
  headwater::Measure(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
