// The log of a serving process. No thread that logs ever waits for whoever reads it.
#pragma once

#include <string>

namespace headwater {

// While it lives, spdlog's default logger hands its lines to a thread that writes them to stderr.
// If that thread falls far behind, the oldest are dropped. A process has at most one.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog() { Flush(); }

  // Waits a little for the lines so far to be written. Returns whether they were.
  static bool Flush();
  // A sentence for `status` once lines were dropped. Otherwise empty.
  static std::string Trouble();
};

}  // namespace headwater
