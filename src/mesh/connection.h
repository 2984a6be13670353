// One connection between two hubs, driven by callbacks on the mesh's thread.
#pragma once

#include <functional>
#include <memory>

#include "mesh/item.h"
#include "mesh/tcp_socket.h"
#include "net/frame_loop.h"

namespace headwater {

class Connection : public FrameLoop<wire::Frame, wire::Frame> {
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

  Connection(Channel& channel, bool control, Handlers handlers);

  // Requires !full(). `owner` keeps `body` alive.
  void Send(wire::Frame frame, Blob owner = nullptr, ByteView body = {});
  // Sends an empty frame, which no handler sees, if it has been given none since `quiet_since`.
  // Returns whether it did.
  bool KeepAlive(Instant quiet_since);
  void Close() { Release()->Close(); }
  WireUse TakeWireUse() { return meter_.Take(channel().socket().native_handle()); }

  [[nodiscard]] bool control() const { return control_; }
  // Whether a chunk given to it now would leave soon.
  [[nodiscard]] bool has_room() const { return queued() == 0; }
  [[nodiscard]] bool full() const { return queued() >= kMaxPendingFrames; }

 private:
  static constexpr std::size_t kMaxPendingFrames = 64;

  Status OnFrame(const wire::Frame& frame, Bytes& body) override;
  asio::awaitable<void> OnWritten(const Frame& frame) override;
  void OnIdle() override { handlers_.on_room(); }
  void OnClosed(const Error& cause) override { handlers_.on_failure(cause); }

  bool control_;
  Handlers handlers_;
  WireMeter meter_;
  Instant sent_at_ = Clock::now();
};

}  // namespace headwater
