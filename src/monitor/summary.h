// A hub's status in the form that travels.
#pragma once

#include <array>
#include <string_view>

#include "config/config.h"
#include "monitor/hub_status.h"
#include "monitor/trends.h"
#include "proto/status.pb.h"

namespace headwater {

// By proto::SiteSummary::State.
inline constexpr std::array<std::string_view, 8> kSiteStates{
    "refused", "slow", "removed", "joining", "training", "hung", "quarantined", "waiting"};
using SiteCounts = std::array<std::uint32_t, kSiteStates.size()>;

SiteCounts CountSites(const RegionStatus& region);
// Those whose updates go into rounds.
template <typename Counts>
std::uint32_t WorkingSites(const Counts& counts) {
  return counts[proto::SiteSummary::TRAINING] + counts[proto::SiteSummary::SLOW];
}

// As in proto::Picture.
std::string OwnRefusal(const HubStatus& status);
std::string StripeRefusal(const HubStatus& status);

// Whether a version of this age should have had a successor. A period of zero is unknown.
bool IsOverdue(double age_s, double period_s);

// Lists every site.
proto::HubSummary Summarize(const HubStatus& status, const Rates& rates,
                            const ClusterConfig& config);
// Keeps `most` of the sites that need attention, the worst first.
void KeepTroubledSites(proto::HubSummary& hub, int most);

// Code that reads a summary or a picture requires these, so check one that came from elsewhere.
bool IsValid(const proto::HubSummary& hub);
bool IsValid(const proto::Picture& picture);

}  // namespace headwater
