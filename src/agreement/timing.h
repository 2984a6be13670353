// Agreement's timers. They suit round trips of up to 0.5 s. None bears on safety.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace headwater::paxos {

inline constexpr Duration kHeartbeat = std::chrono::milliseconds(250);
// Hubs that don't vote get one heartbeat in this many.
inline constexpr std::uint64_t kPulsesPerFollowerPulse = 4;

// After this long without a leader a replica supports a campaign, and a little later starts one.
inline constexpr Duration kSupportAfter = std::chrono::milliseconds(1000);
inline constexpr Duration kLeaderSilence = std::chrono::milliseconds(1250);
// Replicas campaign in turn, this far apart, so that one has usually won before the next begins.
inline constexpr Duration kTurn = std::chrono::milliseconds(250);
// How long support stays good, and how long a leader goes on without hearing a majority.
inline constexpr Duration kMajoritySilence = std::chrono::seconds(2);

// How long a new leader waits for promises that would free it from a manifest that it can't hold.
inline constexpr Duration kInheritanceWait = std::chrono::seconds(1);
// A leader whose manifest is open for this long starts a new ballot, as the payload may be lost.
inline constexpr Duration kStall = std::chrono::seconds(10);

// Slow disks hold up promises and votes. So each ballot that ends for lack of answers doubles
// kMajoritySilence and kStall for the hub's next, up to this factor, until it has long had none.
inline constexpr int kMostPatience = 32;
// A leader keeps only this much of it, unless its election has shown that a write takes longer.
inline constexpr int kMostUnprovenPatience = 8;
inline constexpr Duration kPatienceLasts = std::chrono::seconds(60);

inline constexpr Duration kRecoveryPoll = std::chrono::milliseconds(500);
// How long a machine that waits to announce itself believes that a replica will answer again.
inline constexpr Duration kAnswerLasts = std::chrono::seconds(2);
inline constexpr Duration kFetchTimeout = std::chrono::seconds(1);

}  // namespace headwater::paxos
