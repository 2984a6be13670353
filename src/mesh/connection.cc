#include "mesh/connection.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/check.h"
#include "net/coroutines.h"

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
  auto made = std::make_shared<Connection>(std::move(channel), control, std::move(handlers));
  Spawn(made->channel_->executor(), made->ReadAll(made));
  return made;
}

Connection::Connection(std::shared_ptr<Channel> channel, bool control, Handlers handlers)
    : channel_(std::move(channel)),
      control_(control),
      handlers_(std::move(handlers)),
      meter_(IsIpv6(channel_->socket())) {}

void Connection::Send(wire::Frame frame, Blob owner, ByteView body) {
  HW_CHECK(!full());
  sent_at_ = Clock::now();
  pending_.push_back({std::move(frame), std::move(owner), body});
  if (std::exchange(writing_, true)) return;
  Spawn(channel_->executor(), WriteAll(shared_from_this()));
}

bool Connection::KeepAlive(Instant quiet_since) {
  if (writing_ || sent_at_ > quiet_since) return false;
  Send({});
  return true;
}

asio::awaitable<void> Connection::ReadAll(std::shared_ptr<Connection> /*self*/) {
  wire::Frame frame;
  while (!closed_) {
    Bytes body;
    const Status status = co_await channel_->Read(frame, body);
    if (!status.ok()) Fail(status.error());
    const bool keeps_alive = body.empty() && frame.ByteSizeLong() == 0;
    if (!closed_ && !keeps_alive) handlers_.on_frame(*this, frame, std::move(body));
  }
}

asio::awaitable<void> Connection::WriteAll(std::shared_ptr<Connection> /*self*/) {
  while (!closed_ && !pending_.empty()) {
    const Pending& next = pending_.front();
    const Status status = co_await channel_->Write(next.frame, next.body);
    pending_.pop_front();
    if (!status.ok()) Fail(status.error());
    if (closed_ || !pending_.empty()) continue;
    std::error_code ignored;  // The reader reports a broken socket.
    co_await channel_->socket().async_wait(asio::socket_base::wait_write,
                                           asio::redirect_error(asio::use_awaitable, ignored));
  }
  writing_ = false;
  if (!closed_) handlers_.on_room();
}

void Connection::Fail(const Error& error) {
  if (closed_) return;
  Close();
  handlers_.on_failure(error);
}

void Connection::Close() {
  closed_ = true;
  channel_->Close();
}

}  // namespace headwater
