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

  void OnBoot(HostId host);
  // Call after each step of the host's process.
  void Check(HostId host);
  // Takes in what a hub has learned, even in the step in which it dies.
  void Learn(const Ledger& ledger);

  // Every manifest that any hub has taken to be chosen.
  [[nodiscard]] const Ledger& chosen() const { return chosen_; }
  [[nodiscard]] std::uint64_t shown(RegionId region) const { return shown_[region]; }

 private:
  struct Seen {
    std::uint64_t size = 0;
    std::uint64_t ballot = 0;
    std::uint64_t shown = 0;          // Its ledger must be this long once it has recovered.
    std::uint64_t chosen_before = 0;  // Likewise, if it has no vote and can't prove its disk.
  };

  void Take(const proto::Manifest& manifest);
  void OnDeath(HostId host);
  void CheckDurable();
  [[nodiscard]] bool Keeps(const Disk& disk) const {
    return HasNewestManifest(disk) && rebuilds_(disk);
  }
  [[nodiscard]] bool AnyHeadKeeps(RegionId region) const;
  [[nodiscard]] bool HasNewestManifest(const Disk& disk) const;

  World& world_;
  Rebuilds rebuilds_;
  Ledger chosen_;
  std::map<std::uint64_t, std::string> snapshots_;
  std::vector<Digest> heads_ = {Digest{}};  // Of the ledger at each size.
  std::vector<Seen> seen_;                  // Of each host's present life.
  std::vector<std::uint64_t> shown_;  // The longest ledger that any recovered life of a region had.
  std::map<std::uint64_t, std::pair<HostId, std::uint64_t>> leaders_;  // Host and life, by ballot.
  Instant durable_at_;
};

}  // namespace headwater::sim
