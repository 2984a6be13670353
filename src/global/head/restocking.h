// Whether the disks of a shift have made up for those that they may have replaced.
#pragma once

#include <algorithm>
#include <optional>

#include "global/head/stripe_reports.h"
#include "ledger/ledger.h"

namespace headwater {

// An earlier disk can have held no later version than the first that a leader confirms to this
// shift. So the debt is fixed, and a hub pays it off even if it always trails the run.
class Restocking {
 public:
  // Call it while every stripe reports, and the hub serves and votes as far as it should.
  void Advance(const Ledger& ledger, const StripeReports& reports, VersionNumber leaders_version) {
    if (!owed_) owed_ = leaders_version;
    const auto lacks = [&](const auto& each) {
      return ledger.tip().Protects(each.second) && reports.LackKept(each.first);
    };
    const bool has_version = ledger.version() ? reports.Store(*owed_) : owed_ == 0;
    done_ = done_ || (has_version && std::ranges::none_of(*ledger.tip().kept, lacks));
  }

  [[nodiscard]] bool done() const { return done_; }

 private:
  std::optional<VersionNumber> owed_;
  bool done_ = false;
};

}  // namespace headwater
