// Where the global tier's slow work runs, so that its decisions never wait for a vector or a disk.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace headwater {

enum class Queue {
  kModel,        // The global model, and every call to the regional tier.
  kCombine,      // This hub's slices.
  kSteps,        // Steps on the disk.
  kCheckpoints,  // Checkpoints on the disk, apart, since a vote must not wait behind one.
  kReplay,       // Past versions, made again from the disk.
};
inline constexpr std::size_t kQueues = 5;

class Jobs {
 public:
  virtual ~Jobs() = default;

  // Runs `job` after the queue's earlier jobs, and later `done` on the caller's thread, also in
  // order. Neither runs inside this call.
  virtual void Post(Queue queue, std::function<void()> job, std::function<void()> done) = 0;

  void Run(Queue queue, std::function<void()> job) {
    Post(queue, std::move(job), [] {});
  }

  // Passes the job's result to `done`.
  template <typename Job, typename Done>
  void Run(Queue queue, Job job, Done done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
    Post(
        queue, [result, job = std::move(job)] { result->emplace(job()); },
        [result, done = std::move(done)] { done(std::move(result->value())); });
  }
};

}  // namespace headwater
