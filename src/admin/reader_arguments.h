// How an operator's call reaches a run's hubs, and which version it wants. Empty means not given.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "headwater/result.h"

namespace headwater {

struct ReaderArguments {
  std::string dir;
  std::string region;
  std::string credential;
  double timeout_s = 10;
};

struct SourceArguments : ReaderArguments {
  std::optional<std::uint64_t> version;
  bool allow_old = false;
  bool local = false;

  // Adds advice if the hub lacks the version that was named.
  [[nodiscard]] Error Explain(const Error& error) const {
    if (!version || error.code != ErrorCode::kNotFound) return error;
    return {error.code, error.message + "; `headwater history` lists the versions that it has"};
  }
};

}  // namespace headwater
