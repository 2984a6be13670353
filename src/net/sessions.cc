#include "net/sessions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBusyTick = 4ms;
// Attempts overlap, so a healed path isn't left to TCP's back-off.
constexpr Duration kDialGap = 350ms;
constexpr Duration kRefusedGap = 2s;
constexpr Duration kWarningGap = 5s;
constexpr std::size_t kMaxDialsAtOnce = 24;
constexpr double kSynBytes = 180;         // With its retransmissions.
constexpr double kHandshakeBytes = 1200;  // Certificates and hellos, each way.
constexpr std::size_t kMaxInboundConnections = 128;
// Sessions are numbered from a random start, so that feedback to an earlier boot is ignored.
constexpr std::uint32_t kSessionStarts = 1 << 20;

}  // namespace

Sessions::Sessions(asio::io_context& io, const ClusterConfig& config, RegionId self, TlsContext tls,
                   Outputs outputs)
    : io_(io),
      self_(self),
      outputs_(std::move(outputs)),
      greeter_(config, self, std::move(tls)),
      traffic_(config, self, *this, Clock::now()),
      timer_(io) {
  for (const RegionConfig& region : config.regions) {
    peers_.push_back({.name = region.name,
                      .out_session = static_cast<std::uint32_t>(RandomNonce() % kSessionStarts)});
  }
  outputs_.on_link(traffic_.link());
  WakeBy(Clock::now());
}

void Sessions::Accept(std::shared_ptr<Channel> channel) {
  asio::co_spawn(io_, Greet(std::move(channel)), asio::detached);
}

void Sessions::Submit(std::vector<Request> requests) {
  Handle([&] {
    for (Request& request : requests) {
      if (Item* item = std::get_if<Item>(&request)) {
        Add(std::move(*item));
      } else {
        traffic_.Cancel(std::get<std::uint64_t>(request));
      }
    }
  });
}

void Sessions::Add(Item item) {
  const RegionId target = item.target;
  if (traffic_.Add(std::move(item)) || now_ < warn_at_) return;
  warn_at_ = now_ + kWarningGap;
  spdlog::warn("dropping traffic for '{}': its queue is full", peers_[target].name);
}

Connection* Sessions::Choose(RegionId peer, Path path) const {
  const Peer& state = peers_[peer];
  if (path != Path::kBulk) {
    Connection* chosen = path == Path::kReply ? state.last_heard : state.out.front().get();
    return chosen == nullptr || chosen->full() ? nullptr : chosen;
  }
  const auto bulk = std::span(state.out).subspan(1);
  for (std::size_t tried = 0; tried < bulk.size(); ++tried) {
    Connection* candidate = bulk[(state.bulk_turn + tried) % bulk.size()].get();
    if (candidate->has_room()) return candidate;
  }
  return nullptr;
}

bool Sessions::HasRoom(RegionId peer, Path path) const { return Choose(peer, path) != nullptr; }

void Sessions::Carry(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) {
  Choose(peer, path)->Send(std::move(frame), std::move(owner), body);
  if (path == Path::kBulk) ++peers_[peer].bulk_turn;
}

void Sessions::Handle(const std::function<void()>& event) {
  now_ = Clock::now();
  traffic_.Advance(now_);
  event();
  traffic_.Pump();
  outputs_.on_link(traffic_.link());
  WakeBy(traffic_.waiting() ? std::min(poll_at_, now_ + kBusyTick) : poll_at_);
}

void Sessions::WakeBy(Instant at) {
  if (at >= wake_at_) return;
  wake_at_ = at;
  timer_.expires_at(at);
  timer_.async_wait([this, at](std::error_code cancelled) {
    if (cancelled) return;
    wake_at_ = Instant::max();
    Handle([&] {
      traffic_.NoteLag(now_ - at);
      if (now_ >= poll_at_) Poll();
    });
  });
}

void Sessions::Poll() {
  poll_at_ = now_ + Traffic::kPollGap;
  std::vector<Traffic::PeerUse> uses(peers_.size());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    for (const auto& connection : peers_[peer].out)
      uses[peer].outbound += connection->TakeWireUse();
    for (const auto& connection : peers_[peer].in) uses[peer].inbound += connection->TakeWireUse();
    if (peer != self_) DialMissing(peer);
  }
  for (const RegionId peer : traffic_.Poll(uses)) {
    CloseOutbound(peer, "it stopped answering");
    CloseInbound(peer);
  }
}

std::size_t Sessions::MissingConnections(RegionId peer) const {
  const Peer& state = peers_[peer];
  const std::size_t wanted = 1 + traffic_.bulk_connections(peer);
  return wanted - std::min(wanted, state.out.size() + state.handshakes);
}

void Sessions::DialMissing(RegionId peer) {
  Peer& state = peers_[peer];
  const bool answers = !state.out.empty() || state.handshakes > 0;
  const std::size_t dials = answers ? std::min(MissingConnections(peer), kMaxDialsAtOnce) : 1;
  if (dials == 0 || now_ < state.dial_at || !traffic_.MayDial()) return;
  state.dial_at = now_ + kDialGap;
  for (std::size_t dial = 0; dial < dials; ++dial) {
    traffic_.Charge(kSynBytes, 0);
    // Posted, so that an attempt that fails at once doesn't end inside this call.
    asio::post(io_, [peer, this] { asio::co_spawn(io_, Dial(peer), asio::detached); });
  }
}

// Attempts overlap only until TCP connects. Surplus handshakes would bury a hub that is slow.
asio::awaitable<void> Sessions::Dial(RegionId peer) {
  Peer& state = peers_[peer];
  bool counted = false;
  const std::function<bool()> proceed = [&] {
    counted = MissingConnections(peer) > 0;
    if (!counted) return false;
    if (state.handshakes++ == 0 && state.out.empty()) state.dial_at = now_;
    Handle([&] { traffic_.Charge(kHandshakeBytes, kHandshakeBytes); });
    return true;
  };
  const Result<Greeted> greeted = co_await greeter_.Dial(peer, &proceed);
  if (counted) --state.handshakes;
  Handle([&] { OnDialled(peer, greeted); });
}

asio::awaitable<void> Sessions::Greet(std::shared_ptr<Channel> channel) {
  Handle([&] { traffic_.Charge(kHandshakeBytes, kHandshakeBytes); });
  const Result<Greeted> greeted = co_await greeter_.Accept(channel);
  if (greeted.ok()) Handle([&] { OnAccepted(*greeted); });
}

void Sessions::OnDialled(RegionId peer, const Result<Greeted>& greeted) {
  Peer& state = peers_[peer];
  if (!greeted.ok()) {
    if (greeted.error().code == ErrorCode::kRefused) state.dial_at = now_ + kRefusedGap;
    return;
  }
  const bool opens = state.out.empty();
  if (opens) {
    ++state.out_session;
    state.out_boot = greeted->hello.boot();
    traffic_.OpenOutbound(peer, state.out_session,
                          MinRoundTrip(greeted->channel->socket().native_handle()));
    spdlog::debug("connected to the hub of '{}'", state.name);
  } else if (greeted->hello.boot() != state.out_boot) {
    CloseOutbound(peer, "it restarted");
    return;
  }
  const Path path = opens ? Path::kControl : Path::kBulk;
  const auto on_frame = [=, this](Connection& /*from*/, const wire::Frame& frame,
                                  const Bytes& /*body*/) {
    Handle([&] { traffic_.OnReply(peer, frame, path); });
  };
  const auto on_failure = [=, this](const Error& error) {
    Handle([&] { CloseOutbound(peer, error.message); });
  };
  state.out.push_back(Connection::Start(greeted->channel, traffic_.chunk_bytes(peer),
                                        {on_frame, [this] { Handle([] {}); }, on_failure}));
  state.out.back()->Send(greeter_.HelloFrame(state.out_session));
}

void Sessions::OnAccepted(const Greeted& greeted) {
  const RegionId peer = greeted.peer;
  const wire::Hello& hello = greeted.hello;
  Peer& state = peers_[peer];
  if (hello.boot() != state.in_boot || hello.session() > state.in_session) {
    CloseInbound(peer);
    if (hello.boot() != state.out_boot) CloseOutbound(peer, "it restarted");
    state.in_boot = hello.boot();
    state.in_session = hello.session();
    traffic_.OpenInbound(peer, hello.session());
  } else if (hello.session() < state.in_session || state.in.empty() ||
             state.in.size() >= kMaxInboundConnections) {
    return;
  }
  const auto on_frame = [=, this](Connection& from, const wire::Frame& frame, Bytes body) {
    Handle([&] {
      peers_[peer].last_heard = &from;
      const Status status = traffic_.OnFrame(peer, frame, std::move(body));
      if (status.ok()) return;
      spdlog::warn("from the hub of '{}': {}", peers_[peer].name, status.error().message);
      CloseInbound(peer);
    });
  };
  const auto on_failure = [=, this](const Error& /*error*/) {
    Handle([&] { CloseInbound(peer); });
  };
  state.in.push_back(Connection::Start(greeted.channel, traffic_.chunk_bytes(peer),
                                       {on_frame, [] {}, on_failure}));
}

void Sessions::CloseOutbound(RegionId peer, const std::string& cause) {
  Peer& state = peers_[peer];
  if (state.out.empty()) return;
  spdlog::info("lost the direct path to the hub of '{}': {}", state.name, cause);
  for (const auto& connection : std::exchange(state.out, {})) connection->Close();
  traffic_.CloseOutbound(peer);
}

void Sessions::CloseInbound(RegionId peer) {
  Peer& state = peers_[peer];
  for (const auto& connection : std::exchange(state.in, {})) connection->Close();
  state.last_heard = nullptr;
  traffic_.CloseInbound(peer);
}

}  // namespace headwater
