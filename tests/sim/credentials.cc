#include "sim/credentials.h"

#include <fmt/format.h>

#include <algorithm>

namespace headwater::sim {

void Credentials::OnStarted(const std::string& site, std::uint64_t session) {
  held_[session] = {site, newest_[site]};
}

Identity Credentials::Of(const std::string& region, std::uint64_t session) const {
  const Held& held = held_.at(session);
  return {
      .region = region, .name = held.site, .issued_at = WallTime(WallTime::duration(held.date))};
}

void Credentials::Revoke(World& world, const std::string& region, const std::string& site,
                         bool renewed) {
  const std::int64_t date = ++newest_[site];
  for (auto& [session, held] : held_) {
    if (renewed && held.site == site && held.date == date - 1) held.date = date;
  }
  const std::string line = fmt::format("site {} {} {} unsigned", region, site, date);
  voids_before_[line] = {site, date};
  for (RegionId told = 0; told < world.regions(); ++told) {
    for (const HostId host : world.HostsOf(told)) {
      if (world.random().Chance(0.4)) lists_[host] += line + "\n";
    }
  }
}

bool Credentials::WasRevoked(std::uint64_t session, const Ledger& chosen, LedgerIndex index) {
  while (!voids_before_.empty() && read_ < chosen.size()) {
    const proto::Manifest manifest = chosen.at(++read_);
    for (const std::string& line : manifest.revocations())
      recorded_.emplace(read_, voids_before_.at(line));
  }
  const Held& held = held_.at(session);
  return std::any_of(recorded_.begin(), recorded_.lower_bound(index), [&](const auto& entry) {
    return entry.second.site == held.site && held.date < entry.second.date;
  });
}

}  // namespace headwater::sim
