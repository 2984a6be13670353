// A hub's disks, in memory. They are a value, so an old copy can be put back.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/layout.h"
#include "proto/agreement.pb.h"
#include "store/storage.h"

namespace headwater::sim {

inline constexpr StripeId kMostStripes = 4;

struct Disk {
  struct Shard {
    Blob bytes;  // Null until it is put.
    bool flipped = false;
    Blob repair;          // Takes the place of flipped bytes once the payload is sealed again.
    bool forged = false;  // Wrong bytes, with a checksum that fits them.
  };
  struct Payload {
    PayloadId id;
    std::vector<Shard> shards;
    std::optional<SealedPayload> sealed;

    // Forgets a repair that was under way.
    StoredPayload Check();
  };

  using Payloads = std::map<Digest, Payload>;

  // Its manifests begin with the first. Those that a snapshot skipped are empty.
  JournalContents journal{.trust = DiskTrust::kFormatted};
  std::set<std::uint64_t> flipped_entries;  // Of the ledger.
  std::array<Payloads, kMostStripes> stripes;

  // What the next start will be told.
  [[nodiscard]] JournalContents Contents() const;
  [[nodiscard]] bool HasEntry(std::uint64_t index) const;
  void SaveAcceptor(const std::string& record, bool recovered);
  // Drops what was not fsynced, and the counter that proves the disk current.
  void LosePower(StripeId stripe);
  // The journal is with stripe 0.
  void Replace(StripeId stripe, const Disk& other);
  // As a spare does that starts from its copy. That lacks the holder's last `lag` entries and
  // versions.
  void TakeCopy(StripeId stripe, const Disk& holder, std::uint64_t lag);
  [[nodiscard]] proto::AcceptorRecord Record() const;
  [[nodiscard]] bool Flipped() const;
  [[nodiscard]] bool HoldsSealed(const Digest& name, StripeId stripe = 0) const;
};

}  // namespace headwater::sim
