#include "wan/namespaces.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <spdlog/fmt/fmt.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <optional>
#include <system_error>

#include "base/try.h"

namespace headwater::wan {
namespace {

constexpr std::string_view kWanInterface = "wan0";
constexpr std::string_view kLanInterface = "lan0";
constexpr std::uint32_t kWanNetwork = 10 << 24 | 99 << 16;
constexpr std::uint32_t kLanNetwork = 10 << 24 | 98 << 16;
// Every host has this MAC address and no ARP, so frames pass through the switch unchanged.
constexpr std::string_view kMacAddress = "02:00:00:00:00:01";

bool WriteFile(const char* path, const std::string& text) {
  std::ofstream file(path);
  return static_cast<bool>(file << text << std::flush);
}

// Root inside the user namespace keeps its capabilities when it runs `ip`.
Status EnterUserNamespace() {
  const std::string user_map = fmt::format("0 {} 1", ::geteuid());
  const std::string group_map = fmt::format("0 {} 1", ::getegid());
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && WriteFile("/proc/self/setgroups", "deny") &&
      WriteFile("/proc/self/uid_map", user_map) && WriteFile("/proc/self/gid_map", group_map)) {
    return {};
  }
  return SystemError("making a network namespace needs root or user namespaces");
}

// Runs `ip` commands, one a line, in the current namespace.
Status RunIp(const std::string& commands) {
  std::FILE* pipe =
      ::popen(fmt::format("ip -batch - 2>&1 <<'END'\n{}END\n", commands).c_str(), "r");
  if (pipe == nullptr) return SystemError("starting ip");
  std::array<char, 512> output{};
  const std::string_view said(output.data(), std::fread(output.data(), 1, output.size(), pipe));
  if (::pclose(pipe) == 0) return {};
  return Error{ErrorCode::kIo,
               fmt::format("ip (from iproute2) couldn't make a veth pair: {}", said)};
}

// With offloads on, the switch would see 64 KiB packets that have no checksum.
Status TurnOffOffloads() {
  const int handle = ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  Status status;
  for (const unsigned command : {ETHTOOL_STSO, ETHTOOL_SGSO, ETHTOOL_STXCSUM}) {
    ethtool_value off{.cmd = command, .data = 0};
    ifreq request{};
    kWanInterface.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(&off);
    if (::ioctl(handle, SIOCETHTOOL, &request) != 0) status = SystemError("turning off offloads");
  }
  ::close(handle);
  return status;
}

// The descriptor stays open until the process ends.
int HoldCurrentNamespace() { return ::open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC); }

std::string PathOf(int descriptor) { return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor); }

Result<int> MakeNamespace() {
  const int descriptor = ::unshare(CLONE_NEWNET) == 0 ? HoldCurrentNamespace() : -1;
  if (descriptor < 0) return SystemError("making a network namespace");
  return descriptor;
}

std::string Dotted(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255,
                     address & 255);
}

// Joins the namespace `host` to a switch.
Status Plug(int host, std::string_view interface, Port port, Wiring& wiring) {
  HW_TRY(EnterNamespace(host));
  const std::string name = fmt::format("port{}", wiring.ports.size());
  HW_TRY(
      RunIp(fmt::format("link add {0} address {1} mtu {2} gso_max_size {6} type veth peer name {3} "
                        "mtu {2} netns {4}\n"
                        "address add {5}/16 dev {0}\n"
                        "link set {0} arp off up\n"
                        "link set lo up\n",
                        interface, kMacAddress, wiring.mtu, name, PathOf(wiring.switch_namespace),
                        Dotted(port.address), kLanPacketBytesMax)));
  if (interface == kWanInterface) HW_TRY(TurnOffOffloads());
  HW_TRY(EnterNamespace(wiring.switch_namespace));
  HW_TRY(RunIp(fmt::format("link set {} up\n", name)));
  port.interface = static_cast<int>(::if_nametoindex(name.c_str()));
  wiring.ports.push_back(port);
  return {};
}

class Builder {
 public:
  Builder(const Shape& shape, std::vector<std::string> enter_options)
      : shape_(shape), enter_options_(std::move(enter_options)) {}

  Result<Namespaces> Build() {
    made_.wan = {.switch_namespace = HoldCurrentNamespace(), .mtu = shape_.mtu};
    if (made_.wan.switch_namespace < 0) return SystemError("opening /proc/self/ns/net");
    for (RegionId region = 0; region < shape_.regions; ++region) HW_TRY(AddRegion(region));
    HW_TRY(EnterNamespace(made_.wan.switch_namespace));
    return std::move(made_);
  }

 private:
  Status AddRegion(RegionId id) {
    RegionHosts& region = made_.regions.emplace_back();
    if (!shape_.machines.empty()) {
      const Result<int> lan = MakeNamespace();
      HW_TRY(lan);
      region.lan = {.switch_namespace = *lan, .mtu = shape_.lan_mtu};
      region.machines.resize(shape_.machines[id]);
      region.sites.resize(shape_.sites[id]);
    }
    std::uint32_t address = kWanNetwork + id + 1;
    HW_TRY(MakeHost(id, address, region.own));
    for (Host& machine : region.machines) HW_TRY(MakeHost(id, address += 256, machine));
    for (Host& site : region.sites) HW_TRY(MakeHost(id, std::nullopt, site));
    ShareLinks(region);
    return {};
  }

  // The LAN's ports are the region's own, then its machines', and then its sites'.
  void ShareLinks(RegionHosts& region) const {
    const std::size_t machines = region.machines.size();
    std::vector<Port>& ports = region.lan.ports;
    for (std::size_t machine = 0; machine < machines; ++machine) {
      RegionId& link = ports[1 + machine].link;
      if (shape_.hub_place == HubPlace::kTogether) link = ports[1].link;
      if (shape_.hub_place == HubPlace::kAtSites && !region.sites.empty()) {
        link = ports[1 + machines + machine % region.sites.size()].link;
      }
    }
  }

  Status MakeHost(RegionId region, std::optional<std::uint32_t> wan_address, Host& host) {
    const Result<int> own = MakeNamespace();
    HW_TRY(own);
    host.enter = {"nsenter", "--net=" + PathOf(*own)};
    host.enter.insert(host.enter.end(), enter_options_.begin(), enter_options_.end());
    if (wan_address) {
      host.address = Dotted(*wan_address);
      HW_TRY(Plug(*own, kWanInterface, {.address = *wan_address, .link = region}, made_.wan));
    }
    if (shape_.machines.empty()) return {};
    Wiring& lan = made_.regions[region].lan;
    const auto link = static_cast<RegionId>(lan.ports.size());
    host.lan_address = Dotted(kLanNetwork + link + 1);
    return Plug(*own, kLanInterface, {.address = kLanNetwork + link + 1, .link = link}, lan);
  }

  const Shape& shape_;
  std::vector<std::string> enter_options_;
  Namespaces made_;
};

}  // namespace

Error SystemError(const std::string& what) {
  return {ErrorCode::kIo, what + ": " + std::generic_category().message(errno)};
}

Status EnterNamespace(int descriptor) {
  if (::setns(descriptor, CLONE_NEWNET) != 0) return SystemError("entering a network namespace");
  return {};
}

Result<Namespaces> MakeNamespaces(const Shape& shape) {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;  // Each namespace takes a descriptor.
  ::setrlimit(RLIMIT_NOFILE, &files);
  if (::unshare(CLONE_NEWNET) == 0) return Builder(shape, {"--"}).Build();
  HW_TRY(EnterUserNamespace());
  const std::string user = fmt::format("--user=/proc/{}/ns/user", ::getpid());
  return Builder(shape, {user, "--preserve-credentials", "--"}).Build();
}

}  // namespace headwater::wan
