// The losses that sites and evaluators report, and which versions those speak for. Every hub
// reads the same from the same ledger, also after a restart. It decides only that a good version
// stays kept.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "headwater/types.h"
#include "ledger/evaluations.h"
#include "ledger/loss_watch.h"
#include "proto/manifest.pb.h"
#include "proto/status.pb.h"
#include "work/health.h"

namespace headwater {

class RunHealth {
 public:
  // In the ledger's order.
  void Take(const proto::Manifest& manifest);

  [[nodiscard]] proto::RunHealth Report(const std::map<std::uint64_t, proto::Kept>& kept) const;
  // What the median site of each other region last claimed.
  [[nodiscard]] std::vector<Throughput> ClaimsBeside(RegionId region) const;
  [[nodiscard]] const Evaluations& evaluations() const { return evaluations_; }
  // The last entry that accepts the sites' loss. Zero if there is none.
  [[nodiscard]] std::uint64_t accepted_at() const { return accepted_at_; }

 private:
  struct Region {
    Vitals vitals;  // Smoothed over some steps.
    std::vector<proto::Outlier> outliers;
    VersionNumber version = 0;  // Of its newest delta.
    LossWatch watch;
    bool far = false;  // Above the other regions.
    VersionNumber high_since = 0;
    std::optional<double> accepted;   // Its loss when the operator last called that sound.
    VersionNumber reported_from = 0;  // No site's last loss is from an older version.

    // Of most of its work, which may be an outlier's. Requires a loss.
    [[nodiscard]] double MainLoss() const;
    // The share of its tokens that is not known to be sound.
    [[nodiscard]] double Doubted() const;

    friend HW_FIELDS(Region, a, b, c, d, e, f, g, h);
  };
  // Versions that the evidence speaks for.
  struct Stretch {
    std::uint64_t first = 0;
    std::uint64_t end = 0;

    friend HW_FIELDS(Stretch, a, b);
  };
  struct Point {
    VersionNumber version = 0;
    std::optional<double> loss;
    double size = 0;

    friend HW_FIELDS(Point, a, b, c);
  };

  void TakeVersion(const proto::Manifest& manifest);
  void AcceptLoss();
  void TakeEvaluations(const proto::Manifest& manifest);
  // Whether an evaluator has found the versions from there on as good as those before.
  [[nodiscard]] bool IsEvaluatedSound(VersionNumber since,
                                      const Evaluations::Findings& found) const;
  // Adds what evaluators say, and the good version if they or the sites doubt the newest.
  void AddVerdict(const std::map<std::uint64_t, proto::Kept>& kept, bool sites_doubt,
                  proto::RunHealth& report) const;
  // The version's losses were measured on weights no older than version `base`.
  void Judge(double steps, VersionNumber version, VersionNumber base);
  // The newest version from which all have reported, but for doubted and `spare` other tokens.
  [[nodiscard]] VersionNumber ReportedFrom(double spare) const;
  void Doubt(VersionNumber version);
  [[nodiscard]] bool WasGood(VersionNumber version) const;
  // Whether the newest version descends from it, which one that a restore went back over doesn't.
  [[nodiscard]] bool IsAncestor(VersionNumber version) const;

  std::map<RegionId, Region> regions_;
  std::deque<Point> recent_;
  LossWatch watch_;  // Of the median token's region, so a minority raises no alarm.
  std::map<std::uint64_t, LossWatch> watch_at_kept_;
  VersionNumber spike_since_ = 0;
  std::uint64_t accepted_at_ = 0;
  bool is_signed_ = false;  // Some region's loss has been under zero.
  VersionNumber leap_ = 0;  // The last version whose updates were far larger than those before.
  std::vector<Restore> restores_;
  std::vector<Stretch> good_{1};  // The last may still grow.
  Evaluations evaluations_;

  friend HW_FIELDS(RunHealth, a, b, c, d, e, f, g, h, i, j, k);
};

}  // namespace headwater
