#include "net/identity.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace headwater {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"hub", "site", "operator", "reader"};

}  // namespace

WallTime WallNow() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

std::string Identity::Holder() const {
  if (role == Role::kOperator) return "the operator";
  if (role == Role::kReader) return fmt::format("reader {:?}", name);
  if (role == Role::kHub) return fmt::format("the hub of {:?}", region);
  if (name.empty()) return fmt::format("any site of {:?}", region);
  return fmt::format("site {:?} of {:?}", name, region);
}

bool OfOneStart(const Identity& one, const Identity& other) {
  const Identity& host = MayOperate(one) ? one : other;
  const Identity& guest = MayOperate(one) ? other : one;
  return MayOperate(guest) ? guest.starts.front() == host.starts.front()
                           : std::ranges::count(host.starts, guest.starts.front()) > 0;
}

std::string_view NameOf(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> RoleNamed(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

std::string DateOf(WallTime time) {
  const std::time_t seconds =
      std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
  return fmt::format("{:%F %R} UTC", fmt::gmtime(seconds));
}

}  // namespace headwater
