// Who holds a credential.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace headwater {

enum class Role { kHub, kSite, kOperator, kReader };

// Only credentials go by the wall clock.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;
WallTime WallNow();

inline constexpr std::chrono::days kCredentialLifetime{365};
// Longer than a three-week run, so that a run which starts without a warning ends in time.
inline constexpr std::chrono::days kExpiryWarning{30};

// What a certificate says about its holder.
struct Identity {
  std::string run;
  Role role = Role::kSite;
  std::string region;  // Empty for the operator and for readers.
  std::string name;    // A site's or a reader's. Empty lets a site be any of its region.
  WallTime issued_at{};
  WallTime expires_at{};
  // The holder's newest revocation that its issuer knew of. Earlier releases didn't say.
  std::optional<WallTime> issuer_knew{};

  // The same for all of one holder's credentials, such as: site "oslo-1" of "north".
  [[nodiscard]] std::string Holder() const;
  // Release 0.1.0 issued such credentials. They count as expired.
  [[nodiscard]] bool endless() const {
    return expires_at >= std::chrono::sys_days(std::chrono::year(9999) / 1 / 1);
  }
  [[nodiscard]] bool expired() const { return endless() || expires_at < WallNow(); }
};

// Whether this peer may change the run: drain it, set a budget, pass on revocations.
inline bool MayOperate(const Identity& peer) {
  return peer.role == Role::kHub || peer.role == Role::kOperator;
}
inline constexpr const char* kOnlyOperators =
    "this credential may not change the run: use the operator's";

std::string_view NameOf(Role role);
std::optional<Role> RoleNamed(std::string_view name);
// Such as "2027-01-05 17:30 UTC".
std::string DateOf(WallTime time);

}  // namespace headwater
