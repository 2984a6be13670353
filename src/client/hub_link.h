// The connection to the hub, kept up for ever by a thread of its own.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <thread>

#include "client/coded_vector.h"
#include "net/channel.h"
#include "proto/site.pb.h"

namespace headwater {

// But for Start, Stop and Post, use it only on its own thread.
class HubLink {
 public:
  // Called on the link's thread.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual proto::Hello Hello() = 0;
    virtual proto::Heartbeat Heartbeat() = 0;
    // A failure ends the connection.
    virtual Status OnFrame(const proto::ToSite& frame, ByteView body) = 0;
    virtual void OnSent(std::uint64_t done_bytes, std::uint64_t total_bytes) = 0;
    // A connection ended or couldn't be made. Unless it is `for_good`, the link dials again.
    virtual void OnDisconnect(const Error& error, bool for_good) = 0;
  };

  HubLink(TlsContext tls, std::string address, Handler& handler);
  ~HubLink() { Stop(); }

  void Start();
  // No call to the handler comes after it.
  void Stop();
  void Post(std::function<void()> task) { asio::post(io_, std::move(task)); }

  // Both do nothing while there is no connection. Frames go ahead of chunks that are waiting.
  void Send(proto::FromSite frame);
  void SendChunks(std::shared_ptr<const CodedVector> vector);

  // Tells one connection from the next.
  [[nodiscard]] std::uint64_t connections() const { return connections_; }

 private:
  struct Connection;

  asio::awaitable<void> DialForEver();
  asio::awaitable<Error> Serve(std::shared_ptr<Channel> channel);
  asio::awaitable<void> Write(std::shared_ptr<Connection> connection);
  asio::awaitable<void> KeepAlive(std::shared_ptr<Connection> connection);
  Status OnFrame(Connection& connection, const proto::ToSite& frame, ByteView body);
  Error OnRefusal(const proto::Refusal& refusal);

  TlsContext tls_;
  std::string address_;
  Handler& handler_;
  asio::io_context io_{1};
  std::shared_ptr<Connection> connection_;
  std::uint64_t connections_ = 0;
  std::optional<Instant> name_in_use_since_;
  std::thread thread_;
};

}  // namespace headwater
