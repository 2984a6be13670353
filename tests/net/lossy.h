// Makes this process's sockets lose packets, without any privilege.
#pragma once

#include <gtest/gtest.h>
#include <linux/filter.h>

#include <array>
#include <filesystem>

#include "net/connect.h"

namespace headwater {

inline constexpr sock_filter kPacketLength = BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0);
inline constexpr sock_filter kRandomWord =
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM));

enum class LossAt { kListener, kDialers };

// The sockets that this process accepts at `address` from now on, or those that it has connected to
// there, lose the packets for which `measure` loads more than `most`.
inline void DropPackets(const std::string& address, sock_filter measure, std::uint32_t most,
                        LossAt at = LossAt::kListener) {
  std::array<sock_filter, 4> code{{measure, BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, most, 0, 1),
                                   BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, ~0U)}};
  const sock_fprog filter{code.size(), code.data()};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    asio::ip::tcp::endpoint listening;
    auto size = static_cast<socklen_t>(listening.capacity());
    const bool connected = ::getpeername(socket, listening.data(), &size) == 0;
    if (connected != (at == LossAt::kDialers)) continue;
    if (!connected && ::getsockname(socket, listening.data(), &size) != 0) continue;
    if (listening.port() != HostPort::Parse(address)->port) continue;
    ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
}

}  // namespace headwater
