// Decides when a region seals a delta, and with how many bits.
#pragma once

#include <optional>

#include "global/head/adopter.h"
#include "global/head/head_context.h"
#include "global/head/long_work.h"
#include "global/head/outbox.h"
#include "global/head/share_history.h"
#include "global/head/situation.h"
#include "global/head/stripe_reports.h"

namespace headwater {

// A delta that the stripes are to seal.
struct Sealing {
  ClosedDelta work;
  proto::Task::Seal order;
  Instant began;
  double length = 0;  // As in work/outage.h.
  std::optional<float> closing_share;
  bool holds_rounds = false;
};

class Sealer {
 public:
  Sealer(const HeadContext& context, const Situation& situation, RegionalTier& region,
         const StripeReports& reports, const Outbox& outbox, const Adopter& adopter,
         LongWork& long_work)
      : context_(context),
        situation_(situation),
        region_(region),
        reports_(reports),
        outbox_(outbox),
        adopter_(adopter),
        long_work_(long_work) {}

  [[nodiscard]] bool IsDue() const { return WorkIsDue() || RestIsDue(); }
  // The region must be held, and has been since `held_since`.
  Sealing Begin(Instant held_since);
  // All stripes have sealed it. Completes its header.
  void Finish(const Sealing& sealing, const proto::TaskResult& result, proto::DeltaHeader& header);

  void OnJudged(const proto::DeltaHeader& delta, const proto::Judgement& judgement);
  // Returns whether the move must drop what the codec left of the last delta.
  bool OnAdopt(const Adoption& adoption);

  [[nodiscard]] bool owes_rest() const;
  [[nodiscard]] bool owes_closing() const;

 private:
  [[nodiscard]] bool WorkIsDue() const;
  [[nodiscard]] bool RestIsDue() const;
  [[nodiscard]] double DiscountOfRest(VersionNumber base) const;

  const HeadContext& context_;
  const Situation& situation_;
  RegionalTier& region_;
  const StripeReports& reports_;
  const Outbox& outbox_;
  const Adopter& adopter_;
  LongWork& long_work_;

  VersionNumber last_aimed_version_ = 0;
  double sealing_s_ = 0;  // What the last one took. The next begins that much sooner.

  std::optional<VersionNumber> sealed_at_;  // The region's version, when it last sealed.
  ShareHistory shares_;
  bool has_rest_ = false;       // No closing delta has followed its last applied one.
  bool rest_is_large_ = false;  // The codec has held work back of the last one that was sealed.
};

}  // namespace headwater
