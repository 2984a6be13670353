// The life of one connection: it reads frames, writes those that are queued, ticks, and
// closes once, for one reason. Each protocol derives from it.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "base/awake_clock.h"
#include "base/ticks.h"
#include "net/channel.h"
#include "net/coroutines.h"

namespace headwater {

// Use it only on its executor, which is its channel's. It keeps itself alive from Start to Close,
// and calls no hook after OnClosed.
template <typename In, typename Out>
class FrameLoop : public std::enable_shared_from_this<FrameLoop<In, Out>> {
 public:
  struct Frame {
    Out header;
    ByteView body;
    std::shared_ptr<const void> owner;  // Keeps `body` alive.
  };

  explicit FrameLoop(const asio::any_io_executor& executor)
      : executor_(executor),
        reader_(executor, Instant::max()),
        writer_(executor, Instant::max()),
        ticker_(executor, Instant::max()) {}
  virtual ~FrameLoop() = default;

  // No hook runs inside this call. Frames may have been queued before.
  void Start(std::shared_ptr<Channel> channel) {
    channel_ = std::move(channel);
    if (closed_) return channel_->Close();
    Spawn(executor_, Read(this->shared_from_this()));
    Spawn(executor_, Write(this->shared_from_this()));
    Spawn(executor_, Tick(this->shared_from_this()));
  }

  void Queue(Frame frame) {
    if (closed_) return;
    if (queue_.empty()) moved_at_ = awake();
    queue_.push_back(std::move(frame));
    writer_.cancel();
  }

  // OnTick comes this often. The connection's clock starts again.
  void SetTick(Duration period) {
    period_ = period;
    clock_ = AwakeClock(Clock::now(), std::max(2 * period, AwakeClock::kLongestStep));
    heard_at_ = moved_at_ = {};
    ticker_.cancel();
  }

  // Asks Takes, and calls OnIdle, again.
  void Wake() {
    reader_.cancel();
    writer_.cancel();
  }

  void Close(const Error& cause) {
    if (closed_) return;
    if (const std::shared_ptr<Channel> channel = Release()) channel->Close();
    OnClosed(cause);
  }

  // Since its last frame, without this process's own pauses.
  Duration silent_for() { return awake() - heard_at_; }
  [[nodiscard]] bool closed() const { return closed_; }
  // It counts the frame that is being written.
  [[nodiscard]] std::size_t queued() const { return queue_.size(); }

 protected:
  // False leaves its body, and all that follows it, in the socket until Wake.
  virtual bool Takes(const In& /*header*/) { return true; }
  // May swap `body` for the buffer that this frame's body is to be read into.
  virtual void Place(const In& /*header*/, Bytes& /*body*/) {}
  // A failure closes the connection. The body may be moved from.
  virtual Status OnFrame(const In& header, Bytes& body) = 0;
  // The next write waits for it.
  virtual asio::awaitable<void> OnWritten(const Frame& /*frame*/) { co_return; }
  // Nothing is queued. Bulk that is queued here, a frame at a time, lets all else go ahead of it.
  virtual void OnIdle() {}
  virtual void OnTick() {}
  virtual void OnClosed(const Error& cause) = 0;

  // Ends the loop without OnClosed, and leaves the channel open. Only while it is not in use.
  std::shared_ptr<Channel> Release() {
    closed_ = true;
    Wake();
    ticker_.cancel();
    return channel_;
  }

  [[nodiscard]] const asio::any_io_executor& executor() const { return executor_; }
  [[nodiscard]] Channel& channel() const { return *channel_; }
  // The connection's clock.
  Duration awake() {
    clock_.Advance(Clock::now());
    return clock_.now();
  }
  Duration writing_for() { return queue_.empty() ? Duration() : awake() - moved_at_; }

 private:
  asio::awaitable<void> Read(std::shared_ptr<FrameLoop> /*self*/) {
    In header;
    Bytes body;
    while (!closed_) {
      Status status = co_await channel_->ReadHeader(header);
      while (status.ok() && !closed_ && !Takes(header)) {
        heard_at_ = awake();
        status = written_;
        if (status.ok()) co_await Wait(reader_);
      }
      if (status.ok() && !closed_) {
        Place(header, body);
        status = co_await channel_->ReadBody(body);
      }
      heard_at_ = awake();
      if (status.ok() && !closed_) status = OnFrame(header, body);
      if (!status.ok()) Close(status.error());
    }
  }

  // A failed write fails the reader too. That one closes, so that a refusal that it has already
  // read is the reason.
  asio::awaitable<void> Write(std::shared_ptr<FrameLoop> /*self*/) {
    while (!closed_) {
      if (queue_.empty()) OnIdle();
      if (closed_) break;
      if (queue_.empty()) {
        co_await Wait(writer_);
        continue;
      }
      const Frame& frame = queue_.front();
      if (queue_.size() > 1) channel_->MoreFollows();
      written_ = co_await channel_->Write(frame.header, frame.body);
      if (!written_.ok() || closed_) break;
      co_await OnWritten(frame);
      queue_.pop_front();
      moved_at_ = awake();
    }
    reader_.cancel();
  }

  asio::awaitable<void> Tick(std::shared_ptr<FrameLoop> /*self*/) {
    while (!closed_) {
      if (period_) ticker_.expires_at(NextTick(*period_));
      co_await Wait(ticker_);
      if (!closed_) OnTick();
    }
  }

  const asio::any_io_executor executor_;
  std::shared_ptr<Channel> channel_;
  // Cancelling these wakes the coroutines.
  asio::steady_timer reader_;
  asio::steady_timer writer_;
  asio::steady_timer ticker_;
  std::optional<Duration> period_;
  std::deque<Frame> queue_;
  Status written_;
  bool closed_ = false;
  AwakeClock clock_{Clock::now()};
  Duration heard_at_{};
  Duration moved_at_{};  // When the first frame in the queue got there.
};

}  // namespace headwater
