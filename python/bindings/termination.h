// Who may end a data loader's worker with SIGTERM.
#pragma once

#include <unistd.h>

#include <atomic>
#include <csignal>

namespace headwater {

// From now on, only that process can. Python's own handlers don't learn who sent a signal.
inline void ObeySigtermOnlyFrom(pid_t sender) {
  static std::atomic<pid_t> obeyed;
  obeyed = sender;
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int /*number*/, siginfo_t* sent, void* /*context*/) {
    if (sent->si_pid == obeyed) ::_exit(0);
  };
  ::sigaction(SIGTERM, &action, nullptr);
}

}  // namespace headwater
