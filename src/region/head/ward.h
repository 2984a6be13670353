// Which of a region's sites are in quarantine, and why. A pure state machine.
//
// Its jury's findings take effect at once, also in a cut-off region. It then asks for them to be
// put into the ledger, where an operator and the hub's next head find them.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "region/site_service.h"
#include "region/update.h"
#include "work/jury.h"
#include "work/quarantine.h"

namespace headwater::regional {

class Ward {
 public:
  explicit Ward(RegionId self) : self_(self) {}

  void SetLedger(std::shared_ptr<const Quarantines> ledger);
  void Hear(const ForeignWork& work) { jury_.Hear(work); }
  void Hear(std::span<const SiteUpdate> updates);
  // Call once it has heard all of a round's updates. Returns the trials that begin.
  std::vector<judging::Jury::Trial> Review();
  // Whether the next regional model must leave out one of those that it has heard since.
  [[nodiscard]] bool heard_trial() const { return heard_trial_; }

  // Why the site's updates are refused. Empty unless it is in quarantine.
  [[nodiscard]] std::string Reason(const std::string& site) const;
  [[nodiscard]] bool Holds(const std::string& site) const { return !Reason(site).empty(); }
  // The findings that the ledger lacks. Null if there are none.
  [[nodiscard]] const std::shared_ptr<const proto::QuarantineList>& wishes() const {
    return wishes_;
  }
  [[nodiscard]] std::optional<double> foreign_agreement() const {
    return jury_.foreign_agreement();
  }
  void Describe(std::vector<SiteStatus>& sites) const;

 private:
  [[nodiscard]] judging::Jury::Standing StandingOf(const std::string& site) const;
  void ListWishes();

  RegionId self_;
  std::shared_ptr<const Quarantines> ledger_ = std::make_shared<Quarantines>();
  std::shared_ptr<const Layout> layout_;  // Whose seams the jury has.
  judging::Jury jury_;
  bool heard_trial_ = false;
  std::map<std::string, judging::Fault> broken_;  // With kNone, an earlier head has found it.
  std::shared_ptr<const proto::QuarantineList> wishes_;
};

}  // namespace headwater::regional
