// A hub's disk, in memory. It is a value, so an old copy can be put back.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/storage.h"

namespace headwater::sim {

struct Disk {
  struct Shard {
    Blob bytes;  // Null until it is put.
    bool flipped = false;
  };
  struct Payload {
    PayloadId id;
    std::vector<Shard> shards;
    std::optional<SealedPayload> sealed;
  };

  // What the next start will be told.
  JournalContents journal{.trust = DiskTrust::kFormatted};
  std::map<Digest, Payload> payloads;

  void SaveAcceptor(const std::string& record, bool recovered);
  // Drops what was not fsynced, and the counter that proves the disk current.
  void LosePower();
  [[nodiscard]] bool Flipped() const;
  [[nodiscard]] bool HoldsSealed(const Digest& name) const;
};

}  // namespace headwater::sim
