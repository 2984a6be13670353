// One stay at a hub: the control connection to its head, and a data connection to each other stripe
// that the rank uses. They end together.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/dial/hub_dialer.h"
#include "client/site/coded_vector.h"
#include "client/site/upload_pacer.h"
#include "client/site/weights.h"
#include "net/channel.h"
#include "proto/site.pb.h"

namespace headwater {

// Use it only on the thread of its channel.
class HubConnection : public std::enable_shared_from_this<HubConnection> {
 public:
  // `part` is an index into parts(), so 0 is the control connection.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual proto::Hello Hello() = 0;
    virtual proto::Heartbeat Heartbeat() = 0;
    // Known once a Welcome has been taken.
    [[nodiscard]] virtual const StripeParts& parts() const = 0;
    // False leaves a Model, and all that follows it, unread for now.
    [[nodiscard]] virtual bool TakesModel(std::size_t part) const = 0;
    // A failure ends the connection.
    virtual Status OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body) = 0;
    // It has been welcomed, and has reached every stripe that it needs.
    virtual void OnConnected() = 0;
    virtual void OnSent(std::uint64_t done_bytes, std::uint64_t total_bytes) = 0;
  };

  HubConnection(HubDialer& dialer, std::shared_ptr<Channel> control, Handler& handler);

  // Says Hello, and returns why the connection ended. The handler gets no call after that.
  asio::awaitable<Error> Serve();
  // The first reason is the one that counts.
  void End(Error reason);

  // Frames go ahead of chunks that are waiting.
  void Send(proto::FromSite frame);
  // It is made when its turn comes, so many calls send only one.
  void SendHeartbeat();
  // All the parts go at once.
  void SendChunks(std::shared_ptr<const CodedVector> vector);
  // Some runs of one part, as a stripe has asked for. The parts of one vector count as one upload.
  void SendPart(std::size_t part, std::shared_ptr<const CodedVector> vector, const Range& runs);
  // Asks TakesModel again.
  void WakeReaders();

 private:
  class Lane;  // The connection that carries one part.
  struct Upload;

  asio::awaitable<void> Dial(std::shared_ptr<Lane> lane, std::string machine);
  asio::awaitable<void> EndSoon(std::shared_ptr<HubConnection> self, Error reason);
  Status OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body);
  void OnLost(std::size_t part, const Error& cause);
  void Attach(const proto::Welcome& welcome);

  HubDialer& dialer_;
  Handler& handler_;
  std::shared_ptr<Channel> control_;
  std::vector<std::shared_ptr<Lane>> lanes_;  // Until it ends.
  std::vector<std::string> addresses_;        // Of the stripes.
  asio::steady_timer over_;
  Duration silence_;
  std::size_t undialed_ = 0;  // Of the lanes.
  bool answered_ = false;
  std::optional<Error> ended_;
  UploadPacer pacer_;
  std::weak_ptr<Upload> asked_for_;  // By stripes, while it is on its way.
  // Of the last upload.
  std::uint64_t upload_bytes_ = 0;
  Duration upload_took_{};
};

}  // namespace headwater
