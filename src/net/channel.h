// A connection that carries frames over mutual TLS. A frame is a protobuf header and a raw body.
#pragma once

// clang-format off
#include <utility>  // Asio 1.22 uses std::exchange without including this.
#include <asio.hpp>
// clang-format on
#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "headwater/result.h"
#include "net/tls.h"

namespace headwater {

// A frame that claims more is refused before anything is allocated for it.
inline constexpr std::size_t kMaxHeaderBytes = std::size_t{16} << 20;
inline constexpr std::size_t kMaxBodyBytes = std::size_t{4} << 20;

// Fails unless `address` has the form "host:port".
Status CheckAddress(const std::string& address);
// Of "host", "host:port" or "[host]:port".
std::string HostOf(std::string_view address);
bool IsLoopback(const std::string& host);

// For each Listener. docs/reference.md adds up what they cost.
inline constexpr std::size_t kMaxPendingHandshakes = 256;
inline constexpr std::size_t kMaxSiteConnections = 16'000;
inline constexpr std::size_t kMaxConnectionsOfNamedSite = 5'000;

// Says when a handshake may begin. After kLater it is asked again, for a few seconds.
enum class Turn { kNow, kLater, kNever };
using Gate = std::function<Turn()>;

// Small packets pass any path that can carry IPv6, also one that drops larger ones without a word.
// A probed dial takes the largest if one passes each way, and else dials again with small ones.
enum class Packets { kProbed, kLargest, kSmall };
inline constexpr int kSmallSegmentBytes = 1200;

// Use a Channel only on its executor, with at most one Read and one Write under way. After any
// failure it is closed, and every later call fails. It fails at its next frame, either way, once
// the peer's credential is revoked or has expired. A side that takes a renewed credential proves it
// at its next frame, and the connection then goes by that one.
class Channel {
 public:
  // Connects to "host:port". Fails with kRefused if either side rejects the other's credential or
  // protocol version, and with kUnavailable if trying again may work. The peer must be a hub.
  static asio::awaitable<Result<std::shared_ptr<Channel>>> Dial(TlsContext tls, std::string address,
                                                                Duration timeout);
  // The same in the protocol that hubs' machines speak to each other.
  // If `gate` is given, it is asked once TCP has connected, and kNever fails with kCancelled.
  static asio::awaitable<Result<std::shared_ptr<Channel>>> DialAsHub(
      TlsContext tls, std::string address, Duration timeout, const Gate* gate = nullptr,
      Packets packets = Packets::kProbed);

  virtual ~Channel() = default;

  // Parses the next frame's header into `header`, and resizes `body` to hold its body.
  virtual asio::awaitable<Status> Read(google::protobuf::MessageLite& header, Bytes& body) = 0;
  // The same in two calls. Between them, the body takes none of this process's memory.
  virtual asio::awaitable<Status> ReadHeader(google::protobuf::MessageLite& header) = 0;
  virtual asio::awaitable<Status> ReadBody(Bytes& body) = 0;
  virtual asio::awaitable<Status> Write(const google::protobuf::MessageLite& header,
                                        ByteView body) = 0;
  // The next Write may leave its last bytes to the one after it, which must then follow at once.
  // Small frames share a packet that way.
  virtual void MoreFollows() = 0;
  virtual void Close() = 0;
  // Lowers or restores the limits on frames that have yet to arrive, also for a Read under way.
  virtual void LimitFrames(std::size_t header_bytes, std::size_t body_bytes) = 0;

  [[nodiscard]] virtual const Identity& peer() const = 0;
  // The same, or a later one that the peer has proved since. Only for the executor.
  [[nodiscard]] virtual const Identity& credential() const = 0;
  // For a dialer: the site_address that the cluster file has for the machine that answered, which a
  // gateway hides. Empty if that machine didn't say.
  [[nodiscard]] virtual const std::string& machine() const = 0;
  // Fails if the peer is of a removed region, or of none of the run's. A removed hub keeps its
  // links until it has left, but may ask for nothing.
  [[nodiscard]] virtual Status JudgeMember() const = 0;
  // As TlsContext::AdmitsSites. Until then, operators and hubs too may only ask for the status.
  [[nodiscard]] virtual Status KnowsWhoIsRevoked() const = 0;
  // As TlsContext::revocations.
  [[nodiscard]] virtual std::string revocations() const = 0;
  [[nodiscard]] virtual asio::any_io_executor executor() = 0;
  [[nodiscard]] virtual asio::ip::tcp::socket& socket() = 0;
};

// Accepts connections until it is destroyed. A peer that doesn't finish its handshake in time, or
// has no valid credential of this run, never reaches `on_channel`.
class Listener {
 public:
  // Each channel gets a strand of `io` as its executor, and `on_channel` runs on that strand. Port
  // 0 takes any free port. If `gate` is given, it is asked there too, once the peer has spoken.
  static Result<std::unique_ptr<Listener>> Open(
      asio::io_context& io, TlsContext tls, const std::string& address,
      std::function<void(std::shared_ptr<Channel>)> on_channel, Gate gate = {});

  // One that tells each caller `machine`, as in Channel::machine.
  static Result<std::unique_ptr<Listener>> OpenForSites(
      asio::io_context& io, TlsContext tls, const std::string& address, std::string machine,
      std::function<void(std::shared_ptr<Channel>)> on_channel);

  // One that only swaps revocations. It tells all other callers `why`, and to try again.
  static Result<std::unique_ptr<Listener>> OpenForRevocations(asio::io_context& io, TlsContext tls,
                                                              const std::string& address,
                                                              std::string why);

  virtual ~Listener() = default;

  [[nodiscard]] virtual std::uint16_t port() const = 0;
};

}  // namespace headwater
