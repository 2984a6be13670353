// Gives up the GIL around a call that may wait. nanobind's guards would abort the program if it
// ended meanwhile: before Python 3.14, a daemon thread that asks for the GIL is then ended by
// pthread_exit, which can't unwind through a destructor.
#pragma once

#include <Python.h>
#include <unistd.h>

namespace headwater {

class GilRelease {
 public:
  GilRelease() { Give(); }
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { Take(); }

  // Takes the GIL back for one call. Only on a thread that is inside a GilRelease.
  template <typename Call>
  static bool Suspended(Call call) {
    Take();
    const bool result = call();
    Give();
    return result;
  }

 private:
  // Stops pthread_exit's unwinding, so that the thread sleeps until the process ends, as it does
  // from Python 3.14 on.
  struct Sleeper {
    bool is_ending = true;
    ~Sleeper() {
      if (!is_ending) return;
      for (;;) pause();
    }
  };

  static PyThreadState*& State() {
    thread_local PyThreadState* state = nullptr;
    return state;
  }

  static void Give() { State() = PyEval_SaveThread(); }

  // Inlined into a destructor, it could terminate without unwinding.
  [[gnu::noinline]] static void Take() {
    Sleeper sleeper;
    PyEval_RestoreThread(State());
    sleeper.is_ending = false;
  }
};

}  // namespace headwater
