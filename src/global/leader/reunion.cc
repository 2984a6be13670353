#include "global/leader/reunion.h"

namespace headwater {
namespace {

// Deltas that were sealed before the outage come first, and a region has at most two.
constexpr int kMostCutsBefore = 2;
constexpr double kPatienceS = 2;

}  // namespace

bool IsWholeOutage(std::span<const proto::DeltaHeader> work, const Outage& last) {
  std::set<RegionId> absent = last.regions;
  bool follows = false;
  for (const proto::DeltaHeader& delta : work) {
    absent.erase(delta.id().region());
    follows = follows || last.EndedAfter(delta.base());
  }
  return !follows || absent.empty();
}

std::set<RegionId> WorkedSince(const Ledger& ledger, VersionNumber first) {
  std::set<RegionId> regions;
  for (VersionNumber version = first; version <= ledger.version(); ++version) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    if (!manifest.ok()) continue;
    for (const proto::Judgement& judgement : manifest->judgements()) {
      if (judgement.applied()) regions.insert(judgement.delta().region());
    }
  }
  return regions;
}

std::vector<RegionId> Reunion::Pick(const Due& due, double version_s, Instant now) {
  if (due.of_outage.empty()) {
    if (!due.others.empty()) *this = {};
    return due.others;
  }
  if (!since_) since_ = now;
  if (!due.others.empty() && cuts_ < kMostCutsBefore) {
    ++cuts_;
    since_ = now;
    return due.others;
  }
  if (due.some_are_missing && ToSeconds(now - *since_) < kPatienceS + version_s) return {};
  *this = {};
  return due.of_outage;
}

}  // namespace headwater
