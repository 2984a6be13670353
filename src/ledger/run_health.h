// The run's training loss, as the ledger tells it, and whether that has spiked. Every hub reads the
// same from the same ledger, also after a restart. It decides only that a good version stays kept.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headwater/types.h"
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

 private:
  struct Region {
    Vitals vitals;  // Smoothed over some steps.
    std::vector<proto::Outlier> outliers;
    VersionNumber version = 0;  // Of its newest delta.
  };
  // Of the median region's loss, so that no one region raises the alarm.
  struct Usual {
    double loss = 0;
    double jitter = 0;
    double steps = 0;  // That it was learnt from.
    std::uint64_t versions = 0;
  };
  struct Spike {
    std::uint64_t last_good = 0;
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    double steps = 0;
  };
  struct Point {
    VersionNumber version = 0;
    std::optional<double> loss;
    double size = 0;
  };

  void TakeVersion(const proto::Manifest& manifest);
  // `loss` was measured on weights no older than version `base`.
  void Watch(double loss, double steps, VersionNumber version, VersionNumber base);
  void Learn(double loss, double steps);
  [[nodiscard]] bool WasGood(VersionNumber version) const;
  // Whether the newest version descends from it, which one that a restore went back over doesn't.
  [[nodiscard]] bool IsAncestor(VersionNumber version) const;

  std::map<RegionId, Region> regions_;
  std::deque<Point> recent_;
  double median_loss_ = 0;
  Usual usual_;
  std::map<std::uint64_t, Usual> usual_at_kept_;
  VersionNumber last_good_ = 0;
  std::vector<Restore> restores_;
  std::vector<Spike> spikes_;
  bool spiking_ = false;  // The last of them goes on.
};

}  // namespace headwater
