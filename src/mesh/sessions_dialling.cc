// How sessions begin.
#include <spdlog/spdlog.h>

#include "mesh/sessions.h"
#include "net/coroutines.h"

namespace headwater {
namespace {

constexpr std::size_t kMaxInboundConnections = 128;

}  // namespace

Turn Sessions::AdmitHandshake() {
  bool admitted = false;
  Handle([&] { admitted = traffic_.AdmitHandshake(); });
  return admitted ? Turn::kNow : Turn::kLater;
}

void Sessions::Accept(std::shared_ptr<Channel> channel) {
  Spawn(io_.get_executor(), Greet(std::move(channel)));
}

void Sessions::DialMissing(RegionId peer) {
  const Peer& state = peers_[peer];
  HandshakeBudget& budget = traffic_.handshakes();
  for (const MachineId machine : state.finder->Due(now_, state.out.size(), WantedConnections(peer),
                                                   budget.DialsAllowed(peer, now_))) {
    budget.OnDial(peer, now_);
    Spawn(io_.get_executor(), Dial(peer, machine, state.finder));
  }
}

asio::awaitable<void> Sessions::Dial(RegionId peer, MachineId machine,
                                     std::shared_ptr<Finder> finder) {
  const Peer& state = peers_[peer];
  if (finder != state.finder) co_return;
  bool counted = false;
  const Gate gate = [&] {
    counted = counted || finder->BeginHandshake(machine, state.out.size(), WantedConnections(peer));
    return counted ? AdmitHandshake() : Turn::kNever;
  };
  const Result<Greeted> greeted = co_await greeter_.Dial(peer, machine, &gate);
  if (counted) finder->EndHandshake(machine);
  if (finder != state.finder || greeter_.dismissed(peer)) co_return;
  Handle([&] { OnDialled(peer, machine, greeted); });
}

asio::awaitable<void> Sessions::Greet(std::shared_ptr<Channel> channel) {
  const Result<Greeted> greeted = co_await greeter_.Accept(channel);
  if (greeted.ok() && !greeter_.dismissed(greeted->peer)) Handle([&] { OnAccepted(*greeted); });
}

void Sessions::OnDialled(RegionId peer, MachineId machine, const Result<Greeted>& greeted) {
  Peer& state = peers_[peer];
  if (!greeted.ok()) {
    const ErrorCode code = greeted.error().code;
    if (code == ErrorCode::kRefused || code == ErrorCode::kNotFound)
      state.finder->Avoid(machine, now_);
    return;
  }
  const bool opens = state.out.empty();
  if (opens) {
    state.finder->Prefer(machine);
    ++state.out_session;
    state.out_boot = greeted->hello.boot();
    traffic_.OpenOutbound(peer, state.out_session,
                          MinRoundTrip(greeted->channel->socket().native_handle()),
                          greeted->hello.unpacks());
    spdlog::info("has a direct path to the hub of '{}'", state.name);
  } else if (greeted->hello.boot() != state.out_boot) {
    // Another machine's late answer may be that of a process that has lost the stripe.
    if (machine == state.finder->favourite()) CloseOutbound(peer, "it restarted");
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
  state.out.push_back(Connection::Start(greeted->channel, opens, traffic_.chunk_bytes(peer),
                                        {on_frame, [this] { Handle([] {}); }, on_failure}));
  wire::Frame hello = greeter_.HelloFrame(state.out_session);
  hello.mutable_hello()->set_control(opens);
  state.out.back()->Send(std::move(hello));
}

void Sessions::OnAccepted(const Greeted& greeted) {
  const RegionId peer = greeted.peer;
  const wire::Hello& hello = greeted.hello;
  Peer& state = peers_[peer];
  if (hello.boot() != state.in_boot || hello.session() > state.in_session) {
    CloseInbound(peer);
    if (hello.boot() != state.out_boot) CloseOutbound(peer, "it restarted");
    if (state.out.empty()) state.finder->Prefer(hello.machine());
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
  state.in.push_back(Connection::Start(greeted.channel, hello.control(), traffic_.chunk_bytes(peer),
                                       {on_frame, [] {}, on_failure}));
}

}  // namespace headwater
