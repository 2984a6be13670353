// What the kernel knows of a TCP socket's sending, and its pace.
#pragma once

#include <optional>

#include "base/time.h"

namespace headwater {

struct Sending {
  bool done = true;  // The peer has acknowledged all that was written.
  Duration busy{};   // For how long, in all, that was not so.
  Duration least_round_trip{};
};

// The defaults, if the socket is closed.
Sending SendingOf(int socket);
// Nothing lifts the limit.
void LimitSending(int socket, std::optional<double> bytes_per_s);

}  // namespace headwater
