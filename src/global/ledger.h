// The chain of chosen manifests, and what follows from it: versions, incarnations and verdicts.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/layout.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "proto/manifest.pb.h"

namespace headwater {

// A region's open incarnation. All zero before its first grant.
struct RegionStanding {
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  std::uint64_t judged = 0;  // Every sequence up to this one has its verdict.
};

// All that decides what may come next in a ledger. It is cheap to copy, so a batch of manifests can
// be checked before any of it is stored.
struct LedgerTip {
  std::uint64_t size = 0;
  Digest head;
  std::uint64_t versions = 0;
  std::map<RegionId, RegionStanding> standings;

  // The tip after `manifest`, or why it may not come next.
  [[nodiscard]] Result<LedgerTip> After(const proto::Manifest& manifest) const;
};

class Ledger {
 public:
  // Whether `manifest` may come next: its index, parent and version follow on, each region's
  // judgements are its open incarnation's next sequences, and each grant adds 1.
  [[nodiscard]] Status Admits(const proto::Manifest& manifest) const;
  // Requires Admits.
  void Append(const proto::Manifest& manifest);

  [[nodiscard]] const LedgerTip& tip() const { return tip_; }
  [[nodiscard]] std::uint64_t size() const;  // Also the last index.
  [[nodiscard]] Digest head() const;         // The last manifest's digest. Zero if there is none.
  [[nodiscard]] proto::Manifest at(std::uint64_t index) const;

  // The newest version's number, and the model's layout. Empty before version 0.
  [[nodiscard]] std::optional<std::uint64_t> version() const;
  [[nodiscard]] std::shared_ptr<const Layout> layout() const;
  // The index of the manifest that made `version`, and the run's progress at that version.
  [[nodiscard]] std::uint64_t IndexOf(std::uint64_t version) const;
  [[nodiscard]] Progress ProgressAt(std::uint64_t version) const;

  [[nodiscard]] RegionStanding standing(RegionId region) const;
  [[nodiscard]] Verdict Lookup(const DeltaId& delta) const;

 private:
  struct VersionEntry {
    std::uint64_t index = 0;
    Progress progress;
  };

  LedgerTip tip_;
  std::vector<std::string> manifests_;  // Serialized, which takes a fraction of the memory.
  std::vector<VersionEntry> versions_;
  std::shared_ptr<const Layout> layout_;
  // For each region and incarnation, whether each judged sequence was applied.
  std::map<std::pair<RegionId, std::uint64_t>, std::vector<bool>> applied_;
};

Digest DigestOf(const proto::Manifest& manifest);

}  // namespace headwater
