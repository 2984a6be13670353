// The numbers that name things. Each kind has its own type, so one can't be passed for, assigned to
// or compared with another.
#pragma once

#include <fmt/core.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <functional>
#include <type_traits>

namespace headwater {

// It converts to and from a plain number by itself, since messages and arithmetic have only those.
template <typename Kind, typename Plain = std::uint64_t>
class Numbered {
 public:
  constexpr Numbered() = default;
  constexpr Numbered(Plain value) : value_(value) {}   // NOLINT(google-explicit-constructor)
  constexpr operator Plain() const { return value_; }  // NOLINT(google-explicit-constructor)

  template <typename Other, typename OtherPlain>
  Numbered(Numbered<Other, OtherPlain>) = delete;
  template <typename Other, typename OtherPlain>
  requires(!std::same_as<Other, Kind>) bool operator==(Numbered<Other, OtherPlain>) const = delete;
  template <typename Other, typename OtherPlain>
  requires(!std::same_as<Other, Kind>) std::strong_ordering operator<=>(
      Numbered<Other, OtherPlain>) const = delete;

  constexpr Numbered& operator+=(Plain count) { return *this = value_ + count; }
  constexpr Numbered& operator++() { return *this += 1; }
  constexpr Numbered operator++(int) { return value_++; }

  [[nodiscard]] constexpr Plain value() const { return value_; }

 private:
  Plain value_ = 0;
};

// These three are places in the cluster file's lists, from 0.
using RegionId = Numbered<struct RegionKind, std::uint32_t>;
using MachineId = Numbered<struct MachineKind, std::uint32_t>;
using StripeId = Numbered<struct StripeKind, std::uint32_t>;

using VersionNumber = Numbered<struct VersionKind>;
// A manifest's place in the ledger, from 1. Not every manifest makes a version.
using LedgerIndex = Numbered<struct LedgerIndexKind>;
// Each belongs to one replica. Zero is none.
using Ballot = Numbered<struct BallotKind>;

}  // namespace headwater

template <typename Kind, typename Plain, std::integral Other>
struct std::common_type<headwater::Numbered<Kind, Plain>, Other> : std::common_type<Plain, Other> {
};
template <typename Kind, typename Plain, std::integral Other>
struct std::common_type<Other, headwater::Numbered<Kind, Plain>> : std::common_type<Plain, Other> {
};

template <typename Kind, typename Plain>
struct std::hash<headwater::Numbered<Kind, Plain>> : std::hash<Plain> {};

template <typename Kind, typename Plain>
struct fmt::formatter<headwater::Numbered<Kind, Plain>> : fmt::formatter<Plain> {};
