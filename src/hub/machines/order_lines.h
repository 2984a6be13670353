// Carries one shift's orders to its workers.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "hub/machines/peer_link.h"

namespace headwater {

// For any thread. The threads that give orders learn only later that their shift is over, and no
// order may follow a worker's recall.
class OrderLines {
 public:
  void Add(StripeId stripe, std::shared_ptr<PeerLink> link) {
    const std::scoped_lock lock(mutex_);
    links_[stripe] = std::move(link);
  }
  // It does nothing if the shift lacks that stripe, or after Cut.
  void Send(StripeId to, const proto::PeerFrame& frame) {
    const std::scoped_lock lock(mutex_);
    if (const auto link = links_.find(to); link != links_.end()) link->second->Send(frame);
  }
  void Cut() {
    const std::scoped_lock lock(mutex_);
    links_.clear();
    cut_ = true;
  }
  [[nodiscard]] bool cut() const { return cut_; }

 private:
  std::atomic<bool> cut_ = false;
  std::mutex mutex_;
  std::map<StripeId, std::shared_ptr<PeerLink>> links_;
};

}  // namespace headwater
