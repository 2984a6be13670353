#include "sim/rot.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater::sim {
namespace {

template <typename Test>
bool AnotherReplica(World& world, RegionId region, const Test& test) {
  return std::ranges::any_of(world.quorum().replicas(), [&](RegionId other) {
    return other != region && test(world.holder(other));
  });
}

void RotEntry(World& world, RegionId region) {
  Random& random = world.random();
  Disk& disk = world.holder(region).disk;
  const std::uint64_t size = disk.journal.manifests.size();
  if (size == 0) return;
  const std::uint64_t index = random.Chance(0.3) ? size : 1 + random.Below(size);
  if (!AnotherReplica(world, region,
                      [index](const Machine& other) { return other.disk.HasEntry(index); })) {
    return;
  }
  world.Trace(region, "== ledger entry " + std::to_string(index) + " rots");
  disk.flipped_entries.insert(index);
  if (index % 3 == 0) disk.journal.snapshot = {};
}

// A copy counts only at a hub that knows the version, since any other may drop it.
void RotShard(World& world, RegionId region, StripeId stripe, Disk::Payload& payload) {
  if (!payload.sealed || payload.shards.empty()) return;
  const std::size_t shard = world.random().Below(payload.shards.size());
  if (!AnotherReplica(world, region, [&](const Machine& other) {
        return other.process &&
               other.process->agreement().ledger().version() >= payload.id.version &&
               other.disk.HoldsSealed(payload.id.name, stripe) &&
               !other.disk.stripes.at(stripe).at(payload.id.name).shards[shard].flipped;
      })) {
    return;
  }
  world.Trace(region, "== shard " + std::to_string(shard) + " of a payload of version " +
                          std::to_string(payload.id.version) + " rots");
  payload.shards[shard].flipped = true;
}

}  // namespace

void RotEveryReplica(World& world) {
  const std::vector<RegionId>& replicas = world.quorum().replicas();
  if (std::ranges::any_of(replicas, [&](RegionId region) {
        return world.Impaired(region) || world.holder(region).last_disk;
      })) {
    return;
  }
  const double chance = world.random().OneOf({0.1, 0.5, 1.0});
  for (const RegionId region : replicas) {
    for (std::uint64_t left = world.random().Below(4); left > 0; --left) RotEntry(world, region);
    for (StripeId stripe = 0; stripe < world.stripes(); ++stripe) {
      for (auto& [name, payload] : world.holder(region).disk.stripes.at(stripe)) {
        if (world.random().Chance(chance)) RotShard(world, region, stripe, payload);
      }
    }
  }
}

bool ForgeNewestCheckpoint(World& world, HostId host) {
  Machine& machine = world.machine(host);
  Disk::Payload* newest = nullptr;
  for (auto& [name, payload] : machine.disk.stripes.at(world.random().Below(world.stripes()))) {
    if (payload.id.kind != PayloadKind::kCheckpoint || !payload.sealed) continue;
    if (newest == nullptr || payload.id.version > newest->id.version) newest = &payload;
  }
  if (newest == nullptr || !machine.process ||
      machine.process->agreement().ledger().tip().attested <= newest->id.version) {
    return false;
  }
  world.Trace(host,
              "== the checkpoint of version " + std::to_string(newest->id.version) + " is forged");
  Bytes bytes = *newest->shards.front().bytes;
  bytes[2] ^= std::byte{0x40};
  newest->shards.front() = {.bytes = MakeBlob(std::move(bytes)), .forged = true};
  std::vector<Digest> parts;
  for (const Disk::Shard& shard : newest->shards) parts.push_back(DigestOf(*shard.bytes));
  newest->sealed.value().digest = DigestOfParts(parts);
  return true;
}

bool AnyRot(World& world) {
  return std::ranges::any_of(world.quorum().replicas(), [&](RegionId region) {
    const Disk& disk = world.holder(region).disk;
    return disk.Flipped() || !disk.flipped_entries.empty();
  });
}

}  // namespace headwater::sim
