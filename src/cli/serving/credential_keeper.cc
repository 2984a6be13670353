#include "cli/serving/credential_keeper.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "base/try.h"
#include "cli/commands/credentials.h"
#include "cli/disks/kept_text.h"
#include "net/revocation_swap.h"
#include "store/expected_files.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 200ms;
constexpr Duration kSwapGap = 20s;
constexpr Duration kDialTimeout = 4s;
constexpr Duration kWarningGap = 24h;
// A machine that starts may have missed something. Its sites wait this long for it to ask.
constexpr Duration kLongestHold = 2s;
// After a failure it tries this many more machines without a pause.
constexpr std::size_t kEagerTries = 8;

struct Machine {
  std::string address;
  bool of_other_region = false;
};

// A few at random. If `away`, those of other regions come first, since its own may have been away
// with it. Spares don't answer there, so they come last.
std::vector<Machine> MachinesToAsk(const ClusterConfig& config, const std::string& own_region,
                                   bool away) {
  std::array<std::vector<Machine>, 3> ranks;
  for (const RegionConfig& region : config.regions) {
    const bool own = region.name == own_region;
    if (region.removed || (own && region.machines.size() == 1)) continue;
    for (std::size_t id = 0; id < region.machines.size(); ++id) {
      const std::size_t rank = id >= config.stripes ? 2 : static_cast<int>(own && away);
      ranks.at(rank).push_back({region.machines[id].hub_address, !own});
    }
  }
  std::vector<Machine> machines;
  for (std::vector<Machine>& rank : ranks) {
    std::ranges::shuffle(rank, std::mt19937_64(RandomNonce()));
    machines.insert(machines.end(), rank.begin(), rank.end());
  }
  machines.resize(std::min(machines.size(), kEagerTries));
  return machines;
}

// A second copy that can't be made is done without, as where DIR is read-only. One that is out of
// date would later pass for whole.
Status Save(const Path& first, const Path& second, const std::string& text) {
  HW_TRY(WriteKeptText(first, text));
  NoteExpected(FileSystem::Real(), first);
  Status copied = WriteKeptText(second, text);
  if (copied.ok() || Exists(second)) return copied;
  spdlog::warn("the revocations have no second copy: {}", copied.error().message);
  return {};
}

}  // namespace

CredentialKeeper::CredentialKeeper(TlsContext tls, std::shared_ptr<const LiveConfig> live,
                                   Path data_dir, const Path& second_copy)
    : tls_(std::move(tls)),
      live_(std::move(live)),
      data_dir_(std::move(data_dir)),
      last_(tls_.health()) {
  const Path first_copy = data_dir_ / kRevokedFile;
  tls_.DoubtRevocations("it is starting");
  tls_.KeepAllRevocations(std::bind_front(Save, first_copy, second_copy));
  bool sound = false;
  for (const Path& file : {second_copy, first_copy}) {
    if (!ReadKeptText(file)) continue;
    const Status loaded = Load(file);
    // A whole copy that another authority signed is left from an earlier run on this machine.
    if (file == second_copy && !loaded.ok() && loaded.error().code == ErrorCode::kInvalid) continue;
    sound = sound || loaded.ok();
    if (!loaded.ok()) Warn(damage_ = loaded.error().message);
  }
  if (sound) damage_.clear();
  if (!damage_.empty()) {
    tls_.DoubtRevocations(fmt::format(
        "it admits no site, as its list of revocations is damaged ({}). It mends that from another "
        "hub, or from `headwater revoke DIR`",
        damage_));
  }
  if (IsExposed(tls_.file())) {
    Warn(fmt::format("others may read the key in {0}: run `chmod 600 {0}`", tls_.file().string()));
  }
  Look();
}

CredentialKeeper::~CredentialKeeper() { io_.stop(); }

Status CredentialKeeper::Load(const Path& file) {
  const KeptText kept = ReadKeptText(file).value_or(KeptText());
  const Status added = tls_.AddRevocations(kept.text);
  if (!kept.damage.empty()) return Error{ErrorCode::kCorrupt, kept.damage};
  if (added.ok()) return {};
  return Error{added.error().code, fmt::format("{}: {}", file.string(), added.error().message)};
}

void CredentialKeeper::Start() {
  tls_.HoldSitesUntil(Clock::now() + kLongestHold);
  asio::co_spawn(io_, Watch(), asio::detached);
  asio::co_spawn(io_, Spread(), asio::detached);
  thread_ = std::jthread([this] { io_.run(); });
}

asio::awaitable<void> CredentialKeeper::Watch() {
  if (const Status saved = damage_.empty() ? tls_.TrustRevocations() : Status(); !saved.ok()) {
    Warn(saved.error().message);
  }
  for (asio::steady_timer pause(io_);;) {
    Keep();
    pause.expires_after(kLookGap);
    co_await pause.async_wait(asio::use_awaitable);
    Look();
  }
}

void CredentialKeeper::OnRegions(std::set<RegionId> in_ledger) {
  asio::post(io_, [this, in_ledger = std::move(in_ledger)] {
    if (std::exchange(in_ledger_, in_ledger) != in_ledger) noted_.reset();
    Keep();
  });
}

void CredentialKeeper::Keep() {
  const std::shared_ptr<const ClusterConfig> config = live_->get();
  if (config == noted_) return;
  const Result<bool> all = NoteKnownRegions(data_dir_, *config, in_ledger_);
  if (!all.ok()) return Warn(all.error().message);
  awaits_regions_ = !*all;
  noted_ = config;
}

// A machine counts as away from its start, and from a failure, until another region has answered.
// It then asks as soon as one connects.
asio::awaitable<void> CredentialKeeper::Spread() {
  asio::steady_timer pause(io_);
  bool away = true;
  for (;;) {
    const std::uint64_t met = tls_.other_hubs_met();
    const std::vector<Machine> machines =
        MachinesToAsk(*live_->get(), tls_.identity().region, away);
    for (const Machine& machine : machines) {
      const Status swapped = co_await SwapRevocations(tls_, machine.address, kDialTimeout);
      if (machine.of_other_region) away = !swapped.ok();
      if (swapped.ok()) break;
    }
    tls_.HoldSitesUntil(Clock::now());
    const Instant due = Clock::now() + kSwapGap;
    bool is_back = false;
    while (!is_back && Clock::now() < due) {
      pause.expires_after(kLookGap);
      co_await pause.async_wait(asio::use_awaitable);
      is_back = away && tls_.other_hubs_met() != met;
    }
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
