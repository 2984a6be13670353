// Looks after a rank that is busy with other things, such as saving, when the others leave.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace headwater {

// Calls `hand_in` when `is_awaited` has held twice in a row. It holds `mutex` through both.
class Lingering {
 public:
  Lingering(std::mutex& mutex, std::function<bool()> is_awaited, std::function<void()> hand_in);

 private:
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace headwater
