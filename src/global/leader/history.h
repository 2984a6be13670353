// The leader's part in history: which versions are kept, and when one is restored.
//
// Every hub writes the same checkpoints anyway, so keeping a version only means not deleting one.
// journal/history.md has the reasons.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

inline constexpr std::size_t kMaxPins = 32;

// Whether a majority has stored it, in parts for this many stripes. After `headwater restripe` the
// ledger's digests are of the old parts, until the hubs have reported the new ones.
bool IsStored(const proto::Kept& kept, std::uint32_t stripes);
std::size_t CountPins(const KeptVersions& kept);
// For messages about a version that LedgerTip::Protects.
std::string NameKept(const proto::Kept& kept);
std::string_view HowToRelease(const proto::Kept& kept);
// Of these ascending versions, the one whose loss leaves the smallest gap for its age.
std::uint64_t LeastMissed(std::span<const std::uint64_t> versions, std::uint64_t spacing);

// A pure function of the ledger and the hubs' reports.
class Historian {
 public:
  Historian(const ClusterConfig& config, const Ledger& ledger, const HubRoster& roster)
      : config_(config), ledger_(ledger), roster_(roster) {}

  // The manifest of a restore that is ordered, if there is one.
  [[nodiscard]] std::optional<proto::Manifest> Restore() const;
  // Adds to the next manifest the versions that are to be kept, pinned or released.
  void Amend(proto::Manifest& manifest) const;

 private:
  void GrantPins(KeptVersions& kept) const;
  void PinMilestone(const proto::Manifest& manifest, KeptVersions& kept) const;
  void RecordStored(KeptVersions& kept) const;
  [[nodiscard]] std::vector<std::uint64_t> Periodic(const KeptVersions& kept) const;
  [[nodiscard]] std::size_t Quota() const;
  void Thin(KeptVersions& kept, std::size_t quota) const;

  const ClusterConfig& config_;
  const Ledger& ledger_;
  const HubRoster& roster_;
};

}  // namespace headwater
