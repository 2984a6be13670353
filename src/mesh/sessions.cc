#include "mesh/sessions.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>

#include "base/digest.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxInboundConnections = 128;
constexpr Duration kBusyTick = 4ms;
constexpr Duration kWarningGap = 5s;
// A removed region has this long to get its last work into a version.
constexpr Duration kTimeToLeave = 120s;
// If it is out of reach for this long, the ledger has closed its work, and its key must open
// nothing.
constexpr Duration kGoneAfter = 10s;
// Firewalls, NAT and proxies forget a quiet connection without a word to either end.
constexpr Duration kLongestQuiet = 2s;
// On a link too thin for that, keeping connections alive takes this share of the budget.
constexpr double kKeepAliveShare = 0.005;
// Each way: the packet that one side sends, and the acknowledgement of the other's.
constexpr double kKeepAliveBytes = 135;
// Credit already granted, and each socket's tuning, don't suit a budget that changes by more.
constexpr double kMostBudgetChange = 4;
// Sessions are numbered from a random start, so that feedback to an earlier boot is ignored.
constexpr std::uint32_t kSessionStarts = 1 << 20;

MachineId HeadOf(const wire::Hello& hello) {
  return hello.stripe() == 0 ? hello.machine() : hello.head();
}

}  // namespace

Sessions::Sessions(asio::io_context& io, const ClusterConfig& config, RegionId self,
                   MeshPlace place, TlsContext tls, Outputs outputs)
    : io_(io),
      self_(self),
      stripe_(place.stripe),
      outputs_(std::move(outputs)),
      greeter_(config, self, place, std::move(tls)),
      traffic_(config, self, *this, Clock::now()),
      timer_(io) {
  ListPeers(config);
  outputs_.on_link(traffic_.link());
  Report();
  WakeBy(Clock::now());
}

void Sessions::ListPeers(const ClusterConfig& config) {
  for (RegionId peer = 0; peer < config.regions.size(); ++peer) {
    const RegionConfig& region = config.regions[peer];
    if (peer == peers_.size()) {
      peers_.push_back({.name = region.name,
                        .out_session = static_cast<std::uint32_t>(RandomNonce() % kSessionStarts)});
    }
    Peer& state = peers_[peer];
    if (region.removed && !state.leaves_at) state.leaves_at = now_ + kTimeToLeave;
    std::vector<std::string> addresses;
    for (const MachineConfig& machine : region.machines) addresses.push_back(machine.hub_address);
    if (addresses == state.addresses) continue;
    auto finder = std::make_shared<Finder>(stripe_, config.stripes, addresses.size());
    if (state.finder) {
      // Nobody listens at a new address until that machine restarts, which ends its connections.
      const MachineId favourite = state.finder->favourite();
      const auto kept = std::ranges::find(addresses, state.addresses[favourite]);
      finder->Prefer(kept == addresses.end() ? favourite
                                             : static_cast<MachineId>(kept - addresses.begin()));
    }
    state.finder = std::move(finder);
    state.addresses = std::move(addresses);
  }
}

void Sessions::Reconfigure(const ClusterConfig& config) {
  const double before = traffic_.budget_bytes_per_s();
  greeter_.Reconfigure(config);
  traffic_.Reconfigure(config);
  ListPeers(config);
  const double change = traffic_.budget_bytes_per_s() / before;
  if (std::max(change, 1 / change) <= kMostBudgetChange) return;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) Close(peer, "the budget changed");
}

void Sessions::Submit(std::vector<Request> requests) {
  Handle([&] {
    for (Request& request : requests) {
      if (Item* item = std::get_if<Item>(&request)) {
        Add(std::move(*item));
      } else if (const auto* group = std::get_if<std::uint64_t>(&request)) {
        traffic_.Cancel(*group);
      } else if (const Share* share = std::get_if<Share>(&request)) {
        traffic_.SetShare(share->of_budget);
      } else if (auto* heads = std::get_if<CountedHeads>(&request)) {
        heads_ = std::move(*heads);
      } else if (const Working* working = std::get_if<Working>(&request)) {
        working_ = *working;
      } else {
        Reconfigure(*std::get<std::shared_ptr<const ClusterConfig>>(request));
      }
    }
  });
}

void Sessions::Add(Item item) {
  const RegionId target = item.target;
  if (target >= peers_.size() || greeter_.dismissed(target)) return;
  if (traffic_.Add(std::move(item)) || now_ < warn_at_) return;
  warn_at_ = now_ + kWarningGap;
  spdlog::warn("dropping traffic for '{}': its queue is full", peers_[target].name);
}

bool Sessions::HasRoom(RegionId peer, Path path) const {
  return peers_[peer].connections.HasRoom(path);
}

void Sessions::Carry(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) {
  peers_[peer].connections.Carry(path, std::move(frame), std::move(owner), body);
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
  std::vector<std::size_t> missing(peers_.size());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    uses[peer] = peers_[peer].connections.TakeUse();
    if (peer == self_ || greeter_.dismissed(peer)) continue;
    if (!HasLeft(peer)) {
      DialMissing(peer);
      missing[peer] = WantedConnections(peer) -
                      std::min(WantedConnections(peer), peers_[peer].connections.inbound());
    } else {
      greeter_.Dismiss(peer);
      Close(peer, "it was removed");
    }
  }
  traffic_.handshakes().Expect(missing);
  for (const RegionId peer : traffic_.Poll(uses)) Close(peer, "it stopped answering");
  KeepAlive();
  Report();
}

bool Sessions::HasLeft(RegionId peer) {
  Peer& state = peers_[peer];
  if (state.connections.outbound() > 0 ||
      (state.leaves_at && std::ranges::count(traffic_.report().relayed, peer) > 0)) {
    state.reached_at = now_;
  }
  return state.leaves_at && now_ >= std::min(*state.leaves_at, state.reached_at + kGoneAfter);
}

void Sessions::KeepAlive() {
  std::size_t connections = 0;
  for (const Peer& peer : peers_) connections += peer.connections.outbound();
  const Duration affordable = FromSeconds(static_cast<double>(connections) * kKeepAliveBytes /
                                          (kKeepAliveShare * traffic_.budget_bytes_per_s()));
  for (Peer& peer : peers_) {
    const std::size_t sent = peer.connections.KeepAlive(now_ - std::max(kLongestQuiet, affordable));
    // The peer's frames are charged here too, as Traffic never sees them.
    const auto bytes = static_cast<double>(sent * StreamBytes({}, 0));
    traffic_.Charge(bytes, bytes);
  }
}

void Sessions::Report() {
  MeshReport report = traffic_.report();
  const auto none_has = [this](auto count) {
    return std::ranges::none_of(peers_, count, &Peer::connections);
  };
  const auto members =
      std::ranges::count_if(peers_, [](const Peer& peer) { return !peer.leaves_at; });
  report.isolated =
      members > 1 && (none_has(&PeerConnections::outbound) || none_has(&PeerConnections::inbound));
  std::erase_if(report.unreachable,
                [this](RegionId peer) { return peers_[peer].leaves_at.has_value(); });
  greeter_.Describe(report);
  outputs_.on_report(std::move(report));
}

void Sessions::Close(RegionId peer, const std::string& cause) {
  CloseOutbound(peer, cause);
  CloseInbound(peer);
}

void Sessions::CloseOutbound(RegionId peer, const std::string& cause) {
  Peer& state = peers_[peer];
  if (state.connections.outbound() == 0) return;
  spdlog::info("lost the direct path to the hub of '{}': {}", state.name, cause);
  state.connections.CloseOutbound();
  traffic_.CloseOutbound(peer);
}

void Sessions::CloseInbound(RegionId peer) {
  peers_[peer].connections.CloseInbound();
  traffic_.CloseInbound(peer);
}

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
  for (const MachineId machine :
       state.finder->Due(now_, state.connections.outbound(), WantedConnections(peer),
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
    counted = counted || finder->BeginHandshake(machine, state.connections.outbound(),
                                                WantedConnections(peer));
    return counted ? AdmitHandshake() : Turn::kNever;
  };
  const Result<Greeted> greeted = co_await greeter_.Dial(peer, machine, &gate);
  if (counted) finder->EndHandshake(machine);
  if (finder != state.finder || greeter_.dismissed(peer)) co_return;
  Handle([&] { OnDialled(peer, machine, greeted); });
}

asio::awaitable<void> Sessions::Greet(std::shared_ptr<Channel> channel) {
  std::bitset<kMaxRegions> working = working_.regions;
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].connections.outbound() == 0) working.reset(peer);
  }
  const Result<Greeted> greeted = co_await greeter_.Accept(channel, working);
  if (greeted.ok() && !greeter_.dismissed(greeted->peer)) Handle([&] { OnAccepted(*greeted); });
}

// A region has one session for each stripe. A spare that can't hear its head calls as the head too,
// and the two hubs would take the sessions from each other until the spare has won. In a replica
// that needs a majority of the others, and elsewhere a whole model, which it could never fetch so.
bool Sessions::KeepsOut(RegionId peer, const wire::Hello& hello) const {
  const Peer& state = peers_[peer];
  const MachineId caller = HeadOf(hello);
  const auto found = heads_.find(peer);
  if (found == heads_.end() || state.connections.inbound() == 0 || caller == state.in_head)
    return false;
  const CountedHead& head = found->second;
  if (!head.votes) {
    // Only a session that this hub has dialled too is closed when it stops answering.
    if (state.connections.outbound() == 0 || state.in_boot != state.out_boot) return false;
    // The counted head prevails while it works, and otherwise its rival does.
    return head.machine != (head.works ? caller : state.in_head);
  }
  if (head.machine != state.in_head) return false;
  const MeshReport report = traffic_.report();
  std::size_t replicas = 0;
  std::size_t others = 0;
  for (const auto& [region, counted] : heads_) {
    if (!counted.votes) continue;
    ++replicas;
    if (region != peer && (region == self_ || peers_[region].connections.outbound() > 0 ||
                           std::ranges::count(report.relayed, region) > 0)) {
      ++others;
    }
  }
  return others <= replicas / 2;
}

void Sessions::OnDialled(RegionId peer, MachineId machine, const Result<Greeted>& greeted) {
  Peer& state = peers_[peer];
  if (!greeted.ok()) {
    const ErrorCode code = greeted.error().code;
    if (code == ErrorCode::kRefused || code == ErrorCode::kNotFound)
      state.finder->Avoid(machine, now_);
    return;
  }
  if (KeepsOut(peer, greeted->hello)) return;
  const bool opens = state.connections.outbound() == 0;
  if (opens) {
    state.finder->Prefer(machine);
    ++state.out_session;
    state.out_boot = greeted->hello.boot();
    traffic_.OpenOutbound(peer, state.out_session,
                          MinRoundTrip(greeted->channel->socket().native_handle()));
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
  auto connection = Connection::Start(greeted->channel, opens, traffic_.chunk_bytes(peer),
                                      {on_frame, [this] { Handle([] {}); }, on_failure});
  wire::Frame hello = greeter_.HelloFrame(state.out_session);
  hello.mutable_hello()->set_control(opens);
  connection->Send(std::move(hello));
  state.connections.AddOutbound(std::move(connection));
}

void Sessions::OnAccepted(const Greeted& greeted) {
  const RegionId peer = greeted.peer;
  const wire::Hello& hello = greeted.hello;
  Peer& state = peers_[peer];
  if (KeepsOut(peer, hello)) return;
  if (hello.boot() != state.in_boot || hello.session() > state.in_session) {
    CloseInbound(peer);
    if (hello.boot() != state.out_boot) CloseOutbound(peer, "it restarted");
    if (state.connections.outbound() == 0) state.finder->Prefer(hello.machine());
    state.in_boot = hello.boot();
    state.in_head = HeadOf(hello);
    state.in_session = hello.session();
    traffic_.OpenInbound(peer, hello.session());
  } else if (hello.session() < state.in_session || state.connections.inbound() == 0 ||
             state.connections.inbound() >= kMaxInboundConnections) {
    return;
  }
  const auto on_frame = [=, this](Connection& from, const wire::Frame& frame, Bytes body) {
    Handle([&] {
      peers_[peer].connections.OnHeard(from);
      const Status status = traffic_.OnFrame(peer, frame, std::move(body));
      if (status.ok()) return;
      spdlog::warn("from the hub of '{}': {}", peers_[peer].name, status.error().message);
      CloseInbound(peer);
    });
  };
  const auto on_failure = [=, this](const Error& /*error*/) {
    Handle([&] { CloseInbound(peer); });
  };
  state.connections.AddInbound(Connection::Start(
      greeted.channel, hello.control(), traffic_.chunk_bytes(peer), {on_frame, [] {}, on_failure}));
}

}  // namespace headwater
