// The chain of chosen manifests, and what follows from it: versions, incarnations and verdicts.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/layout.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "ledger/run_health.h"
#include "proto/manifest.pb.h"
#include "store/storage.h"
#include "work/outage.h"

namespace headwater {

// A region's open incarnation. All zero before its first grant.
struct RegionStanding {
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  std::uint64_t judged = 0;  // Every sequence up to this one has its verdict.
};

using KeptVersions = std::map<std::uint64_t, proto::Kept>;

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

  // The tip after `manifest`, or why it may not come next.
  [[nodiscard]] Result<LedgerTip> After(const proto::Manifest& manifest) const;
};

// For one thread, const calls too.
class Ledger {
 public:
  static constexpr std::uint64_t kRecentEntries = 1024;

  // Fills an empty ledger, up to the first manifest that may not come next. Given a `source`, which
  // must hold each manifest before it is appended, only the recent ones stay in memory.
  // `visit` gets each manifest that is taken.
  Status Load(std::span<const std::string> manifests, ManifestSource source = {},
              const std::function<void(const proto::Manifest&)>& visit = {});

  // Whether `manifest` may come next: its index, parent and version follow on, each region's
  // judgements are its open incarnation's next sequences, and each grant adds 1.
  [[nodiscard]] Status Admits(const proto::Manifest& manifest) const;
  // Requires Admits.
  void Append(const proto::Manifest& manifest);

  [[nodiscard]] const LedgerTip& tip() const { return tip_; }
  [[nodiscard]] std::uint64_t size() const;  // Also the last index.
  [[nodiscard]] Digest head() const;         // The last manifest's digest. Zero if there is none.
  // The first manifest's digest, which names the history: it holds random nonces. Zero if none.
  [[nodiscard]] Digest origin() const { return origin_; }
  // Fails only if an old manifest was damaged on the disk while this process ran.
  [[nodiscard]] Result<proto::Manifest> Read(LedgerIndex index) const;
  [[nodiscard]] Result<std::string> ReadBytes(LedgerIndex index) const;
  // Ends the process on such damage, which the next start repairs from the other hubs. The recent
  // manifests are in memory, and so is the newest version's.
  [[nodiscard]] proto::Manifest at(LedgerIndex index) const;

  // The indexes that have failed to be read since this was last asked.
  [[nodiscard]] std::set<std::uint64_t> TakeUnreadable() const {
    return std::exchange(unreadable_, {});
  }

  // The digest that a majority computed, if a manifest has recorded it.
  [[nodiscard]] std::optional<Digest> Attested(VersionNumber version) const;

  // The newest version's number, and the model's layout. Empty before version 0.
  [[nodiscard]] std::optional<VersionNumber> version() const;
  [[nodiscard]] std::shared_ptr<const Layout> layout() const;
  // The tensors with fingerprints: version 0's, or else all that later manifests brought.
  [[nodiscard]] const std::vector<TensorSpec>& constants() const { return constants_; }
  [[nodiscard]] bool TakesConstants() const {
    return layout_ && layout_->tensors().back().fingerprint.empty();
  }
  // The layout's tensors, with every float parameter as fp32 once a site has more such than the
  // first had. Requires version 0.
  [[nodiscard]] std::vector<TensorSpec> TensorsToExport() const;
  // The index of the manifest that made `version`.
  [[nodiscard]] LedgerIndex IndexOf(VersionNumber version) const;
  // The run's progress at that version, which fails as Read does, and at the newest.
  [[nodiscard]] Result<Progress> ProgressAt(VersionNumber version) const;
  [[nodiscard]] Progress progress() const {
    return recent_.empty() ? Progress() : recent_.back().progress;
  }
  [[nodiscard]] proto::RunHealth health() const { return health_.Report(*tip_.kept); }
  [[nodiscard]] std::vector<Throughput> ClaimsBeside(RegionId region) const {
    return health_.ClaimsBeside(region);
  }

  // The versions that restores made, in order.
  [[nodiscard]] const std::vector<std::uint64_t>& restores() const { return restores_; }
  [[nodiscard]] const Outage& last_outage() const { return last_outage_; }
  [[nodiscard]] RegionStanding standing(RegionId region) const;
  [[nodiscard]] Verdict Lookup(const DeltaId& delta) const;
  // The index of the manifest that judged `delta`. Zero if none did.
  [[nodiscard]] Result<LedgerIndex> IndexOf(const DeltaId& delta) const;

 private:
  // Old manifests are read back, and summed up, in blocks of this many.
  static constexpr std::uint64_t kBlockEntries = 256;

  struct Entry {
    std::string manifest;  // Serialized, which takes a fraction of the memory.
    Progress progress;
  };
  // The judged deltas of one incarnation.
  struct Verdicts {
    std::vector<bool> applied;
    std::map<std::uint64_t, Verdict> refusals;  // By sequence, but for those that were stale.
    // Sequences and the indexes that judged them. Each delta is judged within a block's length of
    // the last of these that is not after it.
    std::vector<std::pair<std::uint64_t, std::uint64_t>> starts;
  };

  void Take(const proto::Manifest& manifest, const std::string& bytes, const Digest& digest);
  [[nodiscard]] const Entry* Recent(LedgerIndex index) const;

  LedgerTip tip_;
  Digest origin_;
  RunHealth health_;
  Outage last_outage_;
  std::vector<std::uint64_t> restores_;
  std::deque<Digest> attested_;  // By version. Zero where there is none.
  ManifestSource source_;
  std::deque<Entry> recent_;
  Entry newest_version_;                   // Once it is no longer recent.
  std::vector<Progress> progress_before_;  // For each block.
  // The first version of each run of manifests that all make one, and its index.
  std::map<std::uint64_t, std::uint64_t> version_runs_;
  std::shared_ptr<const Layout> layout_;
  std::vector<TensorSpec> constants_;
  std::uint32_t fp32_tensors_ = 0;                                   // The most in any tally.
  std::map<std::pair<RegionId, std::uint64_t>, Verdicts> verdicts_;  // By region and incarnation.

  mutable std::uint64_t cached_first_ = 0;  // The first index of the block in `cached_`.
  mutable std::vector<std::string> cached_;
  mutable std::set<std::uint64_t> unreadable_;
};

Digest DigestOf(const proto::Manifest& manifest);

}  // namespace headwater
