// Orders the stripes' passes over the vectors, one at a time.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "region/head/stripe_group.h"

namespace headwater::regional {

class PassQueue {
 public:
  // A pass is planned only when its turn comes, as a version may be adopted while it waits.
  struct Job {
    std::function<proto::RegionPass()> plan;
    std::function<void(const proto::RegionPass&, Instant)> then;
  };
  // Gets each pass's result, before the job's own `then`.
  using Finisher = std::function<void(const proto::RegionPass&, const PassResult&)>;

  PassQueue(StripeGroup& stripes, Finisher finish)
      : stripes_(stripes), finish_(std::move(finish)) {}

  void Add(Job job);
  // Requires held().
  void AddFirst(Job job);
  void OnPassed(const PassResult& result, Instant now);

  // As in RegionalTier.
  void Hold() { holding_ = true; }
  [[nodiscard]] bool held() const { return holding_ && !deferring_ && !running_; }
  void Release();
  // While so, a Hold that comes later has no effect yet.
  void DeferHolds(bool defer) { deferring_ = defer && (deferring_ || !holding_); }
  [[nodiscard]] bool deferring() const { return deferring_; }
  // The delta that some stripe may have yet to take out of A, and that passes must come after.
  void SetSealing(std::optional<SealOrder> order) { sealing_ = order; }

 private:
  struct Running {
    proto::RegionPass order;
    std::function<void(const proto::RegionPass&, Instant)> then;
  };

  void Begin();

  StripeGroup& stripes_;
  Finisher finish_;
  std::deque<Job> jobs_;  // At most one each of a start, a gather or a fold, a copy and a gift.
  std::optional<Running> running_;
  bool holding_ = false;
  bool deferring_ = false;
  std::optional<SealOrder> sealing_;
};

}  // namespace headwater::regional
