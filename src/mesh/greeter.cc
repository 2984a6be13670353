#include "mesh/greeter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"
#include "mesh/hello.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 4s;
constexpr Duration kLogGap = 60s;
// A peer that is still refused has been dialled, or has dialled, within this time.
constexpr Duration kRefusalLasts = 8s;
constexpr std::size_t kMaxRecentRefusals = 256;

}  // namespace

Greeter::Greeter(const ClusterConfig& config, RegionId self, MeshPlace place, TlsContext tls)
    : config_(config), self_(self), place_(place), tls_(std::move(tls)), boot_(RandomNonce()) {
  for (RegionId region = 0; region < config.regions.size(); ++region) {
    if (config.regions[region].removed) Dismiss(region);
  }
}

void Greeter::Reconfigure(const ClusterConfig& config) { config_ = config; }

wire::Frame Greeter::HelloFrame(std::uint32_t session) const {
  wire::Frame frame;
  wire::Hello& hello = *frame.mutable_hello() = HelloFor(config_);
  hello.set_boot(boot_);
  hello.set_session(session);
  hello.set_stripe(place_.stripe);
  hello.set_machine(place_.machine);
  hello.set_rank(rank_);
  return frame;
}

asio::awaitable<Result<Greeted>> Greeter::Dial(RegionId peer, MachineId machine, const Gate* gate,
                                               Packets packets) {
  // Copies, since the file may be read again while this waits.
  const std::string name = config_.regions[peer].name;
  const std::string address = config_.regions[peer].machines[machine].hub_address;
  const Instant began = Clock::now();
  const auto channel = co_await Channel::DialAsHub(tls_, address, kTimeout, gate, packets);
  if (!channel.ok()) {
    const ErrorCode code = channel.error().code;
    if (code == ErrorCode::kUnavailable || code == ErrorCode::kCancelled) co_return channel.error();
    co_return Refuse(name, channel.error().message);
  }
  if (const std::string& found = (*channel)->peer().region; found != name) {
    co_return Refuse(name, fmt::format("the hub at {} is that of '{}', not '{}': correct its "
                                       "hub_address",
                                       address, found, name));
  }
  Result<Greeted> greeted = co_await Hear(peer, *channel);
  if (!greeted.ok()) co_return greeted;
  twins_.OnAnswer({peer, greeted->hello.machine()}, greeted->hello.boot(), began);
  called_twin_by_.erase(peer);
  if (greeted->hello.twin() == boot_) called_twin_by_.insert(peer);
  co_return greeted;
}

asio::awaitable<Result<Greeted>> Greeter::Accept(std::shared_ptr<Channel> channel, Brief brief) {
  const std::string name = channel->peer().region;
  if (channel->peer().role != Role::kHub) {
    co_return Refuse("a site of " + name, "a site of '" + name +
                                              "' dialled the hub_address: sites must dial the "
                                              "site_address");
  }
  const auto peer = static_cast<RegionId>(
      std::ranges::find(config_.regions, name, &RegionConfig::name) - config_.regions.begin());
  const bool listed = peer < config_.regions.size() && peer != self_;
  wire::Frame frame;
  if (listed && !dismissed(peer)) {
    frame = HelloFrame(0);
    frame.mutable_hello()->set_twin(twins_.twin_of(peer));
    brief(peer, *frame.mutable_hello());
  } else {
    frame.set_refusal(listed ? wire::REMOVED : wire::UNLISTED);
  }
  const Status status = co_await channel->Write(frame, ByteView());
  if (!frame.has_hello()) {
    co_return Refuse(name, fmt::format("refused a hub of '{}', which {}", name,
                                       listed ? "has removed = true in the cluster file; stop it"
                                              : "is no other region of the cluster file; if it was "
                                                "added, copy the new file here"));
  }
  if (!status.ok()) co_return status.error();
  Result<Greeted> greeted = co_await Hear(peer, channel);
  if (!greeted.ok() || greeted->hello.machine() >= config_.regions[peer].machines.size() ||
      !twins_.OnCall({peer, greeted->hello.machine()}, greeted->hello.boot(), Clock::now())) {
    co_return greeted;
  }
  co_return Refuse(name, fmt::format("refused a second process that serves as '{}', since the "
                                     "first still answers at its hub_address; stop one of them",
                                     name));
}

asio::awaitable<Result<Greeted>> Greeter::Hear(RegionId peer, std::shared_ptr<Channel> channel) {
  asio::steady_timer deadline(channel->executor(), kTimeout);
  deadline.async_wait([channel](std::error_code cancelled) {
    if (!cancelled) channel->Close();
  });
  wire::Frame frame;
  Bytes body;
  const Status status = co_await channel->Read(frame, body);
  if (!status.ok()) co_return status.error();
  const std::string& name = config_.regions[peer].name;
  if (frame.refusal() != wire::NO_REFUSAL) {
    co_return Refuse(
        name,
        fmt::format("the hub of '{}' refuses this one: its cluster file {} '{}'; give every "
                    "hub the same cluster file",
                    name, frame.refusal() == wire::REMOVED ? "has removed = true on" : "lacks",
                    config_.regions[self_].name));
  }
  if (const std::string conflict = Conflict(config_, frame.hello()); !conflict.empty()) {
    co_return Refuse(name, fmt::format("refused the hub of '{}': {}; give every hub the same "
                                       "cluster file",
                                       name, conflict));
  }
  if (frame.hello().stripe() != place_.stripe) {
    co_return Error{ErrorCode::kNotFound, "it holds another stripe"};
  }
  if (frame.hello().stands_aside()) co_return Error{ErrorCode::kNotFound, "it stands aside"};
  co_return Greeted{peer, channel, frame.hello()};
}

Error Greeter::Refuse(const std::string& peer, const std::string& cause) {
  ++refusals_;
  const Instant now = Clock::now();
  std::erase_if(recent_, [&](const auto& entry) { return now - entry.second.logged_at > kLogGap; });
  if (recent_.size() < kMaxRecentRefusals) {
    const auto [entry, fresh] = recent_.try_emplace({peer, cause}, Refusal{.logged_at = now});
    entry->second.last_at = now;
    if (fresh) spdlog::error("{}", cause);
  }
  return {ErrorCode::kRefused, cause};
}

void Greeter::Describe(MeshReport& report) const {
  report.refusals = refusals_;
  report.twin = 2 * called_twin_by_.size() > config_.regions.size() - dismissed_.size() - 1;
  for (const auto& [key, refusal] : recent_) {
    if (Clock::now() - refusal.last_at > kRefusalLasts) continue;
    report.refused.push_back({key.first, key.second});
  }
}

}  // namespace headwater
