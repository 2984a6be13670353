// The rules for what may come next in a ledger.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/ids.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "ledger/manifest_bytes.h"

namespace headwater {

// A grant names its machine in these low bits of its nonce.
inline constexpr unsigned kMachineBits = 16;

// A region's open incarnation. All zero before its first grant.
struct RegionStanding {
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  std::uint64_t judged = 0;    // Every sequence up to this one has its verdict.
  VersionNumber moved_at = 0;  // The version at which the grant last went to another machine.
};

using KeptVersions = std::map<std::uint64_t, proto::Kept>;

// `keep_every_tokens` pins no version while so many that it has pinned still are.
inline constexpr std::size_t kMaxMilestones = 100;
std::size_t CountMilestones(const KeptVersions& kept);

// All that decides what may come next in a ledger. It is cheap to copy, so a batch of manifests can
// be checked before any of it is stored.
struct LedgerTip {
  std::uint64_t size = 0;
  Digest head;
  std::uint64_t versions = 0;
  std::uint64_t attested = 0;  // No version below this one may be attested any more.
  std::map<RegionId, RegionStanding> standings;
  std::shared_ptr<const KeptVersions> kept = std::make_shared<const KeptVersions>();
  VersionNumber restored_at = 0;  // The version that the last restore made. Earlier work is void.
  VersionNumber restored_from = 0;
  VersionNumber undo = 0;     // As Replaced was before that restore.
  std::uint64_t pins_at = 0;  // The index of the last manifest that pinned or unpinned a version.

  // The version to keep for the newest one's weights. A restore has no checkpoint of its own.
  [[nodiscard]] VersionNumber Replaced() const;
  // Whether only an operator's wish can end its keeping.
  [[nodiscard]] bool Protects(const proto::Kept& each) const {
    return each.pinned() || each.version() == undo;
  }

  // The tip after `manifest`, whose bytes have that digest, or why it may not come next.
  [[nodiscard]] Result<LedgerTip> After(const proto::Manifest& manifest,
                                        const Digest& digest) const;
  // The same in place, for a manifest that is understood. A failure leaves the tip half changed.
  Status Take(const proto::Manifest& manifest, const Digest& digest);
};

}  // namespace headwater
