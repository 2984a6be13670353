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

TEST(OtherRegions, OnlyTwoOrMoreWithMostOfTheSharesAreWitnesses) {
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.3, 0.25}, {0.3, 0.5}, {0.2, -0.5}}).agreement, 0.25);
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.1, 0.25}, {0.1, 0.5}, {0.6, -0.5}}).agreement, -0.5);
  EXPECT_EQ(WorkOf({{0.2, 1}, {0.8, 0.5}}).agreement, -1);
  EXPECT_EQ(WorkOf({{0.6, 1}, {0.2, 0.5}, {0.2, 0.5}}).agreement, -1);
}

}  // namespace
}  // namespace headwater
