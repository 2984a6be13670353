// headwater-wan: a packet-level WAN between network namespaces. See docs/emulator.md.
#include <malloc.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "wan/emulator.h"
#include "wan/namespaces.h"

namespace headwater::wan {
namespace {

constexpr int kExitBadCommand = 2;
constexpr int kExitUnavailable = 3;

struct Options {
  Shape shape;
  std::uint64_t seed = 0;
  std::vector<double> lan_mbit_s{Link().mbit_s};  // For all regions, or for each.
  double lan_rtt_ms = 0;
};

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

nlohmann::json JsonOf(const Host& host) {
  nlohmann::json json = {{"enter", host.enter}};
  if (!host.address.empty()) json["address"] = host.address;
  if (!host.lan_address.empty()) json["lan_address"] = host.lan_address;
  return json;
}

nlohmann::json JsonOf(const RegionHosts& region) {
  nlohmann::json json = JsonOf(region.own);
  for (const Host& machine : region.machines) json["machines"].push_back(JsonOf(machine));
  for (const Host& site : region.sites) json["sites"].push_back(JsonOf(site));
  return json;
}

int Serve(const Options& options) {
  const auto made = MakeNamespaces(options.shape);
  if (!made.ok()) return Unavailable(made.error());
  const bool realtime = RunInRealTime();  // The switches' threads inherit it.
  Switch ports(made->wan, Switch::Kind::kWan);
  if (const Status status = ports.Open(); !status.ok()) return Unavailable(status.error());

  nlohmann::json ready = {{"ready", true}, {"realtime", realtime}};
  std::deque<Lan> lans;
  for (const RegionHosts& region : made->regions) {
    ready["regions"].push_back(JsonOf(region));
    if (region.lan.ports.empty()) continue;
    const Link link{.mbit_s = options.lan_mbit_s[lans.size() % options.lan_mbit_s.size()]};
    lans.emplace_back(region.lan, link, FromSeconds(options.lan_rtt_ms / 1000));
    if (const Status status = lans.back().Start(); !status.ok()) return Unavailable(status.error());
  }
  PrintLine(ready);

  Network network(options.shape.regions, options.shape.mtu, options.seed);
  const Status status = Emulator(network, ports, lans).Run();
  if (status.ok()) return EXIT_SUCCESS;
  std::cerr << "headwater-wan: " << status.error().message << '\n';
  return kExitBadCommand;
}

}  // namespace
}  // namespace headwater::wan

int main(int argc, char** argv) try {
  headwater::wan::Options options;
  headwater::wan::Shape& shape = options.shape;
  CLI::App app("Emulates a WAN between network namespaces, on commands from stdin.");
  app.option_defaults()->always_capture_default();
  app.add_option("--regions", shape.regions, "How many")->required()->check(CLI::Range(1, 254));
  app.add_option("--seed", options.seed, "Seeds the packet loss");
  app.add_option("--mtu", shape.mtu, "The largest IP packet, in bytes")
      ->check(CLI::Range(576, 65'000));
  app.add_option("--machines", shape.machines, "Hosts on each region's LAN that reach the WAN")
      ->check(CLI::Range(0, 254));
  app.add_option("--sites", shape.sites, "Hosts on each region's LAN that don't")
      ->check(CLI::Range(0, 1000));
  app.add_option("--lan-mtu", shape.lan_mtu)->check(CLI::Range(576, 65'000));
  app.add_option("--lan-rtt-ms", options.lan_rtt_ms)->check(CLI::Range(0.0, 60'000.0));
  app.add_option("--lan-mbit-s", options.lan_mbit_s, "For each link, each way; or by region")
      ->check(CLI::Range(0.001, 1e6));
  using headwater::wan::HubPlace;
  const std::map<std::string, HubPlace> places{{"apart", HubPlace::kApart},
                                               {"at-sites", HubPlace::kAtSites},
                                               {"together", HubPlace::kTogether}};
  app.add_option("--lan-hub", shape.hub_place, "Which links a hub's machines are behind")
      ->transform(CLI::CheckedTransformer(places));
  CLI11_PARSE(app, argc, argv);
  if (shape.machines.size() != shape.sites.size() ||
      (!shape.sites.empty() && shape.sites.size() != shape.regions)) {
    throw std::invalid_argument("give --machines and --sites one number for each region");
  }

  // Otherwise each burst of packets takes its pages from the kernel again.
  ::mallopt(M_TRIM_THRESHOLD, 64 << 20);  // NOLINT(concurrency-mt-unsafe)
  std::signal(SIGTERM, [](int /*signal*/) { std::_Exit(EXIT_SUCCESS); });
  return headwater::wan::Serve(options);
} catch (const std::exception& error) {
  std::cerr << "headwater-wan: " << error.what() << '\n';
  return EXIT_FAILURE;
}
