#include "net/channel.h"

#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "net/acceptor.h"
#include "net/connect.h"
#include "net/coroutines.h"
#include "net/descriptors.h"
#include "net/revocation_swap.h"
#include "net/tls_channel.h"

namespace headwater {
namespace {

using Tcp = asio::ip::tcp;
using namespace std::chrono_literals;

constexpr Duration kHandshakeTimeout = 10s;
constexpr std::size_t kSiteHeaderQuotaBytes = 4 * kMaxHeaderBytes;
constexpr Duration kAcceptRetry = 100ms;
constexpr Duration kCrowdedPause = 50ms;
// While all places for handshakes are taken, further callers wait in the kernel's backlog: a herd
// of ranks that pushed each other out would never get in. But a flood must not fill the backlog, so
// the door waits only for as long as accepted peers have earned it.
constexpr Duration kFullPause = 2ms;
constexpr Duration kPatienceForAPeer = 20ms;
constexpr Duration kMostPatience = 1s;
constexpr Duration kWarningGap = 5s;
constexpr Duration kAskGateAgain = 20ms;
// A dialer soon gives up, and answering it would then be a waste.
constexpr Duration kLongestAtGate = 3s;

asio::awaitable<bool> PassGate(const Gate& gate) {
  asio::steady_timer pause(co_await asio::this_coro::executor);
  for (const Instant deadline = Clock::now() + kLongestAtGate; Clock::now() < deadline;) {
    if (const Turn turn = gate(); turn != Turn::kLater) co_return turn == Turn::kNow;
    pause.expires_after(kAskGateAgain);
    co_await pause.async_wait(asio::use_awaitable);
  }
  co_return false;
}

// Debian's installer gives a machine's own name the address 127.0.1.1.
void WarnIfHidden(const std::string& host, const asio::ip::address& address) {
  if (!address.is_loopback() || host == address.to_string() || host == "localhost") return;
  spdlog::warn("{} is {} here, which no other machine can reach; correct /etc/hosts", host,
               address.to_string());
}

Result<asio::ip::address> AwaitAddress(const std::string& host) {
  for (;; std::this_thread::sleep_for(Names::kPoll)) {
    const auto found = Names::System().Find(host);
    if (!found) continue;
    if (!found->ok()) return found->error();
    return (*found)->front();
  }
}

// One host commonly has a whole IPv6 /64.
asio::ip::address SourceOf(const asio::ip::address& address) {
  if (!address.is_v6() || address.to_v6().is_v4_mapped()) return address;
  auto bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + bytes.size() / 2, bytes.end(), 0);
  return asio::ip::address_v6(bytes);
}

// Shared by a Listener and its coroutines, which may outlive it.
class Door : public std::enable_shared_from_this<Door> {
 public:
  using OnChannel = std::function<void(std::shared_ptr<Channel>)>;

  Door(asio::io_context& io, TlsContext tls, Tcp::acceptor acceptor, OnChannel on_channel,
       Gate gate, std::string closed, std::string machine)
      : io_(io),
        tls_(std::move(tls)),
        acceptor_(std::move(acceptor)),
        on_channel_(std::move(on_channel)),
        gate_(std::move(gate)),
        machine_(std::move(machine)) {
    quotas_.closed = std::move(closed);
  }

  void Open() {
    asio::co_spawn(acceptor_.get_executor(), Accept(shared_from_this()), asio::detached);
  }

  // When this returns the port is free, and `on_channel` is not running and won't be called again.
  void Shut() {
    const std::scoped_lock lock(mutex_);
    open_ = false;
    std::error_code ignored;
    acceptor_.close(ignored);
    while (!pending_.empty()) Drop(pending_.begin());
  }

 private:
  struct Pending {
    std::weak_ptr<TlsChannel> channel;
    asio::ip::address source;
  };

  asio::awaitable<void> Accept(std::shared_ptr<Door> /*self*/) {
    asio::steady_timer pause(co_await asio::this_coro::executor);
    for (;;) {
      Tcp::socket socket(asio::make_strand(io_));
      std::error_code error;
      auto token = asio::redirect_error(asio::use_awaitable, error);
      auto accept = [&](auto handler) {
        const std::scoped_lock lock(mutex_);  // Shut may close the acceptor from another thread.
        acceptor_.async_accept(socket, std::move(handler));
      };
      co_await asio::async_initiate<decltype(token), void(std::error_code)>(accept, token);
      const std::optional<Duration> rest = Admit(std::move(socket), error);
      if (!rest) co_return;
      if (*rest > Duration::zero()) co_await Wait(pause, *rest);
      while (WaitsForAPlace()) co_await Wait(pause, kFullPause);
    }
  }

  bool WaitsForAPlace() {
    const std::scoped_lock lock(mutex_);
    if (pending_.size() < kMaxPendingHandshakes || patience_ < kFullPause) return false;
    patience_ -= kFullPause;
    return true;
  }

  // Returns how long to wait before the next, or nothing once the door is shut.
  std::optional<Duration> Admit(Tcp::socket socket, std::error_code error) {
    const std::scoped_lock lock(mutex_);
    if (!open_) return std::nullopt;
    if (error) {  // Out of descriptors, say.
      Warn("can't accept a connection: " + error.message());
      return kAcceptRetry;
    }
    CloseOnExec(socket.native_handle());
    const asio::ip::address from = socket.remote_endpoint(error).address();
    // After a pause, most of the backlog has long given up.
    if (error) return Duration::zero();
    // Only its handshake tells the operator from a site, so a few may borrow reserved descriptors.
    // The rest wait in the kernel's backlog, which takes none.
    const std::size_t most_borrowed = std::max<std::size_t>(ReservedDescriptors() / 8, 2);
    const bool borrows = IsReserved(socket.native_handle());
    const std::size_t most = std::min(borrows ? most_borrowed : SIZE_MAX, kMaxPendingHandshakes);
    while (pending_.size() >= most) Drop(LeastDeserving());
    const auto channel = std::make_shared<TlsChannel>(tls_, std::move(socket));
    pending_.push_back({channel, SourceOf(from)});
    asio::co_spawn(channel->executor(), Greet(shared_from_this(), channel, from), asio::detached);
    return borrows && pending_.size() >= most ? kCrowdedPause : Duration::zero();
  }

  asio::awaitable<void> Greet(std::shared_ptr<Door> /*self*/, std::shared_ptr<TlsChannel> channel,
                              asio::ip::address from) {
    channel->LimitHandshake(kHandshakeTimeout);
    if (gate_) co_await AwaitTurn(*channel);
    const Status status = co_await channel->Answer(quotas_, machine_);
    if (!Conclude(channel, status, from)) co_return;
    std::ignore = co_await AnswerSwap(tls_, channel);  // The dialer reports a failure.
  }

  // Closes the channel if its turn doesn't come.
  asio::awaitable<void> AwaitTurn(TlsChannel& channel) {
    std::error_code error;
    co_await channel.socket().async_wait(Tcp::socket::wait_read,
                                         asio::redirect_error(asio::use_awaitable, error));
    if (error || channel.socket().available(error) == 0) co_return;
    const Gate gate = [&] {
      const std::scoped_lock lock(mutex_);
      return open_ && !channel.closed() ? gate_() : Turn::kNever;
    };
    const bool passed = co_await PassGate(gate);
    if (!passed) channel.Close();
  }

  // Returns whether the peer is accepted, and came to swap revocations.
  bool Conclude(const std::shared_ptr<TlsChannel>& channel, const Status& status,
                const asio::ip::address& from) {
    const std::scoped_lock lock(mutex_);
    const auto is_ours = [&](const Pending& held) { return held.channel.lock() == channel; };
    if (std::erase_if(pending_, is_ours) == 0) return false;  // It was dropped.
    if (status.ok()) {
      patience_ = std::min(patience_ + kPatienceForAPeer, kMostPatience);
      if (channel->protocol() == kRevocationsProtocol) return true;
      on_channel_(channel);
    } else if (status.error().code == ErrorCode::kRefused) {
      Warn("refused a connection from " + from.to_string() + ": " + status.error().message);
    }
    return false;
  }

  // Of the source with the most handshakes, the oldest that is still silent, or else the oldest. So
  // a flood pushes out only its own.
  std::list<Pending>::iterator LeastDeserving() {
    std::map<asio::ip::address, std::size_t> counts;
    for (const Pending& held : pending_) ++counts[held.source];
    return std::ranges::max_element(pending_, {}, [&](const Pending& held) {
      const auto channel = held.channel.lock();
      return std::pair(counts[held.source], !channel || !channel->spoke());
    });
  }

  void Drop(std::list<Pending>::iterator held) {
    if (const auto channel = held->channel.lock()) {
      asio::post(channel->executor(), [channel] { channel->Close(); });
    }
    pending_.erase(held);
  }

  void Warn(const std::string& text) {
    if (Clock::now() < next_warning_) return;
    next_warning_ = Clock::now() + kWarningGap;
    spdlog::warn("{}", text);
  }

  asio::io_context& io_;
  TlsContext tls_;
  std::recursive_mutex mutex_;  // `on_channel` may destroy its Listener.
  Tcp::acceptor acceptor_;
  OnChannel on_channel_;
  Gate gate_;
  std::string machine_;
  std::list<Pending> pending_;
  TlsChannel::SiteQuotas quotas_{std::make_shared<Quota>(kMaxSiteConnections),
                                 std::make_shared<Quota>(kSiteHeaderQuotaBytes)};
  Duration patience_ = kMostPatience;
  bool open_ = true;
  Instant next_warning_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::shared_ptr<Door> door, std::uint16_t port)
      : door_(std::move(door)), port_(port) {
    door_->Open();
  }
  ~TlsListener() override { door_->Shut(); }

  [[nodiscard]] std::uint16_t port() const override { return port_; }

 private:
  std::shared_ptr<Door> door_;
  std::uint16_t port_;
};

}  // namespace

std::string HostOf(std::string_view address) {
  if (address.starts_with('[')) return std::string(address.substr(1, address.find(']') - 1));
  return std::string(address.substr(0, address.rfind(':')));
}

bool IsLoopback(const std::string& host) {
  asio::error_code error;
  return host == "localhost" || asio::ip::make_address(host, error).is_loopback();
}

Status CheckAddress(const std::string& address) {
  const auto parts = HostPort::Parse(address);
  return parts.ok() ? Status() : parts.error();
}

asio::awaitable<Result<std::shared_ptr<Channel>>> Channel::Dial(TlsContext tls, std::string address,
                                                                Duration timeout) {
  return DialFor(kSiteProtocol, std::move(tls), std::move(address), timeout, nullptr,
                 Packets::kProbed);
}

asio::awaitable<Result<std::shared_ptr<Channel>>> Channel::DialAsHub(
    TlsContext tls, std::string address, Duration timeout, const Gate* gate, Packets packets) {
  return DialFor(kHubProtocol, std::move(tls), std::move(address), timeout, gate, packets);
}

asio::awaitable<Result<std::shared_ptr<Channel>>> DialFor(std::string_view protocol, TlsContext tls,
                                                          std::string address, Duration timeout,
                                                          const Gate* gate, Packets packets) {
  const auto to = HostPort::Parse(address);
  if (!to.ok()) co_return to.error();
  std::ignore = tls.Refresh();  // If the file is half copied, say, the credential in hand serves.
  const auto failure = [&address](const Error& cause) {
    return Error{cause.code, "can't connect to " + address + ": " + cause.message};
  };
  // That list is all that keeps a site from a revoked hub.
  if (const Status list = tls.CheckListBeside(); !list.ok() && !MayOperate(tls.identity())) {
    co_return failure({ErrorCode::kUnavailable, list.error().message + "; copy that file again"});
  }
  const Instant deadline = Clock::now() + timeout;
  auto socket = co_await ConnectTcp(Names::System(), *to, deadline, packets);
  if (!socket.ok()) co_return failure(socket.error());
  const auto channel = std::make_shared<TlsChannel>(tls, *std::move(socket));
  if (gate != nullptr) {
    const bool passed = co_await PassGate(*gate);
    if (!passed) co_return failure({ErrorCode::kCancelled, "its turn did not come"});
  }
  channel->LimitHandshake(deadline - Clock::now());
  const Status status = co_await channel->Call(protocol, packets);
  if (status.ok()) co_return std::shared_ptr<Channel>(channel);
  if (channel->lost_probe()) {
    static std::once_flag warned;
    std::call_once(warned, [&] {
      spdlog::warn(
          "large packets don't reach {} and return, so it is dialled with small ones; check the "
          "path's MTU",
          address);
    });
    co_return co_await DialFor(protocol, tls, address, timeout, gate, Packets::kSmall);
  }
  Names::System().Rotate(to->host);
  co_return failure(status.error());
}

namespace {

Result<std::unique_ptr<Listener>> Listen(asio::io_context& io, TlsContext tls,
                                         const std::string& address, Door::OnChannel on_channel,
                                         Gate gate, std::string closed, std::string machine = "") {
  const auto at = HostPort::Parse(address);
  if (!at.ok()) return at.error();
  const std::string cannot = "can't listen on " + address + ": ";
  constexpr const char* kNotOwn =
      "; if others reach this machine at an address that isn't its own, as behind NAT, set "
      "hub_listen, site_listen or peer_listen in the cluster file";
  const auto own = AwaitAddress(at->host);
  if (!own.ok()) return Error{ErrorCode::kIo, cannot + own.error().message};
  WarnIfHidden(at->host, *own);
  try {
    // This constructor sets SO_REUSEADDR, so a restarted hub gets its port back at once.
    Tcp::acceptor acceptor = OpenAcceptor(asio::make_strand(io), Tcp::endpoint(*own, at->port));
    CloseOnExec(acceptor.native_handle());
    const std::uint16_t port = acceptor.local_endpoint().port();
    return std::unique_ptr<Listener>(std::make_unique<TlsListener>(
        std::make_shared<Door>(io, std::move(tls), std::move(acceptor), std::move(on_channel),
                               std::move(gate), std::move(closed), std::move(machine)),
        port));
  } catch (const std::system_error& failure) {
    const bool foreign = failure.code().value() == EADDRNOTAVAIL;
    return Error{ErrorCode::kIo, cannot + failure.code().message() + (foreign ? kNotOwn : "")};
  }
}

}  // namespace

Result<std::unique_ptr<Listener>> Listener::Open(
    asio::io_context& io, TlsContext tls, const std::string& address,
    std::function<void(std::shared_ptr<Channel>)> on_channel, Gate gate) {
  return Listen(io, std::move(tls), address, std::move(on_channel), std::move(gate), "");
}

Result<std::unique_ptr<Listener>> Listener::OpenForSites(
    asio::io_context& io, TlsContext tls, const std::string& address, std::string machine,
    std::function<void(std::shared_ptr<Channel>)> on_channel) {
  return Listen(io, std::move(tls), address, std::move(on_channel), {}, "", std::move(machine));
}

Result<std::unique_ptr<Listener>> Listener::OpenForRevocations(asio::io_context& io, TlsContext tls,
                                                               const std::string& address,
                                                               std::string why) {
  return Listen(io, std::move(tls), address, nullptr, {}, std::move(why));
}

}  // namespace headwater
