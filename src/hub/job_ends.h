// Brings the ends of jobs to the control thread.
//
// On a slow disk, that thread goes from one write of the journal to the next. A checkpoint is a
// chain of some hundred jobs, and each would wait for a write. So after a long wait, jobs have the
// thread for a part of that time.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "base/time.h"

namespace headwater {

class JobEnds {
 public:
  // For any thread. A call of Run must follow each.
  void Add(std::function<void()> done);
  // Runs the oldest, if any is left, and after a long wait also those that soon follow.
  void Run();

 private:
  struct End {
    std::function<void()> done;
    Instant at;
  };

  std::mutex mutex_;
  std::condition_variable added_;
  std::deque<End> ends_;
};

}  // namespace headwater
