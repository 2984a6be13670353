// All that follows from a ledger's entries, so that a hub can go on without reading them.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "data/positions.h"
#include "ledger/ledger_tip.h"
#include "ledger/run_health.h"
#include "ledger/seating.h"
#include "store/storage.h"
#include "work/books.h"
#include "work/outage.h"
#include "work/quarantine.h"

namespace headwater {

// Snapshots hold it. Raise kSnapshotForm with any change to its members, or to what Take makes of
// entries that were stored before. No member may grow with each version.
struct LedgerState {
  // What finds things in a chapter, and checks a copy of it.
  struct Chapter {
    Digest digest;  // Of all its entries, by Chained.
    Progress progress_before;
    std::uint64_t attested_before = 0;

    friend HW_FIELDS(Chapter, a, b, c);
  };
  using Attested = std::map<std::uint64_t, std::pair<Digest, Digest>>;
  using Starts = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

  std::uint64_t chapter_entries = kChapterEntries;
  LedgerTip tip;
  Digest origin;
  Seating seating;
  Progress progress;
  proto::ModelSpec model;
  proto::ModelSpec later_constants;
  std::uint32_t fp32_tensors = 0;  // The most in any tally.
  RunHealth health;
  Outage last_outage;
  std::vector<std::uint64_t> restores;
  std::map<RegionId, Books> books;
  Quarantines quarantines;
  proto::Drains drains;
  std::vector<std::string> revocations;  // In the order of their entries.
  proto::Recipe recipe;
  data::Positions positions;

  std::vector<Chapter> chapters;  // The last may still grow.
  // The first version of each run of manifests that all make one, and its index.
  Starts version_runs;
  // By region and incarnation: the first sequence that each chapter judges, and its index.
  std::map<std::pair<RegionId, std::uint64_t>, Starts> judged;
  // Digests of weights and momentum by version: all from `attested_from` on, and those of most kept
  // versions.
  Attested attested;
  std::uint64_t attested_from = 0;

  // The manifest must be one that may come next.
  void Take(const proto::Manifest& manifest, const Digest& digest);
  [[nodiscard]] std::uint64_t ChapterOf(LedgerIndex index) const {
    return (index - 1) / chapter_entries;
  }
  [[nodiscard]] LedgerIndex IndexOf(VersionNumber version) const;

  friend HW_FIELDS(LedgerState, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v);
};

void TakeAttested(const proto::Manifest& manifest, LedgerState::Attested& attested);
Progress After(Progress progress, const proto::Manifest& manifest);
// A chapter's digest after one more entry. It begins as zero.
Digest Chained(const Digest& chapter, const Digest& entry);

}  // namespace headwater
