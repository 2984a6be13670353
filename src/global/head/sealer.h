// Decides when a region seals a delta, and with how many bits.
#pragma once

#include "global/head/adopter.h"
#include "global/head/head_context.h"
#include "global/head/long_work.h"
#include "global/head/outbox.h"
#include "global/head/situation.h"
#include "global/head/stripe_reports.h"

namespace headwater {

// A delta that the stripes are to seal.
struct Sealing {
  ClosedDelta work;
  proto::Task::Seal order;
  Instant began;
  double length = 0;  // As in work/outage.h.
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

  [[nodiscard]] bool IsDue() const;
  // Whether a delta that is sealed now would end one, for all that the hub has heard.
  [[nodiscard]] bool ForeseesOutage() const;
  // The region must be held, and has been since `held_since`.
  Sealing Begin(Instant held_since);
  // All stripes have sealed it. Completes its header.
  void Finish(const Sealing& sealing, const proto::TaskResult& result, proto::DeltaHeader& header);

 private:
  [[nodiscard]] bool OnlyAwaitedTheFirstVersion() const;

  const HeadContext& context_;
  const Situation& situation_;
  RegionalTier& region_;
  const StripeReports& reports_;
  const Outbox& outbox_;
  const Adopter& adopter_;
  LongWork& long_work_;

  std::uint64_t seals_ = 0;
  VersionNumber last_aimed_version_ = 0;
  double sealing_s_ = 0;  // What the last one took. The next begins that much sooner.
};

}  // namespace headwater
