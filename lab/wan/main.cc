// headwater-wan: a packet-level WAN between network namespaces. See docs/emulator.md.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <nlohmann/json.hpp>

#include "wan/emulator.h"
#include "wan/namespaces.h"

namespace headwater::wan {
namespace {

constexpr int kExitBadCommand = 2;
constexpr int kExitUnavailable = 3;

void PrintLine(const nlohmann::json& line) { std::cout << line << '\n' << std::flush; }

int Unavailable(const Error& error) {
  PrintLine({{"ready", false}, {"error", error.message}});
  return kExitUnavailable;
}

// Keeps packets on time while every core is busy. False where it isn't allowed.
bool RunInRealTime() {
  const sched_param lowest{.sched_priority = 1};
  return ::sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
}

int Serve(std::size_t region_count, std::size_t mtu, std::uint64_t seed) {
  const auto regions = MakeNamespaces(region_count, mtu);
  if (!regions.ok()) return Unavailable(regions.error());
  const bool realtime = RunInRealTime();  // The switch's threads inherit it.
  Switch ports(*regions, mtu);
  if (const Status status = ports.Open(); !status.ok()) return Unavailable(status.error());

  nlohmann::json ready = {{"ready", true}, {"realtime", realtime}};
  for (const RegionNamespace& region : *regions) {
    ready["regions"].push_back({{"address", region.address}, {"enter", region.enter}});
  }
  PrintLine(ready);

  Network network(region_count, mtu, seed);
  const Status status = Emulator(network, ports).Run();
  if (status.ok()) return EXIT_SUCCESS;
  std::cerr << "headwater-wan: " << status.error().message << '\n';
  return kExitBadCommand;
}

}  // namespace
}  // namespace headwater::wan

int main(int argc, char** argv) try {
  std::size_t regions = 0;
  std::size_t mtu = 1500;
  std::uint64_t seed = 0;
  CLI::App app("Emulates a WAN between network namespaces, on commands from stdin.");
  app.add_option("--regions", regions, "How many namespaces")
      ->required()
      ->check(CLI::Range(1, 254));
  app.add_option("--seed", seed, "Seeds the packet loss");
  app.add_option("--mtu", mtu, "The largest IP packet, in bytes")
      ->capture_default_str()
      ->check(CLI::Range(576, 65'000));
  CLI11_PARSE(app, argc, argv);

  std::signal(SIGTERM, [](int /*signal*/) { std::_Exit(EXIT_SUCCESS); });
  return headwater::wan::Serve(regions, mtu, seed);
} catch (const std::exception& error) {
  std::cerr << "headwater-wan: " << error.what() << '\n';
  return EXIT_FAILURE;
}
