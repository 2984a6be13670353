#include "mesh/connection.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/check.h"

namespace headwater {
namespace {

bool IsIpv6(const asio::ip::tcp::socket& socket) {
  std::error_code ignored;
  // A listener on [::] also takes IPv4, whose packets keep their shorter header.
  const asio::ip::address address = socket.local_endpoint(ignored).address();
  return address.is_v6() && !address.to_v6().is_v4_mapped();
}

}  // namespace

std::shared_ptr<Connection> Connection::Start(std::shared_ptr<Channel> channel, bool control,
                                              std::uint64_t chunk_bytes, Handlers handlers) {
  if (channel->socket().is_open() && !TuneForWan(channel->socket().native_handle(), chunk_bytes)) {
    static std::once_flag warned;
    std::call_once(warned, [] {
      spdlog::warn(
          "the kernel refuses BBR, so lossy links will be slow: load tcp_bbr and add it to "
          "net.ipv4.tcp_allowed_congestion_control");
    });
  }
  auto made = std::make_shared<Connection>(*channel, control, std::move(handlers));
  made->FrameLoop::Start(std::move(channel));
  return made;
}

Connection::Connection(Channel& channel, bool control, Handlers handlers)
    : FrameLoop(channel.executor()),
      control_(control),
      handlers_(std::move(handlers)),
      meter_(IsIpv6(channel.socket())) {}

void Connection::Send(wire::Frame frame, Blob owner, ByteView body) {
  HW_CHECK(!full());
  sent_at_ = Clock::now();
  Queue({std::move(frame), body, std::move(owner)});
}

bool Connection::KeepAlive(Instant quiet_since) {
  if (!has_room() || sent_at_ > quiet_since) return false;
  Send({});
  return true;
}

Status Connection::OnFrame(const wire::Frame& frame, Bytes& body) {
  const bool keeps_alive = body.empty() && frame.ByteSizeLong() == 0;
  if (!keeps_alive) handlers_.on_frame(*this, frame, std::exchange(body, {}));
  return {};
}

// It has room only once the kernel has.
asio::awaitable<void> Connection::OnWritten(const Frame& /*frame*/) {
  if (queued() > 1) co_return;
  std::error_code ignored;  // The reader reports a broken socket.
  co_await channel().socket().async_wait(asio::socket_base::wait_write,
                                         asio::redirect_error(asio::use_awaitable, ignored));
}

}  // namespace headwater
