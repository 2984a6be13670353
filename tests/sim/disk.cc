#include "sim/disk.h"

#include <algorithm>

namespace headwater::sim {

StoredPayload Disk::Payload::Check() {
  StoredPayload found{.id = id};
  for (Shard& shard : shards) {
    shard.repair = nullptr;
    found.present.push_back(shard.bytes && !shard.flipped);
    found.damaged = found.damaged || shard.flipped;
  }
  if (!found.damaged) found.sealed = sealed;
  return found;
}

JournalContents Disk::Contents() const {
  JournalContents contents = journal;
  if (contents.trust != DiskTrust::kCurrent) contents.shown.reset();
  contents.manifests.clear();
  for (std::uint64_t index = journal.snapshot.index + 1; index <= journal.manifests.size();
       ++index) {
    if (!HasEntry(index)) {
      contents.fsynced_entries = journal.manifests.size();
    } else if (contents.fsynced_entries == 0) {
      contents.manifests.push_back(journal.manifests[index - 1]);
    } else {
      contents.salvaged[index] = journal.manifests[index - 1];
    }
  }
  return contents;
}

bool Disk::HasEntry(std::uint64_t index) const {
  return index <= journal.manifests.size() && !journal.manifests[index - 1].empty() &&
         !flipped_entries.contains(index);
}

void Disk::SaveAcceptor(const std::string& record, bool recovered) {
  if (recovered) journal.trust = DiskTrust::kCurrent;
  if (journal.trust == DiskTrust::kFormatted) journal.trust = DiskTrust::kCurrent;
  if (journal.trust != DiskTrust::kNone) journal.acceptor = record;
}

void Disk::LosePower(StripeId stripe) {
  if (stripe == 0 && journal.trust == DiskTrust::kCurrent) journal.trust = DiskTrust::kMaybeOld;
  if (stripe == 0) journal.shown.reset();
  std::erase_if(stripes.at(stripe), [](const auto& entry) { return !entry.second.sealed; });
}

void Disk::Replace(StripeId stripe, const Disk& other) {
  if (stripe == 0) journal = other.journal;
  if (stripe == 0) flipped_entries = other.flipped_entries;
  stripes.at(stripe) = other.stripes.at(stripe);
}

void Disk::TakeCopy(StripeId stripe, const Disk& holder, std::uint64_t lag) {
  std::uint64_t newest = 0;
  for (const auto& [name, payload] : holder.stripes.at(stripe)) {
    if (payload.sealed) newest = std::max(newest, payload.id.version);
  }
  for (const auto& [name, payload] : holder.stripes.at(stripe)) {
    if (payload.sealed && payload.id.version + lag <= newest && !HoldsSealed(name, stripe))
      stripes.at(stripe)[name] = payload;
  }
  const std::vector<std::string>& entries = holder.journal.manifests;
  // A keeper takes entries in order, so it waits at a chapter that the holder lacks.
  const auto end = std::ranges::find(entries, "");
  if (stripe == 0 && std::cmp_greater(end - entries.begin(), journal.manifests.size() + lag))
    journal.manifests.assign(entries.begin(), end - static_cast<std::ptrdiff_t>(lag));
}

proto::AcceptorRecord Disk::Record() const {
  proto::AcceptorRecord record;
  record.ParseFromString(journal.acceptor);
  return record;
}

bool Disk::Flipped() const {
  return std::ranges::any_of(stripes, [](const Payloads& payloads) {
    return std::ranges::any_of(payloads, [](const auto& entry) {
      return std::ranges::any_of(entry.second.shards,
                                 [](const Shard& shard) { return shard.flipped || shard.forged; });
    });
  });
}

bool Disk::HoldsSealed(const Digest& name, StripeId stripe) const {
  const auto found = stripes.at(stripe).find(name);
  return found != stripes.at(stripe).end() && found->second.sealed;
}

}  // namespace headwater::sim
