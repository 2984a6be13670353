// Decides which version a region trains from, when it moves onto another, and whether its open
// delta survives the move.
#pragma once

#include <optional>

#include "global/head/head_context.h"
#include "global/head/long_work.h"
#include "global/head/situation.h"
#include "global/head/stripe_reports.h"

namespace headwater {

// A version that the region could move onto.
struct Candidate {
  Version version;
  bool is_sketch = false;
};

// A move that the stripes are to make.
struct Adoption {
  Candidate target;
  Progress progress;                   // At that version.
  bool anew = false;                   // The region's model is given up.
  bool passing = false;                // No work from that version could be applied either.
  std::optional<ClosedDelta> dropped;  // The open delta, if it can no longer be applied.
  proto::Judgement::Cause cause = proto::Judgement::STALE;  // Why not.
  bool holds_rounds = false;
};

class Adopter {
 public:
  Adopter(const HeadContext& context, const Situation& situation, RegionalTier& region,
          const StripeReports& reports, const LongWork& long_work)
      : context_(context),
        situation_(situation),
        region_(region),
        reports_(reports),
        long_work_(long_work) {}

  // The arguments are those of Contributor::Advance.
  [[nodiscard]] std::optional<Candidate> Choose(const std::optional<Version>& exact,
                                                std::optional<VersionNumber> oldest) const;
  [[nodiscard]] bool IsDue(const std::optional<Candidate>& candidate) const;
  // The region must be held. Empty if the move has to wait.
  std::optional<Adoption> Begin(const Candidate& candidate);
  // All stripes have made the move.
  void Finish(const Adoption& adoption);

  // The next move gives up the region's model, and its open delta for this cause.
  void StartAnew(proto::Judgement::Cause cause) { start_anew_ = cause; }
  [[nodiscard]] bool must_start_anew() const { return start_anew_.has_value(); }

  // Whether work from this version could no longer be applied.
  [[nodiscard]] bool TooOldNow(VersionNumber base) const;
  // The version that the region trains from, or is moving onto.
  [[nodiscard]] const std::optional<Version>& adopted() const { return adopted_; }
  [[nodiscard]] bool on_sketch() const { return on_sketch_; }

 private:
  [[nodiscard]] bool OwesRefusals() const;

  const HeadContext& context_;
  const Situation& situation_;
  RegionalTier& region_;
  const StripeReports& reports_;
  const LongWork& long_work_;

  std::optional<Version> adopted_;
  bool on_sketch_ = false;
  std::optional<VersionNumber> finished_;  // The version of the last move that the stripes made.
  std::optional<proto::Judgement::Cause> start_anew_;
  Instant adopt_at_;
  Instant drop_at_;
};

}  // namespace headwater
