// The rule for what a hub may show: the newest version that is known to be right here, and is at
// least as new as any that the hub has shown, also before it started.
#pragma once

#include <optional>

#include "agreement/agreement.h"
#include "global/head/head_context.h"
#include "global/head/lockstep.h"
#include "global/head/shown.h"
#include "global/head/site_claims.h"
#include "global/head/tenancy.h"

namespace headwater {

class Serving {
 public:
  // `shown` is the newest version that the disk says an earlier process showed.
  Serving(const HeadContext& context, Agreement& agreement, Journal& journal,
          const Lockstep& lockstep, const Tenancy& tenancy, std::optional<Version> shown)
      : context_(context),
        agreement_(agreement),
        journal_(journal),
        lockstep_(lockstep),
        tenancy_(tenancy),
        shown_(shown),
        led_at_(context.now()) {}

  // Call it after each tick of the agreement.
  void NoteLeader();
  // The stripes are new, so it shows nothing until they are back where it was.
  void Suspend();
  // Begins to serve, or moves on to the version that the stripes hold, if the rule allows it.
  void Advance();
  // The version that the region may train from, if all stripes hold it.
  std::optional<Version> OfferToRegion(const SiteClaims& claims);
  // Call it before anybody can see that version.
  void NoteShown(const std::optional<Version>& version);
  // The ledger has just given the region back to this machine.
  void OnGranted();
  // As in Head. Returns whether the hub now trusts its own disk.
  bool OnShownElsewhere(const Shown& others);

  // It stays while a later version is in doubt, and ends with the shift or if the model proves
  // wrong. A region that is cut off may train without it.
  [[nodiscard]] const std::optional<Version>& served() const { return served_; }
  // That, or without a leader the last that the disks rebuild, though they may be old copies.
  [[nodiscard]] std::optional<Version> on_disk() const;
  [[nodiscard]] bool serves_applied() const { return served_ && served_ == lockstep_.applied(); }
  // The newest, also by earlier processes if the disk says.
  [[nodiscard]] const std::optional<Version>& shown() const { return shown_; }
  // Whether it is known how new a version must be to be shown.
  [[nodiscard]] bool knows_oldest() const { return must_reach_.has_value(); }
  // The oldest version that may be shown. Empty while none may be.
  [[nodiscard]] std::optional<VersionNumber> oldest() const {
    return tenancy_.may_show() ? must_reach_ : std::nullopt;
  }
  [[nodiscard]] bool caught_up() const;
  // For longer than it takes to find one.
  [[nodiscard]] bool leaderless() const;

 private:
  [[nodiscard]] bool belongs() const;

  const HeadContext& context_;
  Agreement& agreement_;
  Journal& journal_;
  const Lockstep& lockstep_;
  const Tenancy& tenancy_;

  std::optional<Version> shown_;
  std::optional<VersionNumber> must_reach_;  // The most that any process here may have shown.
  std::optional<Version> served_;
  // Of Agreement::Confirm, from a shift's beginning until it knows that it wasn't replaced by then.
  std::optional<std::uint64_t> ticket_;
  VersionNumber offered_ = 0;  // To the region, without serving it.
  Instant led_at_;             // When it last had a leader, or started.
};

}  // namespace headwater
