// Answers operators' questions about the kept versions, and readies those that orders name.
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

  // These two require a version.
  [[nodiscard]] Result<proto::History> List() const;
  // Checks an open pin or restore, and gives the stripes their errand for it.
  Status Prepare(const proto::Order& order);
  // Whether the order may go to the leader: every stripe has done its errand, if it has one.
  [[nodiscard]] bool IsPrepared(const proto::Order& order) const;

  // Names a pinned version, or the one that undoes a restore, which this hub has yet to fetch. No
  // other hub's disk should be replaced meanwhile. Empty if there is none.
  [[nodiscard]] std::string Lacking() const;
  [[nodiscard]] proto::Holdings Holdings() const;

  void Describe(proto::Course& course);
  void Describe(proto::Report& report) const;

 private:
  struct Pending {
    proto::Order order;
    proto::Errand errand;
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
  // `held` says that the stripes keep the version for this pin.
  [[nodiscard]] Status CheckPin(VersionNumber version, bool held) const;
  [[nodiscard]] Status CheckNotLost(VersionNumber version) const;
  // Whether its errand is done. Fails if that has found wrong values.
  [[nodiscard]] Result<bool> Prepared(const proto::Order& order) const;

  const HeadContext& context_;
  const StripeReports& reports_;
  std::map<std::pair<proto::Order::KindCase, VersionNumber>, Pending> pending_;
  std::map<VersionNumber, Doubt> doubts_;
  std::uint64_t errands_ = 0;
};

}  // namespace headwater
