#include "global/beat.h"

#include <gtest/gtest.h>

#include "global/update_rule.h"

namespace headwater {
namespace {

proto::Drift DriftAfter(std::initializer_list<double> levels) {
  proto::Drift drift;
  for (const double level : levels) {
    for (int version = 0; version < 50; ++version) drift = FollowDrift(drift, level, 9);
  }
  return drift;
}

TEST(Beat, StretchesAsDriftFallsButOnlySoFar) {
  const ClusterConfig config;
  EXPECT_LT(BeatS(config, 10, DriftAfter({1, 0.82})), 10);
  const double stretched_s = BeatS(config, 10, DriftAfter({1, 0.65}));
  EXPECT_GT(stretched_s, 12);
  EXPECT_LT(stretched_s, 30);
  EXPECT_DOUBLE_EQ(BeatS(config, 10, DriftAfter({1, 1e-6})), 30);
  EXPECT_LT(BeatS({.beat = BeatKind::kFastest}, 10, DriftAfter({1, 1e-6})), 10);
}

TEST(Beat, IgnoresABriefPeak) {
  proto::Drift drift;
  for (int version = 0; version < 50; ++version) {
    drift = FollowDrift(drift, version < 10 ? 1.5 : 1, 9);
    EXPECT_LT(BeatS({}, 10, drift), 10);
  }
}

TEST(Beat, SpendsSpareLinkTimeOnBits) {
  EXPECT_EQ(ChooseBits({}, 0.01, 1.6), 8);
  EXPECT_EQ(ChooseBits({}, 0.3, 1.6), 4);
  EXPECT_LT(ChooseBits({}, 2.6, 1.6), 2);
  EXPECT_EQ(ChooseBits({.wan_bits = 3}, 0.01, 1.6), 3);
}

proto::DeltaHeader Header(std::uint64_t tokens, float seconds, std::uint64_t aimed_version) {
  proto::DeltaHeader header;
  header.set_tokens(tokens);
  header.set_seconds(seconds);
  header.set_aimed_version(aimed_version);
  header.set_base(aimed_version - 2);
  return header;
}

TEST(Shares, FollowTokenRatesNotTokens) {
  EXPECT_EQ(Shares(std::vector{Header(100, 1, 9), Header(600, 2, 9)}, 9),
            (std::vector{0.25F, 0.75F}));
}

TEST(Shares, ALateDeltaCountsLessEvenAlone) {
  EXPECT_EQ(Shares(std::vector{Header(100, 1, 9), Header(100, 1, 7)}, 9),
            (std::vector{0.75F, 0.25F}));
  EXPECT_EQ(Shares(std::vector{Header(100, 1, 8)}, 9), std::vector{0.5F});
}

}  // namespace
}  // namespace headwater
