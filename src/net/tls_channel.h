// The Channel that Dial and Listener make. Private to this folder.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "net/channel.h"
#include "net/openssl.h"

namespace headwater {

// OpenSSL reads straight from the non-blocking socket. It writes into a buffer, so that one system
// call sends many records and none can raise SIGPIPE.
class TlsChannel final : public Channel, public std::enable_shared_from_this<TlsChannel> {
 public:
  enum class Side { kDialer, kListener };

  TlsChannel(const TlsContext& tls, asio::ip::tcp::socket socket);

  // Closes the channel at the deadline, unless Handshake has succeeded by then.
  void LimitHandshake(Duration timeout);
  // The socket must be connected.
  asio::awaitable<Status> Handshake(Side side);

  asio::awaitable<Status> Read(google::protobuf::MessageLite& header, Bytes& body) override;
  asio::awaitable<Status> Write(const google::protobuf::MessageLite& header,
                                ByteView body) override;
  void Close() override;
  // Closes the channel. Returns the first cause that it was closed for.
  Error Fail(Error cause);

  [[nodiscard]] bool closed() const { return failure_.has_value(); }
  [[nodiscard]] const Identity& peer() const override { return peer_; }
  [[nodiscard]] asio::any_io_executor executor() override { return socket_.get_executor(); }
  [[nodiscard]] asio::ip::tcp::socket& socket() override { return socket_; }

 private:
  asio::awaitable<Status> Negotiate();
  Status IdentifyPeer();
  asio::awaitable<Status> Receive(std::span<std::byte> into);
  // After an OpenSSL call returned `result`: success if it only lacks input, else its failure.
  Status Diagnose(int result);
  void Encrypt(ByteView plain);
  asio::awaitable<Status> Flush();
  // Closes the channel if the wait fails.
  asio::awaitable<void> Wait(asio::socket_base::wait_type what);

  asio::ip::tcp::socket socket_;
  asio::steady_timer deadline_;
  Bytes ciphertext_;
  Owned<SSL, SSL_free> ssl_;
  Identity peer_;
  std::optional<Error> failure_;
  bool established_ = false;
  Bytes header_in_;
  Bytes header_out_;
  std::size_t bytes_since_yield_ = 0;
};

}  // namespace headwater
