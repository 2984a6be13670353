// Brings two holders' revocations level, over a short connection of its own. Every Listener
// answers.
#pragma once

#include <memory>
#include <string>

#include "net/channel.h"

namespace headwater {

// Of the operator's credential that `revoke` makes for itself from the authority, and never saves.
// No revocation voids it.
inline constexpr WallTime kDateOfAuthority = WallTime::max();

// Succeeds once the hub at `address` has saved all that `tls` knows, and `tls` has all of the
// hub's. Lists that are equal cost only a handshake. `tls` must keep all revocations.
// A hub whose list is in doubt answers only the authority, whose list ends that doubt.
asio::awaitable<Status> SwapRevocations(TlsContext tls, std::string address, Duration timeout);

// The listener's half.
asio::awaitable<Status> AnswerSwap(TlsContext tls, std::shared_ptr<Channel> channel);

}  // namespace headwater
