// Tells operators who votes, and passes their wish for a change on to the leader.
#pragma once

#include <optional>

#include "base/try.h"
#include "config/voter_change.h"
#include "global/head/head_context.h"
#include "proto/global.pb.h"

namespace headwater {

class VoterDesk {
 public:
  explicit VoterDesk(const HeadContext& context) : context_(context) {}

  [[nodiscard]] Voters voters() const { return context_.config.voters(); }

  // A wish lasts only a moment, so ask until the voters have changed.
  Status Ask(const proto::VoterWish& wish) {
    if (wish.changes() != voters().changes) return {};
    HW_TRY(CheckVoterChange(context_.config, wish.region(), wish.votes()));
    wish_ = wish;
    asked_at_ = context_.now();
    return {};
  }

  void Describe(proto::Report& report) const {
    if (wish_ && context_.now() < asked_at_ + kWishLasts) *report.mutable_voter_wish() = *wish_;
  }

 private:
  static constexpr Duration kWishLasts = std::chrono::seconds(2);

  const HeadContext& context_;
  std::optional<proto::VoterWish> wish_;
  Instant asked_at_;
};

}  // namespace headwater
