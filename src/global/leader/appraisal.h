// What a version makes of a region's work, for its age and for any outage. The leader decides by
// this. A region's head asks too, but only to foresee the leader's decision.
#pragma once

#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "ledger/ledger.h"
#include "proto/global.pb.h"
#include "work/outage.h"

namespace headwater {

// A region's report of some work.
struct ReportedWork {
  RegionId region = 0;
  VersionNumber base = 0;
  double length = 0;  // As in work/outage.h: zero unless it is long.
  double took_s = 0;
};

struct Appraisal {
  double discount = 1;
  bool ends_outage = false;    // It is long, and the run has hardly moved since it began.
  bool missed_outage = false;  // It is long, and an outage has ended without it.
};

// Whether an update of the delta is too old to follow version `parent` at any discount.
bool HasTooOldWork(const proto::DeltaHeader& delta, VersionNumber parent,
                   std::uint64_t max_staleness);

class Appraiser {
 public:
  // `last` is the ledger's last outage, or one that an open cut is about to end.
  Appraiser(const Ledger& ledger, Outage last, std::uint64_t max_staleness)
      : ledger_(ledger), last_(std::move(last)), max_staleness_(max_staleness) {}

  // For work that is to follow version `parent`.
  [[nodiscard]] Appraisal Of(const ReportedWork& work, VersionNumber parent) const;
  // The same, so that none of the delta's updates counts for more than its own age allows.
  [[nodiscard]] Appraisal Of(const proto::DeltaHeader& delta, VersionNumber parent) const;

  // Whether the versions since `base` hold training for half of the time that some work took. That
  // work then ends no outage, whatever its region's pace and however long those versions were.
  [[nodiscard]] bool RunWentOn(VersionNumber base, double took_s) const;

 private:
  const Ledger& ledger_;
  Outage last_;
  std::uint64_t max_staleness_;
};

}  // namespace headwater
