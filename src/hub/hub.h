// One process of a region's hub, on real sockets and disks: its head, a worker or a spare.
#pragma once

#include <memory>

#include "hub/hub_options.h"
#include "hub/stop_limit.h"
#include "monitor/hub_status.h"
#include "store/disk_owner.h"

namespace headwater {

// Runs on threads of its own until it is destroyed.
class Hub {
 public:
  static Result<std::unique_ptr<Hub>> Start(HubOptions options);

  virtual ~Hub() = default;

  // For any thread. It waits for neither the disk nor the network.
  virtual HubStatus status() = 0;
  // A head with a spare stops only in its turn, and works until then. Call it again and again
  // before Leave: it returns whether the wait is over. It begins again if a spare comes up in time.
  virtual bool AskForTurn() = 0;
  // Has the whole hub get its last delta judged, and give up its shards and the lead. Call it again
  // and again: it is empty until that is over, and fails if something was left undone. The process
  // then does nothing more.
  virtual std::optional<Status> Leave() = 0;
  // While it serves no stripe, only a loan of its disk moves.
  virtual Motion motion() = 0;
};

// What the disks say of the start that `tls` is of.
DiskOrigin OriginOf(const ClusterConfig& config, const TlsContext& tls);

}  // namespace headwater
