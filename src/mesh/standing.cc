#include "mesh/standing.h"

#include <algorithm>

#include "config/config.h"

namespace headwater {
namespace {

constexpr std::uint64_t kHeads = 256;
constexpr std::uint64_t kIncarnations = std::uint64_t{1} << 32U;
constexpr std::uint64_t kVotes = kIncarnations * kHeads;
constexpr std::uint64_t kHasSites = 2 * kVotes;
constexpr std::uint64_t kFit = 2 * kHasSites;
constexpr std::uint64_t kAble = 2 * kFit;

static_assert(kMaxStripes + kMaxSpares < kHeads);

}  // namespace

std::uint64_t Standing::rank() const {
  return (able ? kAble : 0) + (fit ? kFit : 0) + (has_sites ? kHasSites : 0) +
         (votes ? kVotes : 0) + std::min(incarnation, kIncarnations - 1) * kHeads +
         (kHeads - 1 - head.value());
}

Standing Standing::OfRank(std::uint64_t rank) {
  return {.able = (rank & kAble) != 0,
          .fit = (rank & kFit) != 0,
          .has_sites = (rank & kHasSites) != 0,
          .votes = (rank & kVotes) != 0,
          .incarnation = rank / kHeads % kIncarnations,
          .head = static_cast<std::uint32_t>(kHeads - 1 - rank % kHeads)};
}

}  // namespace headwater
