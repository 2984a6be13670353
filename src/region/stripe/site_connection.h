// The hub's end of one rank's control or data connection: its frames, heartbeats and chunks.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/frame_loop.h"
#include "proto/site.pb.h"
#include "region/stripe/delivery.h"
#include "region/stripe/upload.h"

namespace headwater::regional {

// Its own methods may be called from any thread. They take effect in order, and never wait.
class SiteConnection : public FrameLoop<proto::FromSite, proto::ToSite> {
 public:
  // Called on the channel's executor. The first call is OnReader, which is also the last, or
  // OnFirst. The last is OnClosed.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnReader(std::shared_ptr<Channel> channel) = 0;
    // A Hello or an Attach. The connection closes after a while unless it is told to Stay.
    virtual void OnFirst(const std::shared_ptr<SiteConnection>& connection,
                         const proto::FromSite& message, const Identity& peer) = 0;
    // For each frame of a control connection, and now and then in a data connection's upload.
    virtual void OnHeard(ConnectionId /*id*/) {}
    // Only for a control connection. No chunk is a message.
    virtual void OnMessage(ConnectionId /*id*/, const proto::FromSite& /*message*/) {}
    virtual void OnRenewed(ConnectionId /*id*/, const Identity& /*credential*/) {}
    virtual void OnClosed(ConnectionId id, const std::string& reason) = 0;
  };
  struct Outgoing {
    Delivery delivery;
    std::function<void()> on_sent;
    std::optional<proto::ToSite> header;  // It goes in one packet with the first chunk.
  };
  struct Incoming {
    Upload upload;
    std::function<void(StagedPart)> on_uploaded;
    // If set, it gets the chunks before the last as they come, and nothing while one is arriving.
    std::function<void(StagedPart)> on_progress;
  };

  // It holds `slot` for as long as it lives.
  SiteConnection(ConnectionId id, Channel& channel, Duration silence, BufferPool& pool,
                 Owner& owner, std::shared_ptr<void> slot);

  [[nodiscard]] ConnectionId id() const { return id_; }
  // Whether the kernel holds bytes for it. Just as it closes, the answer may be wrong.
  [[nodiscard]] bool has_unread() const;

  void Stay();
  // Goes ahead of a model's chunks.
  void Send(proto::ToSite message);
  // One of each at a time. Their callbacks run on the channel's executor.
  void Stream(Outgoing outgoing);
  void Expect(Incoming incoming);
  // Sends the messages that are queued, and closes once the peer has, or after a while.
  void Finish();

 private:
  template <typename Change>
  void Post(Change change);
  void LimitFrames();
  void AllowTime();
  void Drop(const std::string& reason);

  bool Takes(const proto::FromSite& message) override;
  void Place(const proto::FromSite& message, Bytes& body) override;
  Status OnFrame(const proto::FromSite& message, Bytes& body) override;
  void OnIdle() override;
  void OnTick() override;
  void OnClosed(const Error& cause) override;
  void TakeFirst(const proto::FromSite& message);
  Status TakeChunk(const proto::Chunk& chunk, Bytes& body);
  void QueueChunk(Outgoing& outgoing);

  ConnectionId id_;
  int descriptor_;
  Duration silence_;
  BufferPool& pool_;
  Owner& owner_;
  std::shared_ptr<void> slot_;

  std::optional<Outgoing> outgoing_;
  std::optional<Incoming> incoming_;
  bool inside_chunk_ = false;  // Its body is on its way in.
  WallTime credential_of_{};   // Its date, as the owner knows it.
  bool greeted_ = false;
  bool data_only_ = false;
  bool was_uploading_ = false;  // At the last tick.
  bool welcomed_ = false;       // Heartbeats may follow.
  bool finishing_ = false;
  bool refused_ = false;
  Instant ticked_at_ = Clock::now();
  Duration read_by_;  // When to give up on a hello, a chunk or the peer's close.
};

}  // namespace headwater::regional
