#include "hub/access/credential_keeper.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "base/try.h"
#include "folder/credential_checks.h"
#include "folder/kept_text.h"
#include "net/coroutines.h"
#include "net/revocation_swap.h"
#include "store/expected_files.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 200ms;
constexpr Duration kSwapGap = 20s;
constexpr Duration kGapInDoubt = 1s;
constexpr Duration kDialTimeout = 4s;
constexpr Duration kWarningGap = 24h;
// A machine that starts may have missed something. Its callers wait this long for it to ask.
constexpr Duration kLongestHold = 2s;
// Of one region, it tries this many machines.
constexpr std::size_t kMostTries = 8;
// No budget counts a swap, so swaps keep to a share that lies within the mesh's headroom.
constexpr double kSwapBits = 8 * 2500;
constexpr double kSwapShare = 0.0025;

// In random order. Spares don't answer there, so they come last.
std::vector<std::string> AddressesToAsk(const ClusterConfig& config, RegionId region,
                                        RegionId own_region, MachineId own_machine) {
  const std::vector<MachineConfig>& machines = config.regions[region].machines;
  std::array<std::vector<std::string>, 2> ranks;
  for (MachineId id = 0; !config.regions[region].removed && id < machines.size(); ++id) {
    if (region == own_region && id == own_machine) continue;
    ranks.at(id < config.stripes ? 0 : 1).push_back(machines[id].hub_address);
  }
  std::vector<std::string> addresses;
  for (std::vector<std::string>& rank : ranks) {
    std::ranges::shuffle(rank, std::mt19937_64(RandomNonce()));
    addresses.insert(addresses.end(), rank.begin(), rank.end());
  }
  addresses.resize(std::min(addresses.size(), kMostTries));
  return addresses;
}

Duration TimeForSwap(const ClusterConfig& config, RegionId region) {
  const double bits_per_s = config.regions[region].budget_mbit_s * 1e6 / config.stripes;
  return std::min(kSwapGap, FromSeconds(kSwapBits / (kSwapShare * bits_per_s)));
}

Path CopyOf(Path file) { return file += ".copy"; }

// The ledger is no second copy, since a revocation needs no majority.
Status Save(const Path& file, const std::string& text) {
  HW_TRY(WriteKeptText(file, text));
  NoteExpected(FileSystem::Real(), file);
  return WriteKeptText(CopyOf(file), text);
}

}  // namespace

CredentialKeeper::CredentialKeeper(TlsContext tls, std::shared_ptr<const LiveConfig> live,
                                   RegionId region, MachineId machine, Path data_dir)
    : tls_(std::move(tls)),
      live_(std::move(live)),
      region_(region),
      machine_(machine),
      data_dir_(std::move(data_dir)),
      last_(tls_.health()) {
  const Path file = data_dir_ / kRevokedFile;
  tls_.DoubtRevocations("it is starting");
  tls_.KeepAllRevocations(std::bind_front(Save, file));
  bool sound = false;
  for (const Path& each : {CopyOf(file), file}) {
    const std::optional<KeptText> kept = ReadKeptText(each);
    if (!kept) continue;
    const Status added = tls_.AddRevocations(kept->text);
    if (kept->damage.empty() && added.ok()) {
      sound = true;
    } else {
      Warn(damage_ = !kept->damage.empty()
                         ? kept->damage
                         : fmt::format("{}: {}", each.string(), added.error().message));
    }
  }
  if (sound) damage_.clear();
  if (!damage_.empty()) {
    tls_.DoubtRevocations(
        fmt::format("it admits no site and takes no command, as its list of revocations is damaged "
                    "({}). It mends that once every "
                    "other region has answered, or from `headwater revoke DIR`",
                    damage_));
  }
  // It may stand in for one that confirmed a revocation, and has nothing to serve by itself.
  is_new_ = !sound && damage_.empty() && !Exists(data_dir_ / kLedgerFile) &&
            !Exists(data_dir_ / kClaimFile);
  if (is_new_) {
    tls_.DoubtRevocations("its disk is new, and no other machine has told it yet who is revoked");
  }
  tls_.HoldUntil(Clock::now() + kLongestHold);
  if (IsExposed(tls_.file())) {
    Warn(fmt::format("others may read the key in {0}: run `chmod 600 {0}`", tls_.file().string()));
  }
  Look();
}

CredentialKeeper::~CredentialKeeper() { io_.stop(); }

void CredentialKeeper::Start() {
  tls_.HoldUntil(Clock::now() + kLongestHold);
  asio::co_spawn(io_, Watch(), asio::detached);
  asio::co_spawn(io_, Spread(), asio::detached);
  thread_ = std::jthread([this] { io_.run(); });
}

asio::awaitable<void> CredentialKeeper::Watch() {
  if (damage_.empty() && !is_new_) Trust();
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

std::vector<RegionId> CredentialKeeper::Regions(bool heard) const {
  const std::shared_ptr<const ClusterConfig> config = live_->get();
  std::vector<RegionId> regions;
  for (RegionId id = 0; id < config->regions.size(); ++id) {
    if (heard_.contains(id) == heard && !AddressesToAsk(*config, id, region_, machine_).empty()) {
      regions.push_back(id);
    }
  }
  std::ranges::shuffle(regions, std::mt19937_64(RandomNonce()));
  // Its own may have been away with it.
  std::stable_partition(regions.begin(), regions.end(),
                        [this](RegionId id) { return id != region_; });
  return regions;
}

bool CredentialKeeper::HeardAllOthers() const {
  return std::ranges::all_of(Regions(/*heard=*/false), [&](RegionId id) { return id == region_; });
}

asio::awaitable<bool> CredentialKeeper::Ask(RegionId region) {
  const std::vector<std::string> addresses =
      AddressesToAsk(*live_->get(), region, region_, machine_);
  for (const std::string& address : addresses) {
    const Status swapped = co_await SwapRevocations(tls_, address, kDialTimeout);
    if (!swapped.ok()) continue;
    heard_.insert(region);
    if (tls_.in_doubt() && (is_new_ || HeardAllOthers())) Trust();
    co_return true;
  }
  co_return false;
}

// One that is silent doesn't hold the others up.
asio::awaitable<void> CredentialKeeper::AskUnheard() {
  const std::vector<RegionId> regions = Regions(/*heard=*/false);
  std::size_t asking = 0;
  Instant paid_at = Clock::now();
  asio::steady_timer news(io_);
  for (const RegionId region : regions) {
    while (Clock::now() < paid_at) co_await Wait(news, paid_at - Clock::now());
    const Duration cost = region == region_ ? Duration() : TimeForSwap(*live_->get(), region_);
    paid_at = Clock::now() + cost;
    ++asking;
    asio::co_spawn(io_, Ask(region), [&, cost](const std::exception_ptr& thrown, bool answered) {
      Rethrow(thrown);
      if (!answered) paid_at -= cost;
      --asking;
      news.cancel();
    });
  }
  while (asking > 0) co_await Wait(news, kSwapGap);
}

// Any one machine may have missed a line. So after its start, and after a failure that may be a
// cut of its own, it asks each region until that has answered, and at once when a hub connects.
asio::awaitable<void> CredentialKeeper::Spread() {
  asio::steady_timer pause(io_);
  for (;;) {
    const std::uint64_t met = tls_.other_hubs_met();
    co_await AskUnheard();
    tls_.HoldUntil(Clock::now());
    const auto is_back = [&] { return tls_.other_hubs_met() != met && !HeardAllOthers(); };
    const Duration soon = std::max(kGapInDoubt, TimeForSwap(*live_->get(), region_));
    const Instant due = Clock::now() + (tls_.in_doubt() ? soon : kSwapGap);
    while (Clock::now() < due) {
      co_await Wait(pause, kLookGap);
      if (is_back()) break;
    }
    const std::vector<RegionId> heard = Regions(/*heard=*/true);
    if (Clock::now() < due || heard.empty() || tls_.in_doubt()) continue;
    const bool answered = co_await Ask(heard.front());
    if (!answered) heard_.clear();
  }
}

void CredentialKeeper::Trust() {
  if (const Status saved = tls_.TrustRevocations(); !saved.ok()) Warn(saved.error().message);
}

void CredentialKeeper::Look() {
  // Its own region's sites stay until the hub has left, so that they get their last verdicts.
  AdmitOnlyRegionsOf(*live_->get(), tls_, tls_.identity().region);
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
