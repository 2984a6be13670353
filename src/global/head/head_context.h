// What the parts of a hub's head share.
#pragma once

#include <spdlog/logger.h>

#include <functional>

#include "base/time.h"
#include "config/config.h"
#include "ledger/ledger.h"

namespace headwater {

struct HeadContext {
  const ClusterConfig& config;
  RegionId self;
  const Ledger& ledger;
  spdlog::logger& log;
  std::function<Instant()> now;

  [[nodiscard]] std::uint32_t regions() const {
    return static_cast<std::uint32_t>(config.regions.size());
  }
};

}  // namespace headwater
