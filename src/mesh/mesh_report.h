// What a mesh tells its operator.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "headwater/types.h"

namespace headwater {

inline constexpr const char* kTwin =
    "another process serves as this machine, and the other hubs reach that one at its hub_address. "
    "To move a hub, stop it first, and give every hub the new cluster file";

struct RefusedPeer {
  std::string peer;   // A region's name.
  std::string cause;  // With the fix.
};

// Counters start at 0 with each mesh.
struct MeshReport {
  double budget_bytes_per_s = 0;  // This mesh's equal share, each way.
  double lent = 1;                // How many such shares it has now.
  // At the IP layer: headers, acknowledgements and retransmissions too.
  std::uint64_t wire_bytes_out = 0;
  std::uint64_t wire_bytes_in = 0;
  // Among those: all that control connections carried, and the bodies of large messages.
  std::uint64_t control_bytes_out = 0;
  std::uint64_t control_bytes_in = 0;
  // The bodies of parcels among the wire's bytes. One that comes in counts once it is whole.
  std::uint64_t parcel_bytes_out = 0;
  std::uint64_t parcel_bytes_in = 0;
  std::vector<RegionId> unreachable;  // The peers with no direct path.
  std::vector<RegionId> relayed;      // Those of them that other hubs reach.
  std::vector<RegionId> far;          // Those of these that take more than one relay.
  std::vector<RegionId> lingering;    // The removed peers that are still in reach.
  bool isolated = false;  // There are other regions, and it reaches none, or none reaches it.
  bool twin = false;      // Most peers reach another process at this machine's listed address.
  // The rank of the machine that it stands aside for, or zero. It isn't isolated then.
  std::uint64_t outranked_by = 0;
  // At stripe 0: the peers that are in reach, also while it stands aside, and may be voting.
  std::vector<RegionId> voters;
  // At stripe 0: the peers in reach whose votes aren't about to move. They have no spares, or
  // last said, on a direct path, that they vote and that their disks work.
  std::vector<RegionId> steady;
  std::uint64_t refusals = 0;
  std::vector<RefusedPeer> refused;  // In the last few seconds.
};

}  // namespace headwater
