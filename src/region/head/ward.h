// Which of a region's sites are in quarantine, and why. A pure state machine.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "region/site_service.h"
#include "work/quarantine.h"

namespace headwater::regional {

class Ward {
 public:
  explicit Ward(RegionId self) : self_(self) {}

  void SetLedger(std::shared_ptr<const Quarantines> ledger) { ledger_ = std::move(ledger); }

  // Why the site's updates are refused. Empty unless it is in quarantine.
  [[nodiscard]] std::string Reason(const std::string& site) const;
  [[nodiscard]] bool Holds(const std::string& site) const { return !Reason(site).empty(); }
  void Describe(std::vector<SiteStatus>& sites) const;

 private:
  RegionId self_;
  std::shared_ptr<const Quarantines> ledger_ = std::make_shared<Quarantines>();
};

}  // namespace headwater::regional
