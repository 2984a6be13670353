// What a machine tells the others of its region about itself.
#pragma once

#include <bitset>
#include <optional>

#include "config/claim.h"
#include "config/config.h"
#include "global/head/shown.h"

namespace headwater {

using StripeSet = std::bitset<kMaxStripes>;

// The copies that it has of other machines' stripes.
struct Copies {
  StripeSet kept;
  StripeSet warm;  // These have been level with their holders.
  bool takes_more = false;

  friend bool operator==(const Copies&, const Copies&) = default;
};

// Why a holder will give way to a spare, if nothing changes. The later is the graver.
enum class Ailment : std::uint8_t { kNone, kSlow, kHung };

struct Stance {
  std::optional<Claim> claim;  // Empty at a spare.
  bool willing = false;        // A spare that would take a stripe.
  bool cut_off = false;        // A holder that has had no link to any other region for a while.
  std::optional<StripeId> scouted;  // A spare reaches this stripe in enough other regions.
  bool serves = false;              // A head that has all that the region has shown.
  // What it has shown as the head, beyond a head that it has since heard serve. Empty while it is
  // the head, and while an earlier process of this machine may have shown more.
  std::optional<Shown> shown;
  Copies copies;
  bool slow_disk = false;            // It has lately spent most of its time in slow calls.
  std::uint32_t disk_rate_bits = 0;  // The width of its disk's bytes a second. Zero if unknown.
  Ailment ailment = Ailment::kNone;
  std::optional<StripeId> vacates;  // It is stopping, and a spare may take this stripe at once.
  bool listens = false;             // It has just started, and doesn't act on its claim yet.
  bool takes_over = false;          // A new head that can recover without the one it replaces.
  bool stocked = false;         // It serves in a hub that has its grant, and is stocked as in Head.
  bool cannot_store = false;    // A new holder whose disk keeps refusing writes.
  bool lacks_majority = false;  // A holder that reaches too few voters.

  friend bool operator==(const Stance&, const Stance&) = default;
};

}  // namespace headwater
