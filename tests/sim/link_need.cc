#include "sim/link_need.h"

#include <algorithm>

#include "base/convert.h"

namespace headwater::sim {
namespace {

constexpr int kVersionsOfAStop = 4;

}  // namespace

LinkNeed::LinkNeed(World& world) : world_(world) {
  if (const Ledger* ledger = LongestLedger()) followed_ = ledger->size();
}

const Ledger* LinkNeed::LongestLedger() const {
  const Ledger* longest = nullptr;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    const Process* process = world_.holder(region).process.get();
    if (process == nullptr) continue;
    const Ledger& ledger = process->agreement().ledger();
    if (longest == nullptr || ledger.size() > longest->size()) longest = &ledger;
  }
  return longest;
}

void LinkNeed::Follow() {
  const Ledger* ledger = LongestLedger();
  while (ledger != nullptr && followed_ < ledger->size()) {
    const Result<proto::Manifest> manifest = ledger->Read(++followed_);
    if (manifest.ok() && manifest->has_payload() && ++versions_ <= kVersionsOfAStop) Add(*manifest);
  }
}

void LinkNeed::Add(const proto::Manifest& manifest) {
  double widest = 0;
  std::size_t shard_bytes = 0;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    widest = std::max(widest, world_.region(region).bytes_per_s);
    const Disk::Payloads& payloads = world_.holder(region).disk.stripes.front();
    const auto step = payloads.find(FromProto(manifest.payload().name()));
    if (step == payloads.end()) continue;
    for (const Disk::Shard& shard : step->second.shards) {
      if (shard.bytes) shard_bytes = std::max(shard_bytes, shard.bytes->size());
    }
  }
  const auto parcels = static_cast<double>(manifest.judgements_size()) + world_.regions() - 1;
  owners_s_ += parcels * static_cast<double>(shard_bytes) / widest;
  last_step_s_ = 0;
  for (const RegionId replica : world_.quorum().replicas()) {
    const auto bytes = static_cast<double>(manifest.payload().bytes());
    last_step_s_ = std::max(last_step_s_, bytes / world_.region(replica).bytes_per_s);
  }
}

}  // namespace headwater::sim
