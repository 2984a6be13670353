#include "global/head/site_claims.h"

#include <algorithm>

#include "base/convert.h"

namespace headwater {
namespace {

constexpr double kOfferS = 0.1;

}  // namespace

bool SiteClaims::Advance() {
  bool stranger = false;
  const RegionView view = region_.view();
  FindJoiningPoint(view.newcomer);
  for (const Version& version : view.unvouched) {
    const std::optional<bool> ours = Judge(version);
    // Until it has recovered, it is the disk that may be of another history.
    if (!ours || (!*ours && !agreement_.recovered())) continue;
    if (*ours) newest_ = std::max<VersionNumber>(newest_, version.number);
    tickets_.erase({version.number, version.digest});
    region_.Vouch(version, *ours);
    stranger = stranger || !*ours;
  }
  return stranger;
}

void SiteClaims::FindJoiningPoint(std::uint64_t newcomer) {
  if (joining_ticket_ && agreement_.Confirmed(*joining_ticket_)) {
    joining_point_ = {asked_for_, agreement_.ledger().version().value_or(0)};
    joining_ticket_.reset();
  }
  if (joining_ticket_ || newcomer <= asked_for_ || !agreement_.recovered()) return;
  asked_for_ = newcomer;
  joining_ticket_ = agreement_.Confirm();
}

// Reports repeat, and a manifest goes to every hub ahead of the heartbeats. So a large offer goes
// in parts that even the thinnest link carries at once.
void SiteClaims::Describe(const ClusterConfig& config, proto::Report& report) const {
  const std::vector<TensorSpec> offered = region_.view().offered_constants;
  if (offered.empty()) return;
  double bytes_per_s = report.bytes_per_s();
  for (const RegionConfig& region : config.regions) {
    if (!region.removed) bytes_per_s = std::min(bytes_per_s, region.budget_mbit_s * 1e6 / 8);
  }
  double room = bytes_per_s * kOfferS / static_cast<double>(config.regions.size());
  for (const TensorSpec& tensor : offered) {
    const proto::ModelSpec one = ToProto(std::vector{tensor});
    report.mutable_constants()->MergeFrom(one);
    room -= static_cast<double>(one.ByteSizeLong());
    if (room <= 0) return;
  }
}

std::optional<bool> SiteClaims::Judge(const Version& version) {
  const Ledger& ledger = agreement_.ledger();
  if (version.number >= ledger.tip().versions) {
    if (!agreement_.recovered()) return std::nullopt;
    // The site may have come from a region whose hub is ahead of this one.
    const auto [ticket, added] = tickets_.try_emplace({version.number, version.digest});
    if (added) ticket->second = agreement_.Confirm();
    return agreement_.Confirmed(ticket->second) ? std::optional(false) : std::nullopt;
  }
  const Result<std::optional<Attestation>> attested = ledger.FindAttested(version.number);
  if (!attested.ok()) return std::nullopt;
  if (const std::optional<Attestation>& right = *attested) return right->version == version;
  if (!lockstep_.sound() || lockstep_.applied().value().number < version.number)
    return std::nullopt;
  // Versions from before digests were recorded can't be told apart.
  return lockstep_.Computed(version.number).value_or(Attestation{version}).version == version;
}

}  // namespace headwater
