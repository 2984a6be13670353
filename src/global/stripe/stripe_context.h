// What the parts of a stripe share.
#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <memory>

#include "base/time.h"
#include "config/config.h"
#include "global/stripe/jobs.h"
#include "global/stripe/step_book.h"
#include "global/stripe/wakefulness.h"
#include "mesh/wan.h"
#include "proto/global.pb.h"

namespace headwater {

struct StripeContext {
  const ClusterConfig& config;
  RegionId self;
  const StepBook& book;
  Wan& wan;
  Jobs& jobs;
  spdlog::logger& log;
  std::function<Instant()> now;
  // Asks for every part to take another look soon, because something that it may wait for happened.
  std::function<void()> wake;
  Wakefulness wakefulness{};

  void Send(RegionId to, const proto::HubMessage& message) const {
    wan.Send(to, message.SerializeAsString());
  }
  [[nodiscard]] std::uint32_t regions() const {
    return static_cast<std::uint32_t>(config.regions.size());
  }
};

// A parcel's place in its lane. Pieces and slices take turns shard by shard, so that a link carries
// a version's scatter and its broadcast at the same time.
inline std::uint64_t SliceOrder(std::uint64_t version, std::uint32_t shard) {
  return (version << 20U) + (1U << 19U) + shard;
}
// Pieces lead by a few shards of each owner. Otherwise links idle at a version's end, while the
// last slices wait for their pieces.
inline std::uint64_t PieceOrder(std::uint64_t version, std::uint32_t shard, std::uint32_t hubs) {
  constexpr std::uint64_t kLeadForEachHub = 3;
  return SliceOrder(version, shard) - kLeadForEachHub * hubs;
}

// The groups that parcels are cancelled by: a step's slices for one hub, one piece of a delta, or
// the shards of a payload that one hub asked for.
inline std::uint64_t SliceGroup(const Digest& step, RegionId to) {
  return ((((step.high << 32U) + step.low) << 8U) + to) << 2U;
}
inline std::uint64_t PieceGroup(std::uint64_t sequence, std::uint32_t shard) {
  return (((sequence << 12U) + shard) << 2U) + 1;
}
inline std::uint64_t FetchGroup(const Digest& payload, RegionId to) {
  return SliceGroup(payload, to) + 2;
}

}  // namespace headwater
