// An ordered, reliable connection between two machines of a region. src/proto/peer.proto has its
// frames.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "hub/machines/yielding_pace.h"
#include "net/frame_loop.h"
#include "proto/peer.pb.h"

namespace headwater {

// It lives on an io_context with one thread, which does nothing slow, so heartbeats flow whatever
// the hub's other threads do. Its own methods may be called from any thread. Once ended, it stays
// so.
class PeerLink : public FrameLoop<proto::PeerPiece, proto::PeerPiece> {
 public:
  // Called on the link's thread, so it must not wait. A failure ends the link.
  using Receiver = std::function<Status(proto::PeerFrame frame)>;

  // A link that has sent nothing for this long sends an empty frame, if the other side bears
  // `silence`.
  static constexpr Duration HeartbeatOf(Duration silence) { return silence / 10; }
  // Past this many bytes that wait in either direction, the link ends.
  static constexpr std::uint64_t kMaxQueuedBytes = std::uint64_t{256} << 20;

  // Both end the link after `silence` without a frame, not counting this process's own pauses, and
  // if the other side has any credential but that of this region's hub.
  static std::shared_ptr<PeerLink> Dial(asio::io_context& io, const TlsContext& tls,
                                        const std::string& address, Duration silence);
  static std::shared_ptr<PeerLink> Accept(asio::io_context& io, const TlsContext& tls,
                                          std::shared_ptr<Channel> channel, Duration silence);

  // From now on, or from the end of its dial, it bears this much silence.
  void Bear(Duration silence) { patience_ = silence; }
  // The other side bears this much.
  void BeatFor(Duration silence) { heartbeat_ = HeartbeatOf(silence); }
  // From now on, what it sends gives way to all else on its path.
  void Yield();
  void Send(const proto::PeerFrame& frame);
  // Frames wait while there is no receiver. When this returns, the one before is not running. A
  // receiver may not call it.
  void Receive(Receiver receiver);
  // The next frame, for a caller that polls while there is no receiver.
  std::optional<proto::PeerFrame> Next();
  // Tells the other side why, and ends.
  void Refuse(const std::string& cause);
  void End(const Error& cause);

  // kRefused if the other side refused this one.
  [[nodiscard]] std::optional<Error> ended() const;

 private:
  struct Parcel {
    proto::PeerFrame frame;
    std::uint64_t bytes = 0;
  };

  PeerLink(asio::io_context& io, const TlsContext& tls, Duration silence);

  template <typename Change>
  void Post(Change change) {
    asio::post(executor(), [self = shared_from_this(), change = std::move(change)] { change(); });
  }
  asio::awaitable<void> Connect(std::shared_ptr<FrameLoop> self, std::string address);
  void Begin(std::shared_ptr<Channel> channel);
  void QueuePieces(const std::shared_ptr<const std::string>& body);
  void Pace();
  void Deliver(std::optional<Parcel> arrived);

  Status OnFrame(const proto::PeerPiece& header, Bytes& piece) override;
  asio::awaitable<void> OnWritten(const Frame& frame) override;
  void OnTick() override;
  void OnClosed(const Error& cause) override { End({ErrorCode::kUnavailable, cause.message}); }

  const TlsContext tls_;
  const Duration silence_;
  std::atomic<Duration> patience_ = silence_;
  std::atomic<Duration> heartbeat_ = HeartbeatOf(silence_);

  // Only for the link's thread.
  std::string arriving_;  // The pieces of a frame so far.
  bool refused_ = false;
  Instant sent_at_;
  std::optional<YieldingPace> pace_;
  Instant paced_at_;
  std::uint64_t acknowledged_bytes_ = 0;  // By then.

  std::atomic<std::uint64_t> outbox_bytes_ = 0;

  std::mutex receiver_mutex_;
  Receiver receiver_;
  std::deque<Parcel> inbox_;
  std::uint64_t inbox_bytes_ = 0;

  mutable std::mutex ended_mutex_;
  std::optional<Error> ended_;
};

}  // namespace headwater
