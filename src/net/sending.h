// What the kernel knows of a TCP socket's sending, and its pace.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace headwater {

struct Sending {
  bool done = true;  // The peer has acknowledged all that was written.
  Duration busy{};   // For how long, in all, that was not so.
  Duration least_round_trip{};
  Duration round_trip{};
  std::uint64_t acknowledged_bytes = 0;
};

// The defaults, if the socket is closed.
Sending SendingOf(int socket);
// Nothing lifts the limit.
void LimitSending(int socket, std::optional<double> bytes_per_s);

}  // namespace headwater
