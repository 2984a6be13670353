// When a hub reports to the leader: at once if it has news, and otherwise now and then. What can
// be large keeps to a share of the link.
#pragma once

#include <string>

#include "base/time.h"
#include "global/head/demand_packer.h"
#include "headwater/types.h"
#include "proto/global.pb.h"

namespace headwater {

class ReportPacer {
 public:
  // The next report is due whatever it says, as there is a new leader.
  void Hurry();
  // Returns whether to send `report`, and if so gives it its serial and leaves out what must wait.
  // `bytes_per_s` is by DataBytesPerS.
  bool Admit(proto::Report& report, bool votes, double bytes_per_s, Instant now);

 private:
  void ThinOutTallies(proto::Report& report, double bytes_per_s, Instant now);
  void ThinOutOffer(proto::Report& report, Instant now);

  DemandPacker packer_;
  std::uint64_t ballot_ = 0;
  DeltaId newest_tally_;  // That has been sent.
  Instant tallies_sent_at_;
  Instant offer_at_;
  std::string reported_news_;
  std::uint64_t reports_sent_ = 0;
  Instant report_at_;
};

}  // namespace headwater
