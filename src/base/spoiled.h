// How a hub's refusal begins if the fault is in an update's own values, which a sample may cause.
#pragma once

#include <string_view>

namespace headwater {

inline constexpr std::string_view kIsNotFinite = "it holds values that are not finite (NaN or Inf)";
inline constexpr std::string_view kIsHuge = "it is huge";

// An update is huge beside those of so many rounds before it.
inline constexpr std::size_t kUsualRounds = 32;

constexpr bool WasSpoiled(std::string_view refusal) {
  return refusal.starts_with(kIsNotFinite) || refusal.starts_with(kIsHuge);
}

}  // namespace headwater
