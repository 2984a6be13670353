// The log of a serving process. No thread that logs ever waits for whoever reads it.
#pragma once

#include <string>

namespace headwater {

class BackgroundLog {
 public:
  // From now on spdlog's default logger hands its lines to a thread that writes them to stderr. If
  // that thread falls far behind, the oldest are dropped.
  static void Start();
  // Waits a little for the lines so far to be written. Returns whether they were.
  static bool Flush();
  // A sentence for `status` once lines were dropped. Otherwise empty.
  static std::string Trouble();
};

}  // namespace headwater
