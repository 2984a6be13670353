#include "region/head/suspects.h"

#include <utility>

namespace headwater::regional {

std::vector<SiteUpdate> Suspects::Sift(std::span<const SiteId> sites,
                                       std::vector<SiteUpdate> updates, Instant now) {
  std::vector<SiteId> all = std::exchange(sites_, {});
  all.insert(all.end(), sites.begin(), sites.end());
  std::ranges::move(updates, std::back_inserter(updates_));
  updates = std::exchange(updates_, {});
  const std::vector<bool> is_suspect = model_.FindSuspects(updates, rounds_.period(), now);
  std::vector<SiteUpdate> passed;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (is_suspect[index] && rounds_.Hold(all[index])) {
      sites_.push_back(all[index]);
      updates_.push_back(std::move(updates[index]));
    } else {
      rounds_.Release(all[index]);
      passed.push_back(std::move(updates[index]));
    }
  }
  return passed;
}

}  // namespace headwater::regional
