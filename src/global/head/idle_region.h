// The regional tier of a hub that lacks a stripe. It has no sites and no model.
#pragma once

#include "region/regional_tier.h"

namespace headwater {

// It is never held, so it is never asked to close a delta or to move.
class IdleRegion : public RegionalTier {
 public:
  void SetRun(const RunView& /*run*/) override {}
  [[nodiscard]] RegionView view() const override { return {}; }
  void WantFirstWeights() override {}
  void Grant(std::uint64_t /*incarnation*/) override {}
  void Judged(const proto::Judgement& /*judgement*/, std::uint64_t /*parent*/) override {}
  void Vouch(const Version& /*version*/, bool /*ours*/) override {}
  void Hold() override {}
  void Release() override {}
  ClosedDelta Close(std::optional<Codec> /*codec*/) override { return {}; }
  Move MoveOnto(const Layout& /*layout*/, const Version& /*version*/,
                std::uint64_t /*void_before*/) override {
    return Move::kAnew;
  }
  void Adopted(const std::shared_ptr<const Layout>& /*layout*/, const Version& /*version*/,
               const Progress& /*progress*/) override {}
};

}  // namespace headwater
