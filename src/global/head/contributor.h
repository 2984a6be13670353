// A region's part in versions. It holds the region's rounds for each seal and each adoption, gives
// the stripes one such task at a time, and reports the region's deltas to the leader.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/limits.h"
#include "global/head/adopter.h"
#include "global/head/long_work.h"
#include "global/head/other_regions.h"
#include "global/head/outbox.h"
#include "global/head/sealer.h"
#include "global/head/situation.h"
#include "global/head/stripe_orders.h"
#include "global/head/stripe_reports.h"
#include "region/regional_tier.h"

namespace headwater {

class Contributor {
 public:
  Contributor(const HeadContext& context, std::uint64_t nonce, RegionalTier& region,
              StripeOrders& orders, StripeReports& reports);

  // Agendas must come in order.
  void OnAgenda(const proto::Agenda& agenda);
  void OnChosen(const proto::Manifest& manifest);
  // `exact` is the version that all stripes hold, if the hub may show it. Returns whether they
  // must stay on it. `oldest` is the oldest version that it may show, once that is known.
  bool Advance(bool has_leader, const std::optional<Version>& exact,
               std::optional<VersionNumber> oldest);

  // A site of another history has come. The region may have resumed its rounds from that site.
  void OnStranger();
  [[nodiscard]] const Divergence& divergence() const { return divergence_; }

  // They include the ledger's first `recorded`.
  void SetRevocations(const std::shared_ptr<const Revocations>& revocations,
                      std::uint64_t recorded);
  void SetJoiningPoint(const JoiningPoint& point) { run_.joining = point; }
  [[nodiscard]] bool foresees_outage() const { return sealer_.ForeseesOutage(); }
  void SetOutageConfirmed(bool confirmed) { situation_.outage_confirmed = confirmed; }
  void SetIntake(Intake intake);
  // While it is drained, asks for a restore or a first version to be closed too.
  void AskToClose();
  [[nodiscard]] Intake intake() const { return situation_.intake; }
  // Whether intake is limited, and every update that was taken has its verdict.
  [[nodiscard]] bool at_rest() const { return !more_to_seal() && outbox_.empty(); }
  // Whether it has taken an update that has no verdict yet.
  [[nodiscard]] bool has_work() const {
    return region_.view().open_base || sealing_ || (adoption_ && adoption_->dropped) ||
           !outbox_.empty();
  }
  // Whether none of its sites trains, and every update has its verdict.
  [[nodiscard]] bool idle() const { return !has_work() && region_.view().at_rest; }
  // Whether it or the ledger has work that no closing version has followed yet.
  [[nodiscard]] bool unclosed() const;

  // The version that the region trains from, if it has only a sketch of it.
  [[nodiscard]] std::optional<Version> sketched() const {
    return adopter_.on_sketch() ? adopter_.adopted() : std::nullopt;
  }

  void Describe(proto::Report& report) const;
  [[nodiscard]] std::uint64_t incarnation() const { return situation_.incarnation; }
  // Whether the ledger has given this region to a later process.
  [[nodiscard]] bool superseded() const;

 private:
  void AwaitGrant();
  void TellRegion();
  void TellOutlook();
  [[nodiscard]] bool more_to_seal() const;
  void BeginAdoption(const Candidate& candidate);
  void FinishAdoption(const Adoption& adoption, const proto::TaskResult& result);
  void DropRevokedWork();
  void BeginSeal();
  void FinishSeal(const Sealing& sealing, const proto::TaskResult& result);
  void Withdraw(const ClosedDelta& work, proto::Judgement::Cause cause);
  proto::DeltaHeader& Announce(const ClosedDelta& work);

  const HeadContext& context_;
  std::uint64_t nonce_;
  RegionalTier& region_;
  StripeOrders& orders_;
  StripeReports& reports_;
  Instant started_at_;

  Situation situation_;
  RunView run_;
  RunView told_;  // The last that the region got.
  Outbox outbox_;
  OtherRegions other_regions_{context_};
  LongWork long_work_{context_, region_};
  Adopter adopter_{context_, situation_, region_, reports_, long_work_};
  Sealer sealer_{context_, situation_, region_, reports_, outbox_, adopter_, long_work_};

  // What the stripes are doing: one of these at most.
  std::optional<Adoption> adoption_;
  std::optional<Sealing> sealing_;
  std::optional<Instant> holding_since_;
  Instant working_until_;
  std::optional<VersionNumber> wants_closed_;  // As in proto::Report.
  Divergence divergence_;
  std::uint64_t recorded_revocations_ = 0;
};

}  // namespace headwater
