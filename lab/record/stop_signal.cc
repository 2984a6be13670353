#include "record/stop_signal.h"

#include <atomic>
#include <csignal>
#include <initializer_list>

namespace headwater::lab {
namespace {

std::atomic<bool> signalled = false;

}  // namespace

void CatchStopSignals() {
  for (const int signal : {SIGTERM, SIGINT}) {
    std::signal(signal, [](int /*signal*/) { signalled = true; });
  }
}

bool StopSignalled() { return signalled; }

}  // namespace headwater::lab
