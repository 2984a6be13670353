// Answers operators' questions about the kept versions, and passes their wishes on to the leader.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "global/head/head_context.h"
#include "global/head/stripe_reports.h"
#include "proto/status.pb.h"

namespace headwater {

class HistoryDesk {
 public:
  HistoryDesk(const HeadContext& context, const StripeReports& reports)
      : context_(context), reports_(reports) {}

  // These two require a version. A wish lasts only a moment, so ask until the list shows it.
  [[nodiscard]] Result<proto::History> List() const;
  Status Ask(const proto::Wish& wish);

  // Names a pinned version, or the one that undoes a restore, which this hub has yet to fetch. No
  // other hub's disk should be replaced meanwhile. Empty if there is none.
  [[nodiscard]] std::string Lacking() const;
  [[nodiscard]] proto::Holdings Holdings() const;

  // A wish goes to the leader only once every stripe has done its errand.
  void Describe(proto::Course& course);
  void Describe(proto::Report& report) const;

 private:
  struct Pending {
    proto::Wish wish;
    std::optional<proto::Errand> errand;
    Instant asked_at;
  };

  // Of a kept version that this hub holds, while the ledger has no digest of its checkpoint.
  struct Doubt {
    Instant since;
    std::optional<proto::Errand> errand;
  };

  void SettleDoubts();
  proto::Errand NewErrand(VersionNumber version);
  // Whether the errand has read other weights or momentum than the ledger attests.
  [[nodiscard]] bool ReadWrongWeights(const proto::Errand& errand) const;
  [[nodiscard]] Status CheckRestore(VersionNumber version) const;
  // `held` says that the stripes keep the version for this wish.
  [[nodiscard]] Status CheckPin(VersionNumber version, bool held) const;
  [[nodiscard]] Status CheckNotLost(VersionNumber version) const;
  // Whether its errand is done. Fails if that has found wrong values.
  [[nodiscard]] Result<bool> Prepared(const Pending& pending) const;

  const HeadContext& context_;
  const StripeReports& reports_;
  std::map<std::pair<proto::Wish::Kind, VersionNumber>, Pending> pending_;
  std::map<VersionNumber, Doubt> doubts_;
  std::uint64_t errands_ = 0;
};

}  // namespace headwater
