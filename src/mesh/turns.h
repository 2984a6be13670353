// Shares a link's catch-up lane among its kinds of cargo, by bytes, so that none waits for ever.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace headwater {

// It is the top of a parcel's order, which relays are told.
enum class Cargo : std::uint8_t { kShards, kNewEntries, kSketches, kOldEntries };
inline constexpr std::array kCargoes{Cargo::kShards, Cargo::kNewEntries, Cargo::kSketches,
                                     Cargo::kOldEntries};
inline constexpr unsigned kCargoShift = 62;

constexpr std::uint64_t FirstOrderOf(Cargo cargo) {
  return static_cast<std::uint64_t>(cargo) << kCargoShift;
}

class Turns {
 public:
  // How many bytes the cargo of that order is ahead of the others. The least goes next.
  [[nodiscard]] std::uint64_t Lead(std::uint64_t order) const {
    return leads_.at(order >> kCargoShift);
  }

  // A cargo that had nothing to send saves up no turns.
  void OnSent(std::uint64_t order, std::uint64_t bytes) {
    const std::uint64_t level = Lead(order);
    for (std::uint64_t& lead : leads_) lead -= std::min(lead, level);
    leads_.at(order >> kCargoShift) = bytes;
  }

 private:
  std::array<std::uint64_t, kCargoes.size()> leads_{};
};

}  // namespace headwater
