#include "wan/router.h"

#include <linux/ip.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "base/try.h"
#include "wan/netlink.h"

namespace headwater::wan {
namespace {

using netlink::As, netlink::Attribute, netlink::Find, netlink::Name, netlink::Nest, netlink::Number,
    netlink::Raw;

// A notice takes about 1 KB there. Without root, the kernel gives less.
constexpr int kSocketBytes = 32 << 20;
constexpr std::size_t kBatch = 64;
constexpr std::size_t kNoticeBytes = 256;

// Everything here is about queue 0, which is the default resource.
std::string Netfilter(int system, int type, const std::string& attributes, int resource = 0) {
  const nfgenmsg header{NFPROTO_IPV4, NFNETLINK_V0, htobe16(resource)};
  return netlink::Request(system << 8 | type, NLM_F_CREATE, Raw(header) + attributes);
}

// Not through /proc/sys, which containers make read-only.
Status TurnOnForwarding(const Wiring& wiring) {
  const std::string setting =
      Nest(AF_INET, Nest(IFLA_INET_CONF, Attribute(IPV4_DEVCONF_FORWARDING, Raw(1))));
  std::string requests;
  for (const Port& port : wiring.ports) {
    const ifinfomsg link{.ifi_index = port.interface};
    requests += netlink::Request(RTM_SETLINK, 0, Raw(link) + Nest(IFLA_AF_SPEC, setting));
  }
  const int socket = ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE);
  Status status = netlink::Ask(socket, requests, "turning on forwarding in a LAN");
  ::close(socket);
  return status;
}

std::string QueueSettings() {
  const nfqnl_msg_config_params headers_only{htobe32(kIpHeaderBytes), NFQNL_COPY_PACKET};
  return Netfilter(NFNL_SUBSYS_QUEUE, NFQNL_MSG_CONFIG,
                   Attribute(NFQA_CFG_CMD, Raw(nfqnl_msg_config_cmd{NFQNL_CFG_CMD_BIND})) +
                       Attribute(NFQA_CFG_PARAMS, Raw(headers_only)) +
                       Number(NFQA_CFG_QUEUE_MAXLEN, UINT32_MAX) +
                       Number(NFQA_CFG_MASK, NFQA_CFG_F_GSO) +
                       Number(NFQA_CFG_FLAGS, NFQA_CFG_F_GSO));
}

// As `iptables -A FORWARD -j NFQUEUE`. More kernels have that target than nftables' own `queue`.
std::string RuleThatQueuesAll() {
  const std::string name = "lan";
  const std::string hook =
      Number(NFTA_HOOK_HOOKNUM, NF_INET_FORWARD) + Number(NFTA_HOOK_PRIORITY, 0);
  const std::string target = Name(NFTA_TARGET_NAME, "NFQUEUE") + Number(NFTA_TARGET_REV, 0) +
                             Attribute(NFTA_TARGET_INFO, Raw(std::uint64_t{0}));
  const std::string action = Name(NFTA_EXPR_NAME, "target") + Nest(NFTA_EXPR_DATA, target);
  return Netfilter(NFNL_SUBSYS_NONE, NFNL_MSG_BATCH_BEGIN, "", NFNL_SUBSYS_NFTABLES) +
         Netfilter(NFNL_SUBSYS_NFTABLES, NFT_MSG_NEWTABLE, Name(NFTA_TABLE_NAME, name)) +
         Netfilter(NFNL_SUBSYS_NFTABLES, NFT_MSG_NEWCHAIN,
                   Name(NFTA_CHAIN_TABLE, name) + Name(NFTA_CHAIN_NAME, name) +
                       Nest(NFTA_CHAIN_HOOK, hook)) +
         Netfilter(NFNL_SUBSYS_NFTABLES, NFT_MSG_NEWRULE,
                   Name(NFTA_RULE_TABLE, name) + Name(NFTA_RULE_CHAIN, name) +
                       Nest(NFTA_RULE_EXPRESSIONS, Nest(NFTA_LIST_ELEM, action))) +
         Netfilter(NFNL_SUBSYS_NONE, NFNL_MSG_BATCH_END, "", NFNL_SUBSYS_NFTABLES);
}

bool SetOption(int socket, int level, int option, int value) {
  return ::setsockopt(socket, level, option, &value, sizeof value) == 0;
}

}  // namespace

Router::~Router() {
  if (socket_ >= 0) ::close(socket_);
}

Status Router::Open() {
  HW_TRY(EnterNamespace(wiring_.switch_namespace));
  HW_TRY(TurnOnForwarding(wiring_));
  socket_ = ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER);
  HW_TRY(netlink::Ask(socket_, RuleThatQueuesAll(),
                      "a LAN needs the kernel's nf_tables, nft_compat and xt_NFQUEUE"));
  if (!SetOption(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kSocketBytes))
    SetOption(socket_, SOL_SOCKET, SO_RCVBUF, kSocketBytes);
  if (!SetOption(socket_, SOL_SOCKET, SO_TIMESTAMP, 1) ||
      !SetOption(socket_, SOL_NETLINK, NETLINK_NO_ENOBUFS, 1)) {
    return SystemError("setting up a LAN's queue");
  }
  return netlink::Ask(socket_, QueueSettings(), "a LAN needs the kernel's nfnetlink_queue");
}

void Router::Collect(Network& network, Instant now) {
  ports_.BeginBatch(now);
  std::array<std::array<char, kNoticeBytes>, kBatch> notices;
  std::array<iovec, kBatch> rooms{};
  std::array<mmsghdr, kBatch> headers{};
  for (std::size_t index = 0; index < kBatch; ++index) {
    rooms[index] = {notices[index].data(), kNoticeBytes};
    headers[index].msg_hdr = {.msg_iov = &rooms[index], .msg_iovlen = 1};
  }
  for (int count = kBatch; count == kBatch;) {
    count = ::recvmmsg(socket_, headers.data(), kBatch, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index)
      Admit({notices[index].data(), headers[index].msg_len}, network);
  }
}

void Router::Admit(std::string_view notice, Network& network) const {
  if (As<nlmsghdr>(notice).nlmsg_type == NLMSG_ERROR) return;
  notice.remove_prefix(sizeof(nlmsghdr) + sizeof(nfgenmsg));
  const auto id = As<nfqnl_msg_packet_hdr>(Find(notice, NFQA_PACKET_HDR)).packet_id;
  const auto port = be32toh(As<std::uint32_t>(Find(notice, NFQA_IFINDEX_INDEV)));
  const auto stamp = As<nfqnl_msg_packet_timestamp>(Find(notice, NFQA_TIMESTAMP));
  std::optional<Packet> packet =
      ports_.Address(AsBytes(Find(notice, NFQA_PAYLOAD)), static_cast<int>(port));
  if (!packet) return Drop({{Packet{.id = id}}});
  packet->id = id;
  network.Send(*std::move(packet), ports_.TimeOf(std::chrono::seconds(be64toh(stamp.sec)) +
                                                 std::chrono::microseconds(be64toh(stamp.usec))));
}

void Router::Deliver(std::span<const Packet> packets) const { Judge(packets, NF_ACCEPT); }

void Router::Drop(std::span<const Packet> packets) const { Judge(packets, NF_DROP); }

void Router::Judge(std::span<const Packet> packets, std::uint32_t verdict) const {
  while (!packets.empty()) {
    const std::span batch = packets.first(std::min(kBatch, packets.size()));
    packets = packets.subspan(batch.size());
    std::string verdicts;
    for (const Packet& packet : batch) {
      const nfqnl_msg_verdict_hdr header{htobe32(verdict), packet.id};
      verdicts +=
          Netfilter(NFNL_SUBSYS_QUEUE, NFQNL_MSG_VERDICT, Attribute(NFQA_VERDICT_HDR, Raw(header)));
    }
    HW_CHECK(::send(socket_, verdicts.data(), verdicts.size(), 0) >= 0);
  }
}

std::uint64_t Router::Overflowed() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  ::getsockopt(socket_, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
  return counts[SK_MEMINFO_DROPS];
}

}  // namespace headwater::wan
