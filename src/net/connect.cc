#include "net/connect.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <charconv>
#include <list>

#include "net/coroutines.h"

namespace headwater {
namespace {

using Tcp = asio::ip::tcp;

// As RFC 8305 recommends.
constexpr Duration kHeadStart = std::chrono::milliseconds(250);

// The attempts to reach one host. Their handlers keep it alive.
struct Race : std::enable_shared_from_this<Race> {
  explicit Race(const asio::any_io_executor& executor) : wake(executor) {}

  void Begin(const Tcp::endpoint& endpoint, Packets packets) {
    Tcp::socket& socket = sockets.emplace_back(wake.get_executor());
    if (socket.open(endpoint.protocol(), error)) return;
    CloseOnExec(socket.native_handle());
    if (packets == Packets::kSmall) {
      ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &kSmallSegmentBytes,
                   sizeof kSmallSegmentBytes);
    }
    ++running;
    socket.async_connect(endpoint, [self = shared_from_this(), &socket](std::error_code outcome) {
      --self->running;
      self->error = outcome;
      if (!outcome && self->winner == nullptr) self->winner = &socket;
      self->wake.cancel();
    });
  }

  // A reset, so that a paused listener doesn't answer every attempt when it wakes.
  void EndLosers() {
    for (Tcp::socket& socket : sockets) {
      if (&socket == winner) continue;
      std::error_code ignored;
      socket.set_option(asio::socket_base::linger(true, 0), ignored);
      socket.close(ignored);
    }
  }

  asio::steady_timer wake;
  std::list<Tcp::socket> sockets;
  Tcp::socket* winner = nullptr;
  std::size_t running = 0;
  std::error_code error;
};

Error Unavailable(std::string cause) { return {ErrorCode::kUnavailable, std::move(cause)}; }

}  // namespace

Result<HostPort> HostPort::Parse(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  if (colon != std::string::npos && colon > 0 && address.find('/') == std::string::npos) {
    HostPort parts{address.substr(0, colon)};
    if (parts.host.starts_with('[') && parts.host.ends_with(']')) {
      parts.host = parts.host.substr(1, parts.host.size() - 2);
    }
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon + 1, end, parts.port);
    if (parsed.ec == std::errc() && parsed.ptr == end) return parts;
  }
  return Error{ErrorCode::kInvalid, "'" + address + "' is not an address: write it as host:port"};
}

void CloseOnExec(int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

asio::awaitable<Result<Tcp::socket>> ConnectTcp(Names& names, HostPort to, Instant deadline,
                                                Packets packets) {
  const auto executor = co_await asio::this_coro::executor;
  const auto race = std::make_shared<Race>(executor);
  std::optional<Result<Names::Addresses>> found = names.Find(to.host);
  // A timer looks for the answer, so that the look-up's thread needs nothing of this executor.
  for (Duration pause = Names::kPoll; !found; found = names.Find(to.host)) {
    if (Clock::now() >= deadline) co_return Unavailable("the name server gave no answer in time");
    co_await Wait(race->wake, pause);
    pause = std::min(2 * pause, Names::kFresh / 8);
  }
  if (!found->ok()) co_return Unavailable(found->error().message);

  const Names::Addresses& addresses = **found;
  for (std::size_t next = 0; race->winner == nullptr && Clock::now() < deadline;) {
    if (next < addresses.size()) race->Begin({addresses[next++], to.port}, packets);
    const bool more = next < addresses.size();
    if (race->running == 0 && !more) co_return Unavailable(race->error.message());
    if (race->running == 0) continue;
    race->wake.expires_at(more ? std::min(deadline, Clock::now() + kHeadStart) : deadline);
    co_await Wait(race->wake);
  }
  race->EndLosers();
  if (race->winner == nullptr) co_return Unavailable("no answer in time");
  co_return std::move(*race->winner);
}

}  // namespace headwater
