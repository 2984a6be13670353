#include "region/head/returners.h"

#include <utility>

namespace headwater::regional {

std::vector<SiteUpdate> Returners::Sift(std::span<const SiteId> sites,
                                        std::vector<SiteUpdate> updates) {
  std::vector<SiteId> all = std::exchange(sites_, {});
  all.insert(all.end(), sites.begin(), sites.end());
  std::ranges::move(updates, std::back_inserter(updates_));
  updates = std::exchange(updates_, {});
  std::vector<bool> waits;
  waits.reserve(updates.size());
  for (const SiteUpdate& update : updates)
    waits.push_back(model_.AwaitsPeers(update, updates, rounds_.period()));
  std::vector<SiteUpdate> passed;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (waits[index] && rounds_.Hold(all[index])) {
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
