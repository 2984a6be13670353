#include "folder/region_text.h"

#include <fmt/format.h>

#include <sstream>

#include "config/config.h"

namespace headwater {
namespace {

constexpr std::string_view kLoneRegion = R"(
[[region]]
name = {0:?}
hub_address = {1:?}
site_address = {2:?}
{3}budget_mbit_s = {4}
)";

constexpr std::string_view kRegion = R"(
[[region]]
name = {0:?}
{1}budget_mbit_s = {2}
)";

constexpr std::string_view kMachine = R"(
[[region.machine]]  # headwater serve --{0} {1}
hub_address = {2:?}
site_address = {3:?}
peer_address = {4:?}
)";

}  // namespace

Result<std::string> RegionText(const RegionShape& shape, const std::string& region,
                               std::map<std::string, int>& ports) {
  const std::size_t equals = region.find('=');
  const std::string name = region.substr(0, equals);
  std::istringstream list((equals == std::string::npos ? "127.0.0.1" : region.substr(equals + 1)) +
                          ",");
  std::vector<std::string> hosts;
  for (std::string host; std::getline(list, host, ',');) hosts.push_back(host);
  const std::uint32_t machines = shape.stripes + shape.spares;
  if (hosts.size() != 1 && hosts.size() != machines) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("region {:?} has {} hosts; give one, or one for each of its {} stripes "
                    "and {} spares",
                    name, hosts.size(), shape.stripes, shape.spares)};
  }
  // Machines with a host each all get the same ports, which keeps a firewall's rules short.
  const auto port_of = [&](MachineId machine) -> int& {
    const std::string host = machines == 1 ? "" : hosts[machine % hosts.size()];
    return ports.try_emplace(host, shape.base_port).first->second;
  };
  const auto address = [&](MachineId machine, int offset) {
    return fmt::format("{}:{}", hosts[machine % hosts.size()], port_of(machine) + offset);
  };
  const std::string_view replica = shape.added ? "replica = false\n" : "";
  if (machines == 1) {
    std::string text =
        fmt::format(kLoneRegion, name, address(0, 0), address(0, 1), replica, shape.budget_mbit_s);
    port_of(0) += 2;
    return text;
  }
  std::string text = fmt::format(kRegion, name, replica, shape.budget_mbit_s);
  for (MachineId machine = 0; machine < machines; ++machine) {
    const bool spare = machine >= shape.stripes;
    text += fmt::format(kMachine, spare ? "spare" : "stripe",
                        spare ? machine - shape.stripes : machine.value(), address(machine, 0),
                        address(machine, 1), address(machine, 2));
    port_of(machine) += 3;
  }
  return text;
}

}  // namespace headwater
