// Which regions have a head that hands in work, by the verdicts that this hub has seen.
#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "ledger/ledger.h"

namespace headwater {

class WorkingRegions {
 public:
  void OnChosen(const proto::Manifest& manifest, Instant now) {
    for (const proto::Judgement& judgement : manifest.judgements()) {
      last_[judgement.delta().region()] = {judgement.delta().incarnation(), now};
    }
  }

  // A bit for each.
  [[nodiscard]] std::uint64_t Mask(const Ledger& ledger, Instant now) const {
    std::uint64_t mask = 0;
    for (const auto& [region, last] : last_) {
      if (WorkedSince(region, ledger, now - kLately)) mask |= std::uint64_t{1} << region.value();
    }
    return mask;
  }

  [[nodiscard]] bool JustWorked(RegionId region, const Ledger& ledger, Instant now) const {
    return WorkedSince(region, ledger, now - kJustNow);
  }

 private:
  [[nodiscard]] bool WorkedSince(RegionId region, const Ledger& ledger, Instant since) const {
    const auto last = last_.find(region);
    return last != last_.end() && last->second.at > since &&
           last->second.incarnation == ledger.standing(region).incarnation;
  }

  // A head that has lost its sites keeps out for this long a spare that they may reach.
  static constexpr Duration kJustNow = std::chrono::seconds(30);
  // A head that has been idle for this long has no unjudged work to lose.
  static constexpr Duration kLately = std::chrono::minutes(10);

  struct Judged {
    std::uint64_t incarnation = 0;
    Instant at;
  };

  std::map<RegionId, Judged> last_;
};

}  // namespace headwater
