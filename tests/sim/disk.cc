#include "sim/disk.h"

#include <algorithm>

namespace headwater::sim {

void Disk::SaveAcceptor(const std::string& record, bool recovered) {
  if (recovered) journal.trust = DiskTrust::kCurrent;
  if (journal.trust == DiskTrust::kFormatted) journal.trust = DiskTrust::kMaybeOld;
  if (journal.trust != DiskTrust::kNone) journal.acceptor = record;
}

void Disk::LosePower() {
  if (journal.trust == DiskTrust::kCurrent) journal.trust = DiskTrust::kMaybeOld;
  std::erase_if(payloads, [](const auto& entry) { return !entry.second.sealed; });
}

bool Disk::Flipped() const {
  return std::ranges::any_of(payloads, [](const auto& entry) {
    return std::ranges::any_of(entry.second.shards, &Shard::flipped);
  });
}

bool Disk::HoldsSealed(const Digest& name) const {
  const auto found = payloads.find(name);
  return found != payloads.end() && found->second.sealed;
}

}  // namespace headwater::sim
