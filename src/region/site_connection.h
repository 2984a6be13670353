// The hub's end of one rank's connection: its frames, heartbeats and chunks.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/channel.h"
#include "proto/site.pb.h"
#include "region/model_feed.h"
#include "region/upload.h"

namespace headwater::regional {

// Its methods may be called from any thread. They take effect in order, and never wait.
class SiteConnection : public std::enable_shared_from_this<SiteConnection> {
 public:
  // Called on the channel's executor. The last call is OnReader or OnClosed.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnReader(ConnectionId id, std::shared_ptr<Channel> channel) = 0;
    virtual void OnHello(ConnectionId id, const proto::Hello& hello, const Identity& peer) = 0;
    virtual void OnHeard(ConnectionId id) = 0;
    // Any but a hello or a chunk.
    virtual void OnMessage(ConnectionId id, const proto::FromSite& message) = 0;
    virtual void OnUploaded(ConnectionId id, StagedPart part) = 0;
    virtual void OnModelSent(ConnectionId id) = 0;
    virtual void OnClosed(ConnectionId id, const std::string& reason) = 0;
  };

  SiteConnection(ConnectionId id, std::shared_ptr<Channel> channel, Duration silence,
                 BufferPool& pool, Owner& owner);

  void Start();
  // Goes ahead of a model's chunks.
  void Send(proto::ToSite message);
  // One at a time: wait for OnModelSent.
  void Stream(ModelFeed::Transfer transfer, std::vector<Range> holds);
  void Expect(Upload upload);
  // Sends the messages that are queued, and closes once the peer has, or after a while.
  void Finish();

 private:
  struct Outgoing {
    std::shared_ptr<const EncodedModel> model;
    std::vector<Range> holds;
    std::size_t next_chunk = 0;
  };

  template <typename Change>
  void Post(Change change);
  void Queue(proto::ToSite message);
  void Close(const std::string& reason);

  // Each holds `self` so that the connection outlives it.
  asio::awaitable<void> ReadLoop(std::shared_ptr<SiteConnection> self);
  asio::awaitable<void> WriteLoop(std::shared_ptr<SiteConnection> self);
  asio::awaitable<void> WatchLoop(std::shared_ptr<SiteConnection> self);
  Status Take(const proto::FromSite& message, Bytes& body);
  asio::awaitable<Status> WriteChunk();

  ConnectionId id_;
  std::shared_ptr<Channel> channel_;
  asio::any_io_executor executor_;
  Duration silence_;
  BufferPool& pool_;
  Owner& owner_;

  asio::steady_timer wake_writer_;
  asio::steady_timer watch_;
  std::deque<proto::ToSite> messages_;
  std::optional<Outgoing> outgoing_;
  std::optional<Upload> upload_;
  bool greeted_ = false;  // The hub's first frame is queued, so heartbeats may follow.
  bool finishing_ = false;
  bool refused_ = false;
  bool closed_ = false;
  // When to give up on a hello, a chunk or the peer's close, and on a write.
  Instant read_by_;
  Instant write_by_ = Instant::max();
};

}  // namespace headwater::regional
