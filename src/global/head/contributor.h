// A region's part in versions: when it seals, what became of its deltas, and when it adopts. It
// decides, and the stripes do the work.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/limits.h"
#include "global/head/long_work.h"
#include "global/head/share_history.h"
#include "global/head/stripe_orders.h"
#include "global/head/stripe_reports.h"
#include "region/regional_tier.h"

namespace headwater {

class Contributor {
 public:
  Contributor(const HeadContext& context, std::uint64_t nonce, RegionalTier& region,
              StripeOrders& orders, StripeReports& reports, Books books);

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

  void SetIntake(Intake intake);
  [[nodiscard]] Intake intake() const { return intake_; }
  // Whether intake is limited, and every update that was taken has its verdict.
  [[nodiscard]] bool at_rest() const { return !more_to_seal() && unjudged_.empty(); }
  // Whether it or the ledger has work that no closing version has followed yet.
  [[nodiscard]] bool unclosed() const;

  // The version that the region trains from, if it has only a sketch of it.
  [[nodiscard]] std::optional<Version> sketched() const {
    return on_sketch_ ? adopted_ : std::nullopt;
  }

  void Describe(proto::Report& report) const;
  [[nodiscard]] std::uint64_t incarnation() const { return incarnation_; }
  // Whether the ledger has given this region to a later process.
  [[nodiscard]] bool superseded() const;

 private:
  // What the stripes are doing.
  struct Task {
    std::optional<ClosedDelta> closed;
    std::optional<Version> adopting;                          // Empty for a seal.
    Progress progress;                                        // At that version.
    proto::Judgement::Cause cause = proto::Judgement::STALE;  // For an adoption that drops work.
    bool holds_rounds = false;
    Instant began;
    VersionNumber aimed_version = 0;
    double bits = 0;
    double length = 0;
    std::optional<float> closing_share;
  };

  void AwaitGrant(const proto::Manifest& manifest);
  void TellNewest();
  void TellOutlook();
  [[nodiscard]] bool more_to_seal() const;
  [[nodiscard]] bool owes_rest() const;
  [[nodiscard]] bool owes_closing() const;
  [[nodiscard]] bool TooOldNow(VersionNumber base) const;
  [[nodiscard]] std::optional<Version> Offer(const std::optional<Version>& exact,
                                             std::optional<VersionNumber> oldest) const;
  [[nodiscard]] bool AdoptionIsDue(const std::optional<Version>& version, bool from_sketch) const;
  void Adopt(const Version& version, bool from_sketch);
  [[nodiscard]] bool RestIsDue() const;
  [[nodiscard]] bool SealIsDue() const;
  [[nodiscard]] double DiscountOfRest(VersionNumber base) const;
  void Seal();
  void Finish(const Task& task, const proto::TaskResult& result);
  void Withdraw(const ClosedDelta& work, proto::Judgement::Cause cause);
  proto::DeltaHeader& Announce(const ClosedDelta& work);

  const HeadContext& context_;
  std::uint64_t nonce_;
  RegionalTier& region_;
  StripeOrders& orders_;
  StripeReports& reports_;
  Instant started_at_;

  proto::Agenda agenda_;
  Instant seal_at_;
  std::uint64_t incarnation_ = 0;
  std::pair<std::uint64_t, bool> standing_;  // As the region was last told.
  VersionNumber newest_ = 0;                 // Likewise.
  Books books_;                              // Until the grant. The region then keeps them.
  std::deque<proto::DeltaHeader> unjudged_;
  // For each version not yet adopted, the last sequence that it or an earlier entry judged.
  std::map<std::uint64_t, std::uint64_t> settled_by_;
  std::uint64_t settled_sequence_ = 0;
  std::optional<VersionNumber> sealed_at_;  // The region's version, when it last sealed.
  ShareHistory shares_;
  bool has_rest_ = false;       // No closing delta has followed its last applied one.
  bool rest_is_large_ = false;  // The codec has held work back of the last one that was sealed.
  LongWork long_work_{context_, region_};

  std::optional<Instant> holding_since_;
  std::optional<Task> task_;
  std::optional<Version> adopted_;
  bool on_sketch_ = false;
  std::optional<VersionNumber> shown_;  // The last version that the region was moved onto.
  std::optional<proto::Judgement::Cause> start_anew_;  // Why the region's model must be given up.
  Divergence divergence_;
  Instant adopt_at_;
  Instant drop_at_;
  VersionNumber last_aimed_version_ = 0;
  std::optional<VersionNumber> open_base_;
  Instant working_until_;
  Intake intake_ = Intake::kAll;
  double sealing_s_ = 0;  // What the last one took. The next begins that much sooner.
};

}  // namespace headwater
