// Checks what agreement promises, across all hubs and all their lives.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "sim/world.h"

namespace headwater::sim {

class LedgerChecker {
 public:
  // Whether a disk's fsynced payloads rebuild the newest version of chosen().
  using Rebuilds = std::function<bool(const Disk&)>;

  LedgerChecker(World& world, Rebuilds rebuilds);

  void OnBoot(RegionId region);
  // Call after each step of the region's process.
  void Check(RegionId region);
  // Takes in what a hub has learned, even in the step in which it dies.
  void Learn(const Ledger& ledger);

  // Every manifest that any hub has taken to be chosen.
  [[nodiscard]] const Ledger& chosen() const { return chosen_; }

 private:
  struct Seen {
    std::uint64_t life = 0;
    std::uint64_t size = 0;
    std::uint64_t ballot = 0;
    std::uint64_t shown = 0;  // The longest ledger that any life had once it had recovered.
  };

  void CheckDurable();
  [[nodiscard]] bool HasNewestManifest(const Disk& disk) const;

  World& world_;
  Rebuilds rebuilds_;
  Ledger chosen_;
  std::vector<Digest> heads_ = {Digest{}};  // Of the ledger at each size.
  std::vector<Seen> seen_;
  std::map<std::uint64_t, std::pair<RegionId, std::uint64_t>>
      leaders_;  // Region and life, by ballot.
  Instant durable_at_;
};

}  // namespace headwater::sim
