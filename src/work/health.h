// The loss and the size of several members' work together, which one broken member can't swamp.
// A region's members are its sites, and the run's are its regions.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/manifest.pb.h"
#include "work/throughput.h"

namespace headwater {

// No sum of such losses overflows a float.
inline constexpr double kLargestLoss = 1e30;
// Of proto::Offer::batches.
inline constexpr std::size_t kKeptBatches = 6;

struct Vitals {
  std::string member;
  double tokens = 0;
  std::optional<double> loss;
  double size = 0;     // The root mean square of the parameters' changes, divided by the steps.
  Throughput claimed;  // Lately.
  double silent = 0;   // The share of its tokens that no loss speaks for.

  // Becomes the mean of both, by tokens.
  void Add(const Vitals& more);
};

struct Health {
  // The mean by tokens, without members whose loss is far above the others'.
  std::optional<double> loss;
  double size = 0;               // The median member's.
  Throughput claimed;            // Likewise.
  double tokens = 0;             // Of all members.
  std::vector<Vitals> outliers;  // Well above the median in either, the furthest first.
  double silent = 0;             // Of all tokens.
  double far = 0;                // The share of all tokens whose loss is far above `loss`.
};

bool IsFarLoss(double loss, double usual);

// Tells a site that reports no loss from one that reports it only now and then.
class LossCadence {
 public:
  // Call for each update that has a loss, with the version that it was trained from.
  void OnLoss(const std::string& site, VersionNumber base) { sites_[site].reported_from = base; }
  // Call for each delta that has work of the site.
  bool IsSilent(const Vitals& site);
  // As proto::Tally::reported_from, for a delta's sites.
  [[nodiscard]] std::optional<VersionNumber> OldestReport(std::span<const Vitals> sites) const;

 private:
  struct Gaps {
    std::uint64_t open = 0;  // These two are in deltas.
    std::uint64_t longest = 0;
    VersionNumber reported_from = 0;
  };
  std::map<std::string, Gaps> sites_;
};

Health HealthOf(std::span<const Vitals> members);

// A region's health as the ledger keeps it, and as a member of the run.
void Write(const Health& health, proto::Tally& tally);
Vitals VitalsOf(const proto::Judgement& judgement);

}  // namespace headwater
