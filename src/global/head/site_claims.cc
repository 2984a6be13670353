#include "global/head/site_claims.h"

#include "base/convert.h"

namespace headwater {

bool SiteClaims::Advance() {
  if (const Ledger& ledger = agreement_.ledger();
      ledger.version() && constants_told_ != ledger.constants().size()) {
    constants_told_ = ledger.constants().size();
    region_.SetConstants(ledger.constants());
  }
  if (!agreement_.recovered()) return false;
  bool stranger = false;
  for (const Version& version : region_.Unvouched()) {
    const std::optional<bool> ours = Judge(version);
    if (!ours) continue;
    tickets_.erase({version.number, version.digest});
    region_.Vouch(version, *ours);
    stranger = stranger || !*ours;
  }
  return stranger;
}

void SiteClaims::Describe(proto::Report& report) const {
  if (constants_told_ != 0) return;
  const std::vector<TensorSpec> offered = region_.OfferedConstants();
  if (!offered.empty()) *report.mutable_constants() = ToProto(offered);
}

std::optional<bool> SiteClaims::Judge(const Version& version) {
  const Ledger& ledger = agreement_.ledger();
  if (version.number >= ledger.tip().versions) {
    // The site may have come from a region whose hub is ahead of this one.
    const auto [ticket, added] = tickets_.try_emplace({version.number, version.digest});
    if (added) ticket->second = agreement_.Confirm();
    return agreement_.Confirmed(ticket->second) ? std::optional(false) : std::nullopt;
  }
  if (const std::optional<Digest> digest = ledger.Attested(version.number))
    return *digest == version.digest;
  if (!lockstep_.sound() || lockstep_.applied().value().number < version.number)
    return std::nullopt;
  // Versions from before digests were recorded can't be told apart.
  return lockstep_.DigestOf(version.number).value_or(version.digest) == version.digest;
}

}  // namespace headwater
