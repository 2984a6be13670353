// Who holds a credential.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace headwater {

enum class Role { kHub, kSite, kOperator, kReader };

// Only credentials go by the wall clock.
using WallTime = std::chrono::sys_time<std::chrono::microseconds>;
WallTime WallNow();

inline constexpr std::chrono::days kCredentialLifetime{365};
// Longer than a three-week run, so that a run which starts without a warning ends in time.
inline constexpr std::chrono::days kExpiryWarning{30};

// The id of a start that a release before 0.5.0 made.
inline constexpr std::string_view kUnnamedStart = "unnamed";

// What a certificate says about its holder.
struct Identity {
  std::string run;
  Role role = Role::kSite;
  std::string region;  // Empty for the operator and for readers.
  std::string name;    // A site's or a reader's.
  WallTime issued_at{};
  WallTime expires_at{};
  // The holder's newest revocation that its issuer knew of. Earlier releases didn't say.
  std::optional<WallTime> issuer_knew{};
  // The id of the run's start that issued it, and then those of the earlier starts whose sites and
  // readers that one admits.
  std::vector<std::string> starts{std::string(kUnnamedStart)};

  // The same for all of one holder's credentials, such as: site "oslo-1" of "north".
  [[nodiscard]] std::string Holder() const;
  // Releases before 0.5.0 issued one for all sites of a region. No hub admits it.
  [[nodiscard]] bool shared() const { return role == Role::kSite && name.empty(); }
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

// Whether two holders of one authority's credentials belong to the same start of their run.
bool OfOneStart(const Identity& one, const Identity& other);

std::string_view NameOf(Role role);
std::optional<Role> RoleNamed(std::string_view name);
// Such as "2027-01-05 17:30 UTC".
std::string DateOf(WallTime time);

}  // namespace headwater
