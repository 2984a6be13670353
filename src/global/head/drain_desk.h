// Passes an operator's wish for a drain or its end on to the leader.
#pragma once

#include <optional>

#include "global/head/head_context.h"
#include "proto/global.pb.h"

namespace headwater {

class DrainDesk {
 public:
  explicit DrainDesk(const HeadContext& context) : context_(context) {}

  // A wish lasts only a moment, so ask until the ledger shows it.
  void Ask(const proto::Drains& wish) {
    wish_ = wish;
    asked_at_ = context_.now();
  }

  void Describe(proto::Report& report) const {
    if (wish_ && wish_->changed_at() == context_.ledger.drains().changed_at() &&
        context_.now() < asked_at_ + kWishLasts) {
      *report.mutable_drains() = *wish_;
    }
  }

 private:
  static constexpr Duration kWishLasts = std::chrono::seconds(2);

  const HeadContext& context_;
  std::optional<proto::Drains> wish_;
  Instant asked_at_;
};

}  // namespace headwater
