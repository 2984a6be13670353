#include "global/stripe/chain.h"

#include <algorithm>
#include <set>

namespace headwater {
namespace {

constexpr Duration kLeaseLasts = std::chrono::seconds(15);
// A tiny model makes many versions within a round trip, so its leases may take this much.
constexpr std::uint64_t kLeastBytesToLease = 1 << 20;
// For peers whose steps are no longer kept. The oldest have had the most time to fetch theirs.
constexpr std::size_t kMostOldCheckpointsLeased = 2;
constexpr int kMostCheckpointsOffered = 4;

}  // namespace

Chain::Chain(const StripeContext& context, Archive& archive)
    : context_(context), archive_(archive) {}

bool Chain::HoldsStep(std::uint64_t version) const {
  if (!context_.book.Has(version)) return false;
  const StepBook::Entry& step = context_.book.at(version);
  if (context_.book.LacksDigest(version)) return archive_.Sealed(step.name).has_value();
  return archive_.Holds(step.name, step.sealed.digest);
}

std::vector<std::uint64_t> Chain::Checkpoints() const {
  std::vector<std::uint64_t> versions;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.id.kind == PayloadKind::kCheckpoint && entry.sealed &&
        context_.book.Has(entry.id.version) &&
        name == context_.book.at(entry.id.version).checkpoint) {
      versions.push_back(entry.id.version);
    }
  }
  for (const std::uint64_t version : context_.book.restores()) {
    if (HoldsStep(version)) versions.push_back(version);
  }
  std::ranges::sort(versions);
  return versions;
}

std::uint64_t Chain::FirstStepFor(std::uint64_t version) const {
  std::uint64_t first_step = 0;
  for (const std::uint64_t checkpoint : Checkpoints()) {
    if (checkpoint <= version) first_step = checkpoint + 1;
  }
  return first_step;
}

std::uint64_t Chain::FirstLacking(std::uint64_t next_step) const {
  if (const std::vector<std::uint64_t> own = Checkpoints(); !own.empty()) {
    next_step = std::max(next_step, own.back() + 1);
  }
  // Nothing before a restore is needed after it.
  if (const auto& restores = context_.book.restores(); !restores.empty())
    next_step = std::max(next_step, *restores.rbegin());
  while (next_step <= context_.book.version() && HoldsStep(next_step)) ++next_step;
  return next_step;
}

bool Chain::Rebuilds(std::uint64_t version) const {
  for (std::uint64_t step = FirstStepFor(version); step <= version; ++step) {
    if (!HoldsStep(step)) return false;
  }
  return true;
}

void Chain::ListSources(std::uint64_t version, std::vector<Digest>& names) const {
  if (!Rebuilds(version)) return;
  const std::uint64_t first_step = FirstStepFor(version);
  if (first_step > 0) names.push_back(context_.book.at(first_step - 1).checkpoint);
  for (std::uint64_t step = first_step; step <= version; ++step)
    names.push_back(context_.book.at(step).name);
}

std::vector<WantedPayload> Chain::Repairs() const {
  const StepBook& book = context_.book;
  std::vector<WantedPayload> repairs;
  for (const auto& [name, entry] : archive_.entries()) {
    if (!entry.damaged || entry.missing == 0 || !book.Has(entry.id.version)) continue;
    WantedPayload repair = entry.id.kind == PayloadKind::kCheckpoint
                               ? book.CheckpointByName(entry.id.version)
                               : book.Step(entry.id.version);
    repair.repair = true;
    if (repair.id.name == name) repairs.push_back(std::move(repair));
  }
  return repairs;
}

const Digest& Chain::NameOf(const proto::Kept& kept) const {
  return context_.book.at(kept.version()).checkpoint;
}

// One with the wrong digest is wanted too, which has it set aside. The ledger has that digest only
// once a majority holds the version, which may itself take a fetch.
std::vector<WantedPayload> Chain::LostHistory() const {
  std::vector<WantedPayload> lost;
  std::ptrdiff_t asked_for = 0;
  for (const proto::Kept& kept : context_.book.kept()) {
    if (!context_.book.Has(kept.version())) continue;
    if (archive_.Sealed(NameOf(kept)) ? !kept.has_payload() || archive_.Holds(kept.payload())
                                      : Rebuilds(kept.version())) {
      continue;
    }
    WantedPayload wanted = context_.book.CheckpointByName(kept.version());
    if (kept.has_payload()) wanted.payload = kept.payload();
    wanted.repair = true;
    lost.insert(lost.begin() + asked_for, std::move(wanted));
    if (context_.book.Protects(kept)) ++asked_for;
  }
  return lost;
}

std::optional<std::uint64_t> Chain::NextToKeep(bool is_protected) const {
  for (const proto::Kept& kept : context_.book.kept()) {
    if (context_.book.Protects(kept) != is_protected) continue;
    const Archive::Entry* entry = archive_.Find(NameOf(kept));
    if ((entry == nullptr || entry->missing > 0) && Rebuilds(kept.version())) return kept.version();
  }
  return std::nullopt;
}

void Chain::DescribeHistory(std::optional<std::uint64_t> applied,
                            proto::StripeReport& report) const {
  for (const proto::Kept& kept : context_.book.kept()) {
    const std::optional<proto::PayloadRef> part = archive_.Sealed(NameOf(kept));
    if (!part) {
      report.add_lacks_kept(kept.version());
    } else if (!kept.has_payload()) {
      proto::Kept& stored = *report.add_stored_kept() = kept;
      *stored.mutable_payload() = *part;
    }
  }
  for (const WantedPayload& lost : LostHistory()) report.add_lost_kept(lost.id.version);
  if (!report.has_rebuilds_version() && !(applied && Rebuilds(*applied))) return;
  // A checkpoint, and all the steps from it on.
  const std::vector<std::uint64_t> checkpoints = Checkpoints();
  std::uint64_t first = report.has_rebuilds_version() ? report.rebuilds_version() : *applied;
  for (std::uint64_t version = first + 1; version-- > 0;) {
    const bool has_step = HoldsStep(version);
    if (std::ranges::binary_search(checkpoints, version) || (version == 0 && has_step))
      first = version;
    if (!has_step) break;
  }
  report.set_rebuilds_from(first);
}

proto::Inventory Chain::Lease(RegionId peer, std::uint64_t from_version) {
  leases_[peer] = {from_version, context_.now() + kLeaseLasts};
  proto::Inventory inventory;
  const std::optional<std::uint64_t> newest = context_.book.version();
  if (!newest) return inventory;
  std::uint64_t end = 0;
  for (const std::uint64_t version : Checkpoints()) {
    const auto payload = archive_.Sealed(context_.book.Checkpoint(version).name);
    end = version + 1;
    if (!payload || context_.book.at(version).restores != 0) continue;
    // The peer would give up the one that it is fetching, if that were left out.
    if (inventory.checkpoints_size() == kMostCheckpointsOffered) {
      const int oldest = inventory.checkpoints(0).version() == from_version ? 1 : 0;
      inventory.mutable_checkpoints()->DeleteSubrange(oldest, 1);
    }
    proto::CheckpointRef& checkpoint = *inventory.add_checkpoints();
    checkpoint.set_version(version);
    *checkpoint.mutable_payload() = *payload;
  }
  while (end <= *newest && HoldsStep(end)) ++end;
  std::uint64_t first = end;
  while (first > 0 && HoldsStep(first - 1)) --first;
  inventory.set_first_step(first);
  inventory.set_end_step(end);
  return inventory;
}

// While a peer fetches a checkpoint, a link that can ever catch up falls behind by less than that.
// A thinner one must not fill this disk.
std::uint64_t Chain::OldestToLease(std::uint64_t floor) const {
  const std::uint64_t most = std::max(context_.book.checkpoint_bytes(), kLeastBytesToLease);
  for (std::uint64_t bytes = 0; floor > 0 && context_.book.Need(floor - 1); --floor) {
    bytes += context_.book.at(floor - 1).sealed.bytes;
    if (bytes > most) break;
  }
  return floor;
}

void Chain::Truncate(std::uint64_t applied, std::vector<Digest> needed,
                     std::uint64_t unproven_from) {
  const std::uint64_t newest = context_.book.version().value_or(0);
  std::vector<std::uint64_t> own = Checkpoints();
  std::erase_if(own, [applied](std::uint64_t version) { return version > applied; });
  // A drain's running mean must not cut the recent versions short.
  for (const proto::Kept& kept : context_.book.kept()) {
    if (!context_.book.Protects(kept) && kept.version() % context_.config.checkpoint_every != 0)
      std::erase(own, kept.version());
  }
  // The older of two checkpoints stands in if the newer one turns out to be damaged.
  const auto proven = std::ranges::upper_bound(own, unproven_from) - own.begin();
  const std::uint64_t floor = proven < 2 ? 0 : *(own.begin() + proven - 2);
  std::uint64_t first_step = floor;
  std::set<std::uint64_t> leased;
  std::set<std::uint64_t> old;
  for (const auto& [peer, lease] : leases_) {
    if (context_.now() >= lease.until) continue;
    if (lease.from_version >= OldestToLease(floor)) {
      leased.insert(lease.from_version);
      first_step = std::min(first_step, lease.from_version);
    } else if (std::ranges::binary_search(own, lease.from_version)) {
      old.insert(lease.from_version);
    }
  }
  while (old.size() > kMostOldCheckpointsLeased) old.erase(std::prev(old.end()));
  leased.merge(old);
  for (const proto::Kept& kept : context_.book.kept()) {
    needed.push_back(NameOf(kept));
    if (!archive_.Sealed(NameOf(kept))) ListSources(kept.version(), needed);
  }
  for (const std::uint64_t version : context_.book.restores()) {
    if (version >= first_step) needed.push_back(context_.book.at(version).name);
  }

  // A hub that is left behind may never get its second checkpoint, and by then no peer has the
  // steps before its first. So a damaged one of those would wait for ever.
  const bool left_behind = applied + 2 * context_.config.checkpoint_every < newest;
  const std::uint64_t first_to_mend = left_behind && !own.empty() ? own.back() + 1 : 0;

  std::vector<Digest> drop;
  for (const auto& [name, entry] : archive_.entries()) {
    const std::uint64_t version = entry.id.version;
    if (version > newest || std::ranges::count(needed, name) > 0) continue;
    const bool needless = entry.id.kind == PayloadKind::kStep
                              ? version < first_step ||
                                    (entry.damaged && version < first_to_mend) ||
                                    name != context_.book.at(version).name
                              : (version < floor && !leased.contains(version)) ||
                                    (entry.missing > 0 && !entry.damaged && version <= applied);
    if (needless) drop.push_back(name);
  }
  for (const Digest& name : drop) archive_.Drop(name);
}

}  // namespace headwater
