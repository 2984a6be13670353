// Keeps the copies that Placement gives this machine, each level with its stripe's holder.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "hub/machines/peers.h"
#include "store/machine_disk.h"
#include "store/watched_files.h"

namespace headwater {

// Runs on threads of its own until it is destroyed. Its methods are for any thread.
class Keeper {
 public:
  Keeper(const MachineDisk& disk, Peers& peers, std::shared_ptr<DiskMeter> meter);
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper();

  // Moves its copy of a stripe that the machine now holds, if it has a warm one, into the stripe's
  // store. Call before that is opened. It waits for the disk.
  void HandOver(StripeId stripe);
  // As in WatchedFiles, for its own calls.
  [[nodiscard]] std::optional<Instant> trouble_since(Instant now) const {
    return files_.trouble_since(now);
  }
  [[nodiscard]] Duration quickest_sync() const { return files_.quickest_sync(); }

 private:
  class Follower;

  void Run(const std::stop_token& stop);
  // Returns whether every copy is known to be of the head's history, and so may be changed.
  bool FollowHistory();
  Status SetAside(StripeId stripe);
  void Delete(StripeId stripe);

  const MachineDisk& disk_;
  Peers& peers_;
  WatchedFiles files_;
  std::mutex mutex_;
  std::map<StripeId, std::unique_ptr<Follower>> followers_;
  StripeSet on_disk_ = StripeSet().set();  // Those that may have a folder.
  std::uint64_t origin_ = 0;               // Of that history.
  std::jthread thread_;
};

}  // namespace headwater
