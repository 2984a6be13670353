// When a hub reports to the leader: at once if it has news, and otherwise now and then.
#pragma once

#include <string>

#include "base/time.h"
#include "proto/global.pb.h"

namespace headwater {

class ReportPacer {
 public:
  // The next report is due whatever it says, as there is a new leader.
  void Hurry() { report_at_ = {}; }
  // Returns whether to send `report`, and if so gives it its serial.
  bool Admit(proto::Report& report, bool votes, Instant now);

 private:
  std::string reported_news_;
  std::uint64_t reports_sent_ = 0;
  Instant report_at_;
};

}  // namespace headwater
