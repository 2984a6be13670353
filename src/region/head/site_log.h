// What the hub says about its sites: a line in the log for each event, and their state for
// `status`.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "region/head/roster.h"
#include "region/head/rounds.h"
#include "region/head/subleases.h"
#include "region/site_service.h"

namespace headwater::regional {

class SiteLog {
 public:
  void Arrived(const std::string& name);
  // `state` is "removed" or "refused". The site stays in the report until many others have gone.
  void Gone(const std::string& name, const std::string& state, const std::string& reason);
  void Settled(const UpdateOutcome& outcome);
  // The ledger has judged a delta that holds work of this site.
  void Judged(const std::string& name, const proto::Judgement& judgement);

  // All but the round.
  [[nodiscard]] RegionStatus Report(const Roster& roster, const Rounds& rounds,
                                    const Subleases& subleases, const Books& books) const;
  [[nodiscard]] std::vector<SiteReceipt> Receipts(const std::string& name) const;

 private:
  struct Site {
    SiteStatus status;
    std::vector<SiteReceipt> receipts;
    // The last time that its work counted for less, and for how many more updates that is shown.
    std::string note;
    int note_lasts = 0;
  };

  static void Note(Site& site, std::string note);

  RegionStatus totals_;
  std::map<std::string, Site> sites_;
  std::deque<std::string> gone_;
};

}  // namespace headwater::regional
