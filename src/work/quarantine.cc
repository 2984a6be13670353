#include "work/quarantine.h"

namespace headwater {

using proto::Quarantine;

Quarantine MakeQuarantine(RegionId region, const std::string& site, Quarantine::State state) {
  Quarantine entry;
  entry.set_region(region);
  entry.set_site(site);
  entry.set_state(state);
  return entry;
}

const char* NameOf(Quarantine::State state) {
  switch (state) {
    case Quarantine::ORDERED:
      return "ordered";
    case Quarantine::BROKEN:
      return "broken";
    case Quarantine::TRUSTED:
      return "trusted";
    default:
      return "none";
  }
}

void Quarantines::Take(const proto::Manifest& manifest) {
  for (const Quarantine& entry : manifest.quarantines()) {
    changed_at_ = manifest.index();
    if (entry.state() == Quarantine::NONE) {
      states_.erase({entry.region(), entry.site()});
    } else {
      states_[{entry.region(), entry.site()}] = entry.state();
    }
  }
}

Quarantines::State Quarantines::At(RegionId region, const std::string& site) const {
  const auto found = states_.find({region, site});
  return found == states_.end() ? Quarantine::NONE : found->second;
}

Quarantines::State Quarantines::InForce(RegionId region, const std::string& site) const {
  const State own = At(region, site);
  const State regions = At(region);
  return own == Quarantine::ORDERED || regions == Quarantine::NONE ? own : regions;
}

bool Quarantines::Fits(const Quarantine& entry, std::size_t added) const {
  if (entry.state() == Quarantine::NONE || states_.contains({entry.region(), entry.site()}))
    return true;
  return states_.size() + added < kMostQuarantines / (entry.state() == Quarantine::BROKEN ? 2 : 1);
}

std::vector<RegionId> Quarantines::Regions() const {
  std::vector<RegionId> regions;
  for (const auto& [member, state] : states_) {
    if (member.second.empty() && state == proto::Quarantine::ORDERED)
      regions.push_back(member.first);
  }
  return regions;
}

proto::QuarantineList Quarantines::List() const {
  proto::QuarantineList list;
  list.set_changed_at(changed_at_);
  for (const auto& [member, state] : states_) {
    *list.add_entries() = MakeQuarantine(member.first, member.second, state);
  }
  return list;
}

}  // namespace headwater
