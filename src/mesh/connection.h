// One connection between two hubs, driven by callbacks on the mesh's thread.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "mesh/item.h"
#include "mesh/tcp_socket.h"
#include "net/channel.h"

namespace headwater {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // None is called after Close.
  struct Handlers {
    std::function<void(Connection&, const wire::Frame&, Bytes body)> on_frame;
    std::function<void()> on_room;
    std::function<void(const Error&)> on_failure;
  };

  // The hellos have been exchanged. About `chunk_bytes` may wait unsent in the kernel.
  static std::shared_ptr<Connection> Start(std::shared_ptr<Channel> channel, bool control,
                                           std::uint64_t chunk_bytes, Handlers handlers);

  Connection(std::shared_ptr<Channel> channel, bool control, Handlers handlers);

  // Requires !full(). `owner` keeps `body` alive.
  void Send(wire::Frame frame, Blob owner = nullptr, ByteView body = {});
  // Sends an empty frame, which no handler sees, if it has been given none since `quiet_since`.
  // Returns whether it did.
  bool KeepAlive(Instant quiet_since);
  void Close();
  WireUse TakeWireUse() { return meter_.Take(channel_->socket().native_handle()); }

  [[nodiscard]] bool control() const { return control_; }
  // Whether a chunk given to it now would leave soon.
  [[nodiscard]] bool has_room() const { return !writing_; }
  [[nodiscard]] bool full() const { return pending_.size() >= kMaxPendingFrames; }

 private:
  struct Pending {
    wire::Frame frame;
    Blob owner;
    ByteView body;
  };
  static constexpr std::size_t kMaxPendingFrames = 64;

  asio::awaitable<void> ReadAll(std::shared_ptr<Connection> self);
  asio::awaitable<void> WriteAll(std::shared_ptr<Connection> self);
  void Fail(const Error& error);

  std::shared_ptr<Channel> channel_;
  bool control_;
  Handlers handlers_;
  WireMeter meter_;
  std::deque<Pending> pending_;
  Instant sent_at_ = Clock::now();
  bool writing_ = false;
  bool closed_ = false;
};

}  // namespace headwater
