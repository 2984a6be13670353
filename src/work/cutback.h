// Why work counts for less than its tokens ask for, as receipts, verdicts and `status` say it.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "headwater/types.h"
#include "proto/common.pb.h"

namespace headwater {

inline proto::Cutback MakeCutback(double discount, double cap) {
  proto::Cutback cutback;
  if (discount < 1) cutback.set_discount(static_cast<float>(discount));
  if (cap < 1) cutback.set_cap(static_cast<float>(cap));
  return cutback;
}

inline bool IsCutBack(const proto::Cutback& cutback) { return cutback.ByteSizeLong() > 0; }

// Follows "was". Empty if the work counts in full.
inline std::string Explain(const proto::Cutback& cutback) {
  std::vector<std::string> reasons;
  if (cutback.has_limit()) {
    reasons.push_back(
        fmt::format("limited to {:.2g} of its weight, for its size", cutback.limit()));
  }
  if (cutback.has_discount()) {
    reasons.push_back(fmt::format(
        "rebased to {:.2g} of its weight, as it is more than max_staleness versions old",
        cutback.discount()));
  }
  if (cutback.has_cap()) {
    reasons.push_back(
        fmt::format("capped at {:.2g} of its weight, as its steps are far slower than its peers'",
                    cutback.cap()));
  }
  return fmt::format("{}", fmt::join(reasons, ", and "));
}

inline Cutback FromProto(const proto::Cutback& cutback) {
  if (!IsCutBack(cutback)) return {};
  return {.discount = cutback.has_discount() ? cutback.discount() : 1,
          .cap = cutback.has_cap() ? cutback.cap() : 1,
          .limit = cutback.has_limit() ? cutback.limit() : 1,
          .reason = Explain(cutback)};
}

}  // namespace headwater
