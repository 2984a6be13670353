// How a hub's refusal begins if the fault is in an update's own values, which a sample may cause.
#pragma once

#include <string_view>

namespace headwater {

inline constexpr std::string_view kIsNotFinite = "it holds values that are not finite (NaN or Inf)";
inline constexpr std::string_view kIsHuge = "it is huge";

constexpr bool WasSpoiled(std::string_view refusal) {
  return refusal.starts_with(kIsNotFinite) || refusal.starts_with(kIsHuge);
}

}  // namespace headwater
