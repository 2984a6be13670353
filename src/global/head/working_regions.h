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
      if (last.incarnation == ledger.standing(region).incarnation && now - last.at < kLately)
        mask |= std::uint64_t{1} << region.value();
    }
    return mask;
  }

 private:
  // A head that has been idle for this long has no unjudged work to lose.
  static constexpr Duration kLately = std::chrono::minutes(10);

  struct Judged {
    std::uint64_t incarnation = 0;
    Instant at;
  };

  std::map<RegionId, Judged> last_;
};

}  // namespace headwater
