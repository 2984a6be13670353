// What the global tier asks of the links between hubs. Mesh provides it over real sockets.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "headwater/types.h"

namespace headwater {

// The most that is left of the wire after headers, acknowledgements and the margin of the budget.
inline constexpr double kPayloadShare = 0.9;
enum class Lane {
  kLive,     // Pieces and slices of the versions being made.
  kCatchUp,  // Gets a reserved share of the budget, and whatever kLive leaves.
};

// Bulk data of any size, with a small header that says what it is.
struct Parcel {
  std::string header;
  Blob body;
  Lane lane = Lane::kLive;
  std::uint64_t order = 0;  // In a lane, the lowest goes first, across all peers that have room.
  std::uint64_t group = 0;  // For Cancel and Reorder.
};

struct LinkState {
  // Payload that this hub's link carries in a second, in its worse direction. It starts at what the
  // budget allows, falls when the link delivers less, and climbs back when it can.
  double bytes_per_s = 0;
  std::uint64_t live_backlog_bytes = 0;  // Queued in kLive for peers that can be reached.
  bool cut_off = false;                  // It had links to other regions, and has lost them all.
  std::uint64_t no_route = 0;            // A bit for each region that one relay doesn't reach.
  double bytes_per_parcel = 0;           // What each takes of the link, beside its body.
  bool relayed = false;                  // It reaches some region only through others.
};

// Sends never block, and never address this hub itself. A message or parcel arrives whole, at most
// once, and in any order. It is lost only if a connection breaks or the peer can't be reached, and
// then nobody is told. Traffic to a peer with no working direct path goes through one other hub.
class Wan {
 public:
  virtual ~Wan() = default;

  // Goes ahead of all parcels. A large one is dropped if the same bytes are still on their way.
  virtual void Send(RegionId to, std::string message) = 0;
  // Does nothing if a parcel with the same header is still on its way to that peer.
  virtual void Send(RegionId to, Parcel parcel) = 0;
  // Forgets the group's parcels that haven't begun to leave, and the rest of those in kCatchUp.
  virtual void Cancel(std::uint64_t group) = 0;
  // Gives that order to the group's parcels that haven't begun to leave.
  virtual void Reorder(std::uint64_t /*group*/, std::uint64_t /*order*/) {}
  // Of the region's budget, each way. It starts as an equal share among the hub's stripes.
  virtual void SetShare(double /*share*/) {}

  [[nodiscard]] virtual LinkState link() const = 0;
};

}  // namespace headwater
