// What a site's counts of its work mean. All sites of a run must count the same thing.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace headwater {

// From the coarsest to the finest. The ledger stores these numbers.
enum class Unit : std::uint8_t { kUnknown, kSteps, kSamples, kTokens };

inline constexpr std::array<std::string_view, 4> kUnitNames{"", "steps", "samples", "tokens"};

constexpr std::string_view NameOf(Unit unit) {
  return kUnitNames.at(static_cast<std::size_t>(unit));
}

constexpr Unit UnitNumbered(std::uint64_t number) {
  return number < kUnitNames.size() ? static_cast<Unit>(number) : Unit::kUnknown;
}

}  // namespace headwater
