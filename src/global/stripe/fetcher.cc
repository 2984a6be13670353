#include "global/stripe/fetcher.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/convert.h"

namespace headwater {
namespace {

// What one peer may owe, in seconds of the link: enough for it alone to fill the link.
constexpr double kWindowS = 0.8;
// A peer whose answers wait longer than this is given less, or a slow one would hold on to the
// oldest shards while fast ones idle.
constexpr Duration kMostQueueing = std::chrono::milliseconds(600);
constexpr double kRefillBelow = 0.75;
constexpr double kLeastPatienceS = 3;
// A busy peer gives a fetch this little of its link.
constexpr double kSlowestShare = 0.05;
// On a thin link that could mean minutes, which is too long to wait for a request that was lost.
constexpr double kLongWaitS = 10;
constexpr Duration kRest = std::chrono::seconds(2);
constexpr Duration kLackLasts = std::chrono::milliseconds(700);
// Repairs go first, so those that a peer can't help with must leave it time for the rest.
constexpr Duration kLackOfRepairLasts = std::chrono::seconds(5);

template <typename Asked>
std::uint64_t Owed(const Asked& asked) {
  return std::accumulate(
      asked.begin(), asked.end(), std::uint64_t{0},
      [](std::uint64_t sum, const auto& entry) { return sum + entry.second.bytes; });
}

}  // namespace

Fetcher::Fetcher(const StripeContext& context, Archive& archive)
    : context_(context), archive_(archive), peers_(kMaxRegions) {}

void Fetcher::Pursue(const std::vector<WantedPayload>& wanted) {
  if (wanted.empty() && wanted_.empty()) return;
  wanted_.clear();
  for (const WantedPayload& each : wanted) wanted_.try_emplace(each.id.name, each);
  WithdrawNeedless();
  for (Peer& peer : peers_) Expire(peer);
  if (archive_.failing()) return;
  // Hubs begin with different peers, so that they don't all lean on one.
  std::vector<RegionId> order;
  for (RegionId turn = 1; turn < context_.regions(); ++turn) {
    const RegionId peer = (context_.self + turn) % context_.regions();
    if (!context_.config.regions[peer].removed) order.push_back(peer);
  }
  // Those that failed most lately come last, or a few that can't help could take turns for ever.
  std::ranges::stable_sort(order, {}, [this](RegionId peer) { return peers_[peer].failed_at; });
  double repairs_owed = RepairsOwed();
  for (const RegionId peer : order) Ask(peer, wanted, repairs_owed);
}

std::optional<double> Fetcher::share_done() const {
  double shards = 0;
  double missing = 0;
  for (const auto& [name, each] : wanted_) {
    if (each.later) continue;
    const Archive::Entry* entry = archive_.Find(name);
    shards += each.id.shards;
    missing += entry != nullptr ? entry->missing : each.id.shards;
  }
  return shards > 0 ? std::optional(1 - missing / shards) : std::nullopt;
}

void Fetcher::DropWrongPayloads() {
  std::erase_if(unverified_, [this](const auto& named) {
    const auto& [name, fetched] = named;
    if (DropIfWrong(fetched.payload)) {
      for (const RegionId sender : fetched.senders) peers_[sender].failed_at = context_.now();
    }
    const Archive::Entry* entry = archive_.Find(name);
    return entry == nullptr || entry->sealed;
  });
  for (const auto& [name, each] : wanted_) DropIfWrong(each.payload);
}

void Fetcher::Verify(const proto::PayloadRef& payload) {
  unverified_[FromProto(payload.name())].payload = payload;
}

bool Fetcher::DropIfWrong(const proto::PayloadRef& payload) {
  if (!payload.has_name()) return false;
  const Digest name = FromProto(payload.name());
  const Archive::Entry* entry = archive_.Find(name);
  if (entry == nullptr || !entry->sealed || archive_.Holds(payload)) return false;
  archive_.SetAside(name);
  return true;
}

// The payload may have come from its owners, a site or another machine of the region.
void Fetcher::WithdrawNeedless() const {
  for (RegionId region = 0; region < context_.regions(); ++region) {
    std::set<Digest> names;
    for (const auto& [shard, request] : peers_[region].asked) {
      if (!wanted_.contains(shard.first)) names.insert(shard.first);
    }
    for (const Digest& name : names) {
      proto::HubMessage none;
      *none.mutable_want_shards()->mutable_name() = ToProto(name);
      context_.Send(region, none);
    }
  }
}

void Fetcher::Expire(Peer& peer) {
  const Instant now = context_.now();
  std::erase_if(peer.lacks_until,
                [this](const auto& entry) { return !wanted_.contains(entry.first); });
  std::erase_if(peer.asked,
                [this](const auto& entry) { return !wanted_.contains(entry.first.first); });
  if (peer.asked.empty() || now < peer.answer_by) return;
  peer.asked.clear();
  peer.window_bytes = 0;
  peer.quickest = Duration::max();
  peer.rests_until = now + kRest;
  peer.failed_at = now;
}

bool Fetcher::Asked(const ShardName& shard) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.asked.contains(shard); });
}

double Fetcher::RepairsOwed() const {
  std::uint64_t bytes = 0;
  for (const Peer& peer : peers_) {
    for (const auto& [shard, request] : peer.asked) {
      if (wanted_.at(shard.first).repair) bytes += request.bytes;
    }
  }
  return static_cast<double>(bytes);
}

void Fetcher::Ask(RegionId region, const std::vector<WantedPayload>& wanted, double& repairs_owed) {
  Peer& peer = peers_[region];
  const double window = peer.window_bytes;
  auto owed = static_cast<double>(Owed(peer.asked));
  if (context_.now() < peer.rests_until || owed > kRefillBelow * window) return;
  const bool was_idle = peer.asked.empty();
  // All peers share one window for repairs. What they owe is ahead of new versions on this link. A
  // peer that lacks something is asked regardless, or a repair that nobody has would fill the
  // window.
  const double most_repairs = peer.lacks_until.empty() ? kWindowS * context_.wan.link().bytes_per_s
                                                       : std::numeric_limits<double>::infinity();
  for (const WantedPayload& each : wanted) {
    if (owed > window) break;
    if (each.later) continue;
    const auto lacked = peer.lacks_until.find(each.id.name);
    const bool fetching_too = lacked != peer.lacks_until.end();
    if (fetching_too && context_.now() < lacked->second) continue;
    // Each hub begins at a shard of its own, and asks other laggards for theirs. A lone holder then
    // sends a payload about once, however many lack it.
    const std::uint32_t start =
        (fetching_too ? region : context_.self) * each.id.shards / context_.regions();
    const Archive::Entry* entry = archive_.Find(each.id.name);
    const std::uint64_t shard_bytes = each.payload.bytes() / each.id.shards + 1;
    proto::HubMessage request;
    for (std::uint32_t turn = 0; turn < each.id.shards && owed <= window; ++turn) {
      if (each.repair && repairs_owed > most_repairs) break;
      const std::uint32_t shard = (start + turn) % each.id.shards;
      const bool present =
          entry != nullptr && shard < entry->present.size() && entry->present[shard];
      if (present || Asked({each.id.name, shard})) continue;
      peer.asked[{each.id.name, shard}] = {shard_bytes, context_.now()};
      owed += static_cast<double>(shard_bytes);
      if (each.repair) repairs_owed += static_cast<double>(shard_bytes);
      request.mutable_want_shards()->add_shards(shard);
    }
    if (!request.has_want_shards()) continue;
    *request.mutable_want_shards()->mutable_name() = ToProto(each.id.name);
    request.mutable_want_shards()->set_limping(context_.wakefulness.share() < 1);
    context_.Send(region, request);
  }
  if (was_idle) peer.answer_by = context_.now() + Patience(peer);
}

Duration Fetcher::Patience(const Peer& peer) const {
  const double bytes =
      peer.asked.empty() ? 0 : static_cast<double>(peer.asked.begin()->second.bytes);
  const double shard_s = bytes / std::max(1.0, context_.wan.link().bytes_per_s);
  return FromSeconds(kLeastPatienceS + std::min(shard_s / kSlowestShare, kLongWaitS + 4 * shard_s));
}

void Fetcher::OnShard(RegionId from, const PayloadId& id, std::uint32_t shard, Blob bytes) {
  const auto wanted = wanted_.find(id.name);
  if (wanted == wanted_.end()) return;
  archive_.Add(wanted->second.id, shard, std::move(bytes), Archive::Source::kVouched);
  unverified_[id.name].payload = wanted->second.payload;
  unverified_[id.name].senders.insert(from);
  Peer& peer = peers_[from];
  if (const auto request = peer.asked.find({id.name, shard}); request != peer.asked.end()) {
    Resize(peer, request->second);
  }
  for (Peer& each : peers_) each.asked.erase({id.name, shard});
  // A peer sends the oldest version first. If it passes one over, that request may have been lost,
  // and a stream of newer shards must not hide it.
  const bool passed_over = std::ranges::any_of(peer.asked, [&](const auto& entry) {
    return wanted_.at(entry.first.first).id.version < wanted->second.id.version;
  });
  if (!passed_over) peer.answer_by = context_.now() + Patience(peer);
}

void Fetcher::Resize(Peer& peer, const Request& answered) const {
  const Duration took = context_.now() - answered.at;
  peer.quickest = std::min(peer.quickest, took);
  const auto bytes = static_cast<double>(answered.bytes);
  const double change = took - peer.quickest < kMostQueueing ? bytes : -bytes / 2;
  peer.window_bytes =
      std::clamp(peer.window_bytes + change, 0.0, kWindowS * context_.wan.link().bytes_per_s);
}

void Fetcher::OnLack(RegionId from, const proto::LackShards& lack) {
  const Digest name = FromProto(lack.name());
  if (!wanted_.contains(name)) return;
  for (const std::uint32_t shard : lack.shards()) peers_[from].asked.erase({name, shard});
  peers_[from].lacks_until[name] =
      context_.now() + (wanted_.at(name).repair ? kLackOfRepairLasts : kLackLasts);
  peers_[from].failed_at = context_.now();
}

}  // namespace headwater
