#include "mesh/sessions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"
#include "mesh/standing.h"
#include "net/sending.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxInboundConnections = 128;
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
// A nap that would end just before a poll lasts until then, which saves a wake-up.
constexpr int kNapsOverSlack = 8;
// Sessions are numbered from a random start, so that feedback to an earlier boot is ignored.
constexpr std::uint32_t kSessionStarts = 1 << 20;

}  // namespace

Sessions::Sessions(asio::io_context& io, const ClusterConfig& config, RegionId self,
                   MeshPlace place, TlsContext tls, Outputs outputs)
    : io_(io),
      self_(self),
      place_(place),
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
    state.has_spares = region.machines.size() > config.stripes;
    std::vector<std::string> addresses;
    for (const MachineConfig& machine : region.machines) addresses.push_back(machine.hub_address);
    if (addresses == state.addresses) continue;
    auto finder = std::make_shared<Finder>(place_.stripe, config.stripes, addresses.size());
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
      } else if (const Order* order = std::get_if<Order>(&request)) {
        traffic_.Reorder(order->group, order->value);
      } else if (const Charge* charge = std::get_if<Charge>(&request)) {
        traffic_.Charge(charge->bytes);
      } else if (const Share* share = std::get_if<Share>(&request)) {
        traffic_.SetShare(share->of_budget);
      } else if (const Rank* rank = std::get_if<Rank>(&request)) {
        greeter_.SetRank(rank->value);
        if (peers_[self_].has_spares) traffic_.SetRank(rank->value);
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
  const Instant rested = now_ + traffic_.nap();
  WakeBy(traffic_.waiting() && rested + traffic_.nap() / kNapsOverSlack < poll_at_ ? rested
                                                                                   : poll_at_);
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
  MindRivals();
  std::vector<Traffic::PeerUse> uses(peers_.size());
  std::vector<std::size_t> missing(peers_.size());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    uses[peer] = peers_[peer].connections.TakeUse();
    peers_[peer].stuck = uses[peer].outbound.stuck;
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
  for (const auto& [peer, cause] : traffic_.Poll(uses)) Close(peer, cause);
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
  report.outranked_by = aside_ ? rivals_.BestRival(now_) : 0;
  report.isolated = !aside_ && members > 1 &&
                    (none_has(&PeerConnections::outbound) || none_has(&PeerConnections::inbound));
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const bool direct = peers_[peer].connections.outbound() > 0 || rivals_.Answers(peer, now_);
    if (direct ? peers_[peer].votes : std::ranges::count(report.relayed, peer) > 0) {
      report.voters.push_back(peer);
    }
    const PeerConnections& connections = peers_[peer].connections;
    const Standing standing = Standing::OfRank(rivals_.RankOf(peer));
    const bool tells = connections.outbound() > 0 && connections.inbound() > 0;
    if (peers_[peer].has_spares ? tells && standing.votes && standing.fit
                                : tells || std::ranges::count(report.relayed, peer) > 0) {
      report.steady.push_back(peer);
    }
    if (peers_[peer].leaves_at && peer != self_ && !greeter_.dismissed(peer) &&
        (direct || std::ranges::count(report.relayed, peer) > 0)) {
      report.lingering.push_back(peer);
    }
  }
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
  state.packets = state.stuck ? Packets::kSmall : Packets::kLargest;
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
  const Result<Greeted> greeted = co_await greeter_.Dial(peer, machine, &gate, state.packets);
  if (counted) finder->EndHandshake(machine);
  if (finder != state.finder || greeter_.dismissed(peer)) co_return;
  Handle([&] { OnDialled(peer, machine, greeted); });
}

asio::awaitable<void> Sessions::Greet(std::shared_ptr<Channel> channel) {
  const Result<Greeted> greeted =
      co_await greeter_.Accept(channel, std::bind_front(&Sessions::Brief, this));
  if (greeted.ok() && !greeter_.dismissed(greeted->peer)) Handle([&] { OnAccepted(*greeted); });
}

void Sessions::Brief(RegionId peer, wire::Hello& hello) {
  const PeerConnections& connections = peers_[peer].connections;
  hello.set_stands_aside(aside_);
  if (!peers_[peer].has_spares) return;
  Handle([&] {
    const Rivals::Holder holder =
        rivals_.HolderOf(peer, connections.outbound() > 0, connections.inbound() > 0, now_);
    hello.set_holder(holder.machine);
    hello.set_holder_rank(holder.rank);
    const Standing standing = Standing::OfRank(holder.rank);
    hello.set_head_works(standing.able && standing.fit && standing.has_sites);
    // An idle session outlasts a holder that is paused or gone.
    traffic_.CheckOn(peer);
  });
}

// One session that it kept would hide the other machine from that peer, and from its relays.
void Sessions::MindRivals() {
  const bool aside = rivals_.BestRival(now_) > greeter_.rank();
  if (std::exchange(aside_, aside) == aside) return;
  spdlog::info(aside ? "stands aside, as other regions have a better holder of this stripe"
                     : "no longer stands aside");
  for (RegionId peer = 0; peer < peers_.size() && aside; ++peer) Close(peer, "this stands aside");
}

void Sessions::OnDialled(RegionId peer, MachineId machine, const Result<Greeted>& greeted) {
  Peer& state = peers_[peer];
  if (!greeted.ok()) {
    const ErrorCode code = greeted.error().code;
    if (state.connections.outbound() == 0 && machine == state.finder->favourite()) {
      state.packets = Packets::kLargest;
    }
    if (code == ErrorCode::kRefused || code == ErrorCode::kNotFound)
      state.finder->Avoid(machine, now_);
    return;
  }
  const wire::Hello& answer = greeted->hello;
  const Standing standing = Standing::OfRank(answer.rank());
  state.votes = standing.votes && standing.fit;
  rivals_.OnAnswer(peer, answer.holder() == place_.machine ? 0 : answer.holder_rank(), now_);
  MindRivals();
  if (aside_) return state.finder->Rest(machine, now_ + Rivals::kAskEvery);
  const bool opens = state.connections.outbound() == 0;
  if (opens) {
    state.finder->Prefer(machine);
    ++state.out_session;
    state.out_boot = answer.boot();
    rivals_.OnOutbound(peer, {machine, answer.rank()});
    traffic_.OpenOutbound(peer, state.out_session,
                          SendingOf(greeted->channel->socket().native_handle()).least_round_trip);
    spdlog::info("has a direct path to the hub of '{}'", state.name);
  } else if (answer.boot() != state.out_boot) {
    // Another machine's late answer may be that of a process that has lost the stripe.
    if (machine == state.finder->favourite()) CloseOutbound(peer, "it restarted");
    return;
  }
  const Path path = opens ? Path::kControl : Path::kBulk;
  const auto on_frame = [=, this](Connection& /*from*/, const wire::Frame& frame,
                                  const Bytes& /*body*/) {
    Handle([&] {
      rivals_.OnReply(peer, frame.rank());
      traffic_.OnReply(peer, frame, path);
    });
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
  if (aside_) return;
  if (hello.boot() != state.in_boot || hello.session() > state.in_session) {
    CloseInbound(peer);
    if (hello.boot() != state.out_boot) CloseOutbound(peer, "it restarted");
    if (state.connections.outbound() == 0) state.finder->Prefer(hello.machine());
    state.in_boot = hello.boot();
    rivals_.OnInbound(peer, {hello.machine(), hello.rank()}, now_);
    state.in_session = hello.session();
    traffic_.OpenInbound(peer, hello.session());
  } else if (hello.session() < state.in_session || state.connections.inbound() == 0 ||
             state.connections.inbound() >= kMaxInboundConnections) {
    return;
  }
  const auto on_frame = [=, this](Connection& from, const wire::Frame& frame, Bytes body) {
    Handle([&] {
      peers_[peer].connections.OnHeard(from);
      rivals_.OnFrame(peer, frame.rank(), now_);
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
