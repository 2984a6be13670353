#include "client/site/lingering.h"

#include <chrono>

namespace headwater {
namespace {

// Ranks that leave together need no help.
constexpr std::chrono::seconds kLookEvery{1};

}  // namespace

Lingering::Lingering(std::mutex& mutex, std::function<bool()> is_awaited,
                     std::function<void()> hand_in)
    : thread_([this, &mutex, is_awaited = std::move(is_awaited),
               hand_in = std::move(hand_in)](const std::stop_token& stop) {
        std::unique_lock lock(mutex);
        int looks = 0;
        while (!stopped_.wait_for(lock, stop, kLookEvery, [&] { return stop.stop_requested(); })) {
          looks = is_awaited() ? looks + 1 : 0;
          if (looks >= 2) hand_in();
        }
      }) {}

}  // namespace headwater
