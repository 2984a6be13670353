#include "wan/namespaces.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <spdlog/fmt/fmt.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <fstream>
#include <system_error>

namespace headwater::wan {
namespace {

constexpr std::string_view kInterface = "wan0";
// Every region has this MAC address and no ARP, so frames pass through the switch unchanged.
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
    kInterface.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(&off);
    if (::ioctl(handle, SIOCETHTOOL, &request) != 0) status = SystemError("turning off offloads");
  }
  ::close(handle);
  return status;
}

// The descriptor stays open until the process ends.
int HoldCurrentNamespace() { return ::open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC); }

std::string PathOf(int descriptor) { return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor); }

Result<RegionNamespace> MakeRegion(std::size_t index, std::size_t mtu, int the_switch) {
  if (::unshare(CLONE_NEWNET) != 0) return SystemError("making a region's namespace");
  RegionNamespace region{.address = fmt::format("10.99.0.{}", index + 1),
                         .enter = {"nsenter", "--net=" + PathOf(HoldCurrentNamespace())}};
  const std::string port = fmt::format("region{}", index);
  Status status = RunIp(
      fmt::format("link add {0} address {1} mtu {2} type veth peer name {3} mtu {2} netns {4}\n"
                  "address add {5}/24 dev {0}\n"
                  "link set {0} arp off up\n"
                  "link set lo up\n",
                  kInterface, kMacAddress, mtu, port, PathOf(the_switch), region.address));
  if (status.ok()) status = TurnOffOffloads();
  if (!status.ok()) return status.error();
  if (::setns(the_switch, CLONE_NEWNET) != 0) return SystemError("returning to the switch");
  status = RunIp(fmt::format("link set {} up\n", port));
  if (!status.ok()) return status.error();
  region.port = static_cast<int>(::if_nametoindex(port.c_str()));
  return region;
}

}  // namespace

Error SystemError(const std::string& what) {
  return {ErrorCode::kIo, what + ": " + std::generic_category().message(errno)};
}

Result<std::vector<RegionNamespace>> MakeNamespaces(std::size_t regions, std::size_t mtu) {
  std::vector<std::string> enter_options = {"--"};
  if (::unshare(CLONE_NEWNET) != 0) {
    if (const Status status = EnterUserNamespace(); !status.ok()) return status.error();
    enter_options = {fmt::format("--user=/proc/{}/ns/user", ::getpid()), "--preserve-credentials",
                     "--"};
  }
  const int the_switch = HoldCurrentNamespace();
  if (the_switch < 0) return SystemError("opening /proc/self/ns/net");
  std::vector<RegionNamespace> all;
  for (std::size_t index = 0; index < regions; ++index) {
    Result<RegionNamespace> region = MakeRegion(index, mtu, the_switch);
    if (!region.ok()) return region.error();
    region->enter.insert(region->enter.end(), enter_options.begin(), enter_options.end());
    all.push_back(*std::move(region));
  }
  return all;
}

}  // namespace headwater::wan
