#include "region/head/ward.h"

namespace headwater::regional {

using proto::Quarantine;

std::string Ward::Reason(const std::string& site) const {
  if (ledger_->At(self_) == Quarantine::ORDERED) return "an operator has quarantined the region";
  if (ledger_->At(self_, site) == Quarantine::ORDERED)
    return "an operator has quarantined the site";
  return {};
}

void Ward::Describe(std::vector<SiteStatus>& sites) const {
  for (SiteStatus& site : sites) {
    if (!Holds(site.name) || site.state == "removed" || site.state == "refused") continue;
    site.state = "quarantined";
    site.reason = Reason(site.name);
  }
}

}  // namespace headwater::regional
