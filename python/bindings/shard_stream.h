// Turns HeldVersion::Read, which calls its sink from many threads, into something to iterate over.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "base/dtypes.h"
#include "base/try.h"
#include "headwater/reader.h"
#include "numeric/buffer_values.h"

namespace headwater {

// The type in which Python gets a tensor's values. Hubs hold 16-bit floats with more bits.
inline DType GivenType(DType dtype) { return IsAveraged(dtype) ? DType::kFloat32 : dtype; }

class ShardStream {
 public:
  struct Shard {
    std::size_t tensor = 0;
    std::uint64_t first = 0;
    Bytes values;
  };

  explicit ShardStream(std::shared_ptr<const HeldVersion> version)
      : thread_([this, version = std::move(version)](const std::stop_token& stop) {
          Status outcome = Fetch(*version, stop);
          const std::scoped_lock lock(mutex_);
          outcome_ = std::move(outcome);
          changed_.notify_all();
        }) {}

  // Empty at the end, once the digest has been checked.
  Result<std::optional<Shard>> Next(const std::function<bool()>& interrupted) {
    constexpr std::chrono::milliseconds kLookEvery(100);
    do {
      std::unique_lock lock(mutex_);
      if (!changed_.wait_for(lock, kLookEvery, [this] { return !queue_.empty() || outcome_; }))
        continue;
      if (outcome_) HW_TRY(*outcome_);
      if (queue_.empty()) return std::optional<Shard>();
      std::optional shard(std::move(queue_.front()));
      queue_.pop_front();
      changed_.notify_all();
      return shard;
    } while (!interrupted());
    return Error{ErrorCode::kCancelled, "the read was interrupted"};
  }

 private:
  static constexpr std::size_t kMostQueued = 16;

  Status Fetch(const HeldVersion& version, const std::stop_token& stop) try {
    const Result<Model> rest =
        version.Read([&](std::size_t tensor, std::uint64_t first, std::span<const float> values) {
          return Put({tensor, first, CopyBytes(std::as_bytes(values))}, stop);
        });
    HW_TRY(rest);
    for (std::size_t tensor = 0; tensor < rest->tensors.size(); ++tensor) {
      const std::vector<float>& terms = rest->values[tensor];
      if (terms.empty()) continue;
      const DType dtype = GivenType(rest->tensors[tensor].dtype);
      Bytes values(terms.size() / FactsOf(dtype).terms * FactsOf(dtype).bytes);
      FromTerms(terms, dtype, values.data());
      HW_TRY(Put({tensor, 0, std::move(values)}, stop));
    }
    return {};
  } catch (const std::bad_alloc&) {
    return Error{ErrorCode::kIo, "there is no memory left to read the version"};
  }

  Status Put(Shard shard, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [this] { return queue_.size() < kMostQueued; });
    if (stop.stop_requested()) return Error{ErrorCode::kCancelled, "the read was given up"};
    queue_.push_back(std::move(shard));
    changed_.notify_all();
    return {};
  }

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Shard> queue_;
  std::optional<Status> outcome_;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace headwater
