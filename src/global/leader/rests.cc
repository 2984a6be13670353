#include "global/leader/rests.h"

#include <algorithm>
#include <optional>

#include "numeric/feedback.h"

namespace headwater {
namespace {

// Other regions that train on undo the noise themselves, and it must not be taken back twice.
constexpr std::uint64_t kMostVersionsSince = 16;

}  // namespace

float ShareOfRest(const Ledger& ledger, RegionId region) {
  const std::uint64_t deltas = std::min(ledger.standing(region).judged, kRunsInRest);
  std::uint64_t found = 0;
  std::uint64_t versions_since = 0;
  std::optional<float> least;
  for (std::uint64_t back = 0; found < deltas; ++back) {
    if (back == std::min(ledger.size(), Ledger::kRecentEntries)) return 0;
    const Result<proto::Manifest> manifest = ledger.Read(ledger.size() - back);
    if (!manifest.ok()) return 0;
    if (found == 0 && (manifest->rule().closing() || manifest->has_restore() ||
                       versions_since > kMostVersionsSince)) {
      return 0;
    }
    if (manifest->has_payload()) ++versions_since;
    for (const proto::Judgement& judgement : manifest->judgements()) {
      if (judgement.delta().region() != region) continue;
      ++found;
      // A delta of zeros has no noise.
      if (judgement.applied() && judgement.size() == 0) continue;
      least = std::min(judgement.share(), least.value_or(judgement.share()));
    }
  }
  return least.value_or(0);
}

}  // namespace headwater
