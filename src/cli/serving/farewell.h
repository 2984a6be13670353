// What a machine of a removed region does in place of serving.
#pragma once

#include <string>

#include "cli/serving/signals.h"
#include "net/tls.h"

namespace headwater {

// For a while, or until a signal comes, it refuses all who dial `address` with the news that the
// region was removed. Its sites would otherwise take their hub for down, and train on for nothing.
void BidFarewell(const TlsContext& tls, const std::string& address, const Signals& stop);

}  // namespace headwater
