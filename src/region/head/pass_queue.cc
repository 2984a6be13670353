#include "region/head/pass_queue.h"

#include <utility>

#include "base/check.h"

namespace headwater::regional {

void PassQueue::Add(Job job) {
  jobs_.push_back(std::move(job));
  Begin();
}

void PassQueue::AddFirst(Job job) {
  HW_CHECK(held());
  jobs_.push_front(std::move(job));
}

void PassQueue::OnPassed(const PassResult& result, Instant now) {
  const Running pass = std::exchange(running_, std::nullopt).value();
  finish_(pass.order, result);
  pass.then(pass.order, now);
  Begin();
}

void PassQueue::Release() {
  holding_ = false;
  Begin();
}

void PassQueue::Begin() {
  if ((holding_ && !deferring_) || running_ || jobs_.empty()) return;
  running_ = {jobs_.front().plan(), std::move(jobs_.front().then)};
  jobs_.pop_front();
  if (sealing_) {
    running_->order.mutable_after_seal()->set_sequence(sealing_->sequence);
    running_->order.mutable_after_seal()->set_bits(sealing_->codec.bits);
    running_->order.mutable_after_seal()->set_half_feedback(sealing_->codec.half_feedback);
    running_->order.mutable_after_seal()->set_dither(sealing_->codec.dither.value_or(0));
  }
  stripes_.Pass(running_->order);
}

}  // namespace headwater::regional
