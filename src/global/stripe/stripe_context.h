// What the parts of a stripe share.
#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <memory>

#include "base/time.h"
#include "config/config.h"
#include "global/stripe/jobs.h"
#include "global/stripe/step_book.h"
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

  void Send(RegionId to, const proto::HubMessage& message) const {
    wan.Send(to, message.SerializeAsString());
  }
  [[nodiscard]] std::uint32_t regions() const {
    return static_cast<std::uint32_t>(config.regions.size());
  }
};

// A parcel's place in its lane. Pieces and slices take turns shard by shard, so that a link carries
// a version's scatter and its broadcast at the same time.
inline std::uint64_t ParcelOrder(std::uint64_t version, std::uint32_t shard, bool piece) {
  return (version << 20U) + (std::uint64_t{shard} << 1U) + (piece ? 1 : 0);
}

// The groups that parcels are cancelled by: a step's slices, or a delta's pieces, for one hub.
inline std::uint64_t SliceGroup(const Digest& step, RegionId to) {
  return ((((step.high << 32U) + step.low) << 8U) + to) << 1U;
}
inline std::uint64_t PieceGroup(std::uint64_t sequence, RegionId owner) {
  return (((sequence << 16U) + owner) << 1U) + 1;
}

}  // namespace headwater
