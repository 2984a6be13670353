#include "cli/serving/credential_keeper.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "cli/commands/credentials.h"
#include "net/revocation_swap.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 200ms;
constexpr Duration kSwapGap = 20s;
constexpr Duration kDialTimeout = 4s;
constexpr Duration kWarningGap = 24h;
// A machine that has just started may have missed something, so it tries this often without pause.
constexpr int kEagerTries = 8;

// The other machines of its own region, and every machine of the others.
std::vector<std::string> AddressesFor(const ClusterConfig& config, const std::string& own_region) {
  std::vector<std::string> addresses;
  for (const RegionConfig& region : config.regions) {
    if (region.removed || (region.name == own_region && region.machines.size() == 1)) continue;
    for (const MachineConfig& machine : region.machines) {
      addresses.push_back(machine.hub_address);
    }
  }
  return addresses;
}

}  // namespace

CredentialKeeper::CredentialKeeper(TlsContext tls, std::shared_ptr<const LiveConfig> live,
                                   const Path& data_dir)
    : tls_(std::move(tls)),
      live_(std::move(live)),
      others_(AddressesFor(*live_->get(), tls_.identity().region)),
      last_(tls_.health()) {
  if (const Status kept = KeepRevocationsIn(tls_, data_dir / kRevokedFile); !kept.ok()) {
    Warn(kept.error().message + "; run `headwater revoke DIR` to send the revocations again");
  }
  if (IsExposed(tls_.file())) {
    Warn(fmt::format("others may read the key in {0}: run `chmod 600 {0}`", tls_.file().string()));
  }
  Look();
  asio::co_spawn(io_, Watch(), asio::detached);
  if (!others_.empty()) asio::co_spawn(io_, Spread(), asio::detached);
  thread_ = std::jthread([this] { io_.run(); });
}

CredentialKeeper::~CredentialKeeper() { io_.stop(); }

asio::awaitable<void> CredentialKeeper::Watch() {
  for (asio::steady_timer pause(io_);;) {
    pause.expires_after(kLookGap);
    co_await pause.async_wait(asio::use_awaitable);
    Look();
  }
}

asio::awaitable<void> CredentialKeeper::Spread() {
  std::ranges::shuffle(others_, std::mt19937_64(RandomNonce()));
  asio::steady_timer pause(io_);
  for (std::size_t turn = 0, eager = kEagerTries;; ++turn) {
    const Status swapped =
        co_await SwapRevocations(tls_, others_[turn % others_.size()], kDialTimeout);
    eager = swapped.ok() || eager == 0 ? 0 : eager - 1;
    if (eager > 0) continue;
    pause.expires_after(kSwapGap);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

void CredentialKeeper::Look() {
  // Its own region's sites stay until the hub has left, so that they get their last verdicts.
  RefuseRemovedRegions(*live_->get(), tls_, tls_.identity().region);
  if (const Status refreshed = tls_.Refresh(); !refreshed.ok()) {
    Warn("ignoring " + refreshed.error().message);
  }
  const CredentialHealth health = tls_.health();
  if (health.own.issued_at != last_.own.issued_at) {
    spdlog::info("took a new credential, which lasts until {}", DateOf(health.own.expires_at));
  }
  if (health.revoked_holders != last_.revoked_holders) {
    spdlog::info("revocations are in force for {} holders", health.revoked_holders);
  }
  last_ = health;
  if (const Status own = tls_.Judge(health.own); !own.ok()) Warn(own.error().message);
  for (const Identity& holder : {health.own, health.soonest_peer.value_or(health.own)}) {
    const auto left = holder.expires_at - WallNow();
    if (left < 0s || left > kExpiryWarning) continue;
    Warn(fmt::format("the credential of {} expires on {}: renew it with `headwater issue`",
                     holder.Holder(), DateOf(holder.expires_at)));
  }
}

void CredentialKeeper::Warn(const std::string& text) {
  const Instant now = Clock::now();
  std::erase_if(warned_, [&](const auto& entry) { return now - entry.second > kWarningGap; });
  if (warned_.emplace(text, now).second) spdlog::warn("{}", text);
}

}  // namespace headwater
