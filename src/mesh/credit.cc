#include "mesh/credit.h"

#include <algorithm>
#include <cmath>

#include "mesh/wan.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kChunkS = 0.006;
// A chunk of one packet spends a tenth of a link on framing and acknowledgements, so a thin link,
// such as a stripe's share of one, takes longer for a few.
constexpr double kCheapSegments = 4;
constexpr double kLongestChunkS = 0.025;
constexpr double kSegmentBytes = 1448;
constexpr double kMaxChunkSegments = 90;
constexpr std::uint64_t kFramingBytes = 112;  // TLS, the frame and a short parcel header.
constexpr Duration kMinRound = 10ms;
// Queues, and threads that wake late, on a grant's way there and back.
constexpr Duration kSlack = 80ms;
constexpr std::uint64_t kMaxWantedBytes = std::uint64_t{1} << 40;

constexpr double kHeaderBytes = 52;
constexpr Duration kUsualRoundTrip = 140ms;

// Large chunks save headers. But each peer holds credit for one and for the time until it could get
// more, and what is held counts against the budget.
double ShareWith(double segments, double link_bytes_per_s, std::size_t peers) {
  const double body = segments * kSegmentBytes - kFramingBytes;
  const double wire =
      segments * kSegmentBytes + (segments + std::ceil(segments / 2)) * kHeaderBytes;
  // A grant waits for half a round of chunks.
  const double held_s = 1.5 * body * static_cast<double>(peers) / link_bytes_per_s +
                        ToSeconds(kSlack + kUsualRoundTrip / 2);
  return body / wire * (1 - held_s / ToSeconds(kBudgetSpan));
}

double ChunkSegments(double link_bytes_per_s, std::size_t peers) {
  const double cheap_bytes =
      std::min(kCheapSegments * kSegmentBytes, link_bytes_per_s * kLongestChunkS);
  const double bytes = std::max(link_bytes_per_s * kChunkS, cheap_bytes);
  // An even number of packets, since TCP acknowledges them in pairs.
  double segments = std::clamp(2 * std::round(bytes / kSegmentBytes / 2), 1.0, kMaxChunkSegments);
  const auto share = [&](double count) { return ShareWith(count, link_bytes_per_s, peers); };
  while (segments > 1 && segments <= kCheapSegments && share(segments / 2) > share(segments)) {
    segments /= 2;
  }
  return segments;
}

}  // namespace

std::uint64_t ChunkBytes(double link_bytes_per_s, std::size_t peers) {
  return static_cast<std::uint64_t>(ChunkSegments(link_bytes_per_s, peers) * kSegmentBytes) -
         kFramingBytes;
}

double PayloadShare(double link_bytes_per_s, std::size_t peers) {
  constexpr double kLeast = 0.2;
  const double share = ShareWith(ChunkSegments(link_bytes_per_s, peers), link_bytes_per_s, peers);
  return std::clamp(share, kLeast, kPayloadShare);
}

Duration ChunkRound(double link_bytes_per_s, std::size_t peers) {
  const auto bytes = static_cast<double>(ChunkBytes(link_bytes_per_s, peers) * peers);
  return std::max(kMinRound, FromSeconds(bytes / link_bytes_per_s));
}

std::vector<std::uint64_t> CreditToAsk(std::span<const Demand> demands, double link_bytes_per_s) {
  double busy_peers = 0;
  double spare_bytes_per_s = link_bytes_per_s;
  for (const Demand& demand : demands) {
    if (demand.backlog_bytes == 0) continue;
    ++busy_peers;
    spare_bytes_per_s -= demand.recent_bytes_per_s;
  }
  const double spare_each = std::max(0.0, spare_bytes_per_s) / std::max(1.0, busy_peers);

  std::vector<std::uint64_t> asks;
  asks.reserve(demands.size());
  for (const Demand& demand : demands) {
    const double path_bytes_per_s = std::min(link_bytes_per_s, demand.peer_bytes_per_s);
    const double loop_s =
        ToSeconds(demand.round_trip + kSlack + ChunkRound(path_bytes_per_s, demands.size()) / 2);
    const double standing = path_bytes_per_s / static_cast<double>(demands.size()) * loop_s;
    const double usable =
        std::min(path_bytes_per_s, demand.recent_bytes_per_s + spare_each) * loop_s;
    const double ask =
        std::max(standing, std::min(usable, standing + static_cast<double>(demand.backlog_bytes)));
    asks.push_back(static_cast<std::uint64_t>(ask) + ChunkBytes(path_bytes_per_s, demands.size()));
  }
  return asks;
}

void Granter::Report(RegionId peer, std::uint64_t spent_bytes, std::uint64_t wanted_bytes,
                     Budget& ingress) {
  Account& account = accounts_[peer];
  if (spent_bytes < account.spent) return;
  ingress.See(static_cast<double>(std::min(spent_bytes - account.spent, kMaxWantedBytes)));
  account.spent = spent_bytes;
  account.wanted = spent_bytes + std::min(wanted_bytes, kMaxWantedBytes);
}

std::uint64_t Granter::unseen_bytes() const {
  std::uint64_t unseen = 0;
  for (const Account& account : accounts_) {
    unseen += account.granted - std::min(account.granted, account.spent);
  }
  return unseen;
}

void Granter::Grant(std::uint64_t quantum_bytes, Budget& ingress) {
  std::uint64_t unseen = unseen_bytes();
  std::size_t satisfied = 0;
  while (satisfied < accounts_.size() &&
         ingress.Allows(static_cast<double>(unseen + quantum_bytes))) {
    Account& account = accounts_[turn_];
    turn_ = (turn_ + 1) % accounts_.size();
    if (account.wanted <= account.granted) {
      ++satisfied;
      continue;
    }
    satisfied = 0;
    const std::uint64_t bytes = std::min(quantum_bytes, account.wanted - account.granted);
    account.granted += bytes;
    unseen += bytes;
    ingress.Allow(static_cast<double>(bytes));
  }
}

bool Granter::wanting() const {
  return std::ranges::any_of(
      accounts_, [](const Account& account) { return account.wanted > account.granted; });
}

}  // namespace headwater
