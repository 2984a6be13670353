#include "mesh/sessions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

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
      const auto kept = std::ranges::find(addresses, state.addresses[state.finder->favourite()]);
      if (kept == addresses.end()) CloseOutbound(peer, "its hub_address changed");
      finder->Prefer(static_cast<MachineId>(kept - addresses.begin()));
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
  std::vector<std::size_t> missing(peers_.size());
  for (RegionId peer = 0; peer < peers_.size(); ++peer) {
    const auto meter = [&](const Connections& connections, WireUse& sum) {
      for (const auto& connection : connections) {
        const WireUse use = connection->TakeWireUse();
        sum += use;
        if (connection->control()) uses[peer].control += use;
      }
    };
    meter(peers_[peer].out, uses[peer].outbound);
    meter(peers_[peer].in, uses[peer].inbound);
    if (peer == self_ || greeter_.dismissed(peer)) continue;
    if (!HasLeft(peer)) {
      DialMissing(peer);
      missing[peer] =
          WantedConnections(peer) - std::min(WantedConnections(peer), peers_[peer].in.size());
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
  if (!state.out.empty() ||
      (state.leaves_at && std::ranges::count(traffic_.report().relayed, peer) > 0)) {
    state.reached_at = now_;
  }
  return state.leaves_at && now_ >= std::min(*state.leaves_at, state.reached_at + kGoneAfter);
}

void Sessions::KeepAlive() {
  std::size_t connections = 0;
  for (const Peer& peer : peers_) connections += peer.out.size();
  const Duration affordable = FromSeconds(static_cast<double>(connections) * kKeepAliveBytes /
                                          (kKeepAliveShare * traffic_.budget_bytes_per_s()));
  const auto bytes = static_cast<double>(StreamBytes({}, 0));
  for (const Peer& peer : peers_) {
    for (const auto& connection : peer.out) {
      // The peer's frames are charged here too, as Traffic never sees them.
      if (connection->KeepAlive(now_ - std::max(kLongestQuiet, affordable)))
        traffic_.Charge(bytes, bytes);
    }
  }
}

void Sessions::Report() {
  MeshReport report = traffic_.report();
  const auto none_has = [this](Connections Peer::*session) {
    return std::ranges::all_of(peers_, [&](const Peer& peer) { return (peer.*session).empty(); });
  };
  const auto members =
      std::ranges::count_if(peers_, [](const Peer& peer) { return !peer.leaves_at; });
  report.isolated = members > 1 && (none_has(&Peer::out) || none_has(&Peer::in));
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
