#include "global/leader/first_version.h"

#include <algorithm>
#include <map>

#include "base/convert.h"
#include "base/layout.h"

namespace headwater {
namespace {

constexpr Duration kWaitForOffers = std::chrono::seconds(2);

Digest NameOf(const proto::FirstOffer& offer) { return FromProto(offer.payload().name()); }

}  // namespace

bool FirstVersion::Stores(const proto::Report& report) const {
  return pick_ && (FromProto(report.stored_first()) == NameOf(*pick_) ||
                   NameOf(report.offer()) == NameOf(*pick_));
}

bool FirstVersion::Review(const HubRoster& roster, Instant now) {
  const std::vector<RegionId> live = roster.live_regions();
  if (pick_) {
    if (std::ranges::any_of(live, [&](RegionId id) { return Stores(roster.report(id)); })) {
      return false;
    }
    pick_.reset();
    return true;
  }

  std::map<Digest, int> votes;
  const proto::FirstOffer* best = nullptr;
  for (const RegionId region : live) {
    const proto::FirstOffer& offer = roster.report(region).offer();
    if (!offer.has_model()) continue;
    const int count = ++votes[NameOf(offer)];
    if (best == nullptr || count > votes[NameOf(*best)]) best = &offer;
  }
  if (best == nullptr) return false;
  if (!first_offer_at_) first_offer_at_ = now;
  const bool common = roster.MajorityHas(
      [&](const auto& report) { return NameOf(report.offer()) == NameOf(*best); });
  if (!common && now - *first_offer_at_ < kWaitForOffers) return false;
  const Result<Layout> layout = Layout::Of(FromProto(best->model()));
  if (!layout.ok() || layout->shards() != best->shards()) return false;
  pick_ = *best;
  return true;
}

std::optional<proto::Manifest> FirstVersion::Ready(const HubRoster& roster) const {
  if (!pick_ || !roster.MajorityHas([this](const auto& report) { return Stores(report); })) {
    return std::nullopt;
  }
  proto::Manifest manifest = pick_->start();
  *manifest.mutable_payload() = pick_->payload();
  *manifest.mutable_model() = pick_->model();
  return manifest;
}

}  // namespace headwater
