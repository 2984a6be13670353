#include "global/head/other_regions.h"

#include <gmock/gmock.h>

#include "base/convert.h"

namespace headwater {
namespace {

// Each region's share and agreement. The first is the hub's own, whose delta is all 2.
ForeignWork WorkOf(const std::vector<std::pair<float, float>>& regions) {
  proto::Manifest manifest;
  std::uint32_t region = 0;
  for (const auto& [share, agreement] : regions) {
    proto::Judgement& judgement = *manifest.add_judgements();
    *judgement.mutable_delta() = ToProto(DeltaId{region++, 1, 1});
    judgement.set_applied(true);
    judgement.set_share(share);
    judgement.mutable_tally()->set_agreement(agreement);
    judgement.mutable_tally()->set_steps_s(8 * share);
  }
  return ForeignWorkIn(manifest, 0, Swatch(128, 3), {{{0, 1, 1}, Swatch(128, 2)}});
}

TEST(OtherRegions, TheirWorkIsTheStepWithoutTheRegionsOwnShare) {
  EXPECT_EQ(WorkOf({{0.25, 0}, {0.75, 0}}).swatch, Swatch(128, 2.5));
  EXPECT_TRUE(WorkOf({{1, 0}}).swatch.empty());
}

TEST(OtherRegions, TheirPaceLeavesOutTheRegionsOwn) {
  EXPECT_EQ(WorkOf({{0.25, 0}, {0.75, 0}}).steps_s, 6);
}

TEST(OtherRegions, TheirSizeLeavesOutTheRegionsOwnAndLimitedOnes) {
  proto::Manifest manifest;
  const auto add = [&](RegionId region, float size) -> proto::Judgement& {
    proto::Judgement& judgement = *manifest.add_judgements();
    judgement.mutable_delta()->set_region(region);
    judgement.set_applied(true);
    judgement.mutable_tally()->set_size(size);
    judgement.mutable_tally()->add_steps(8);
    judgement.mutable_tally()->add_updates(2);
    return judgement;
  };
  const auto limits_a_site = [](RegionId region) { return region == 5; };
  add(5, 1);
  add(0, 1);
  add(1, 1).mutable_cutback()->set_limit(0.1F);
  add(2, 1).set_applied(false);
  add(3, 1).mutable_tally()->clear_updates();
  EXPECT_EQ(ForeignSizeIn(manifest, 0, limits_a_site).if_noise, 0);
  add(4, 3);
  EXPECT_EQ(ForeignSizeIn(manifest, 0, limits_a_site).if_agreeing, 3);
  EXPECT_EQ(ForeignSizeIn(manifest, 0, limits_a_site).if_noise, 6);
}

TEST(OtherRegions, OnlyTwoOrMoreWithMostOfTheSharesAreWitnesses) {
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.3, 0.25}, {0.3, 0.5}, {0.2, -0.5}}).agreement, 0.25);
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.1, 0.25}, {0.1, 0.5}, {0.6, -0.5}}).agreement, -0.5);
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.8, 0.5}}).agreement, -1);
  EXPECT_EQ(WorkOf({{0.6, 1}, {0.2, 0.5}, {0.2, 0.5}}).agreement, -1);
}

}  // namespace
}  // namespace headwater
