// A hub serves only while its model is sound.
#include "global/head/lockstep.h"

#include <gtest/gtest.h>

#include "base/convert.h"
#include "base/digest.h"

namespace headwater {
namespace {

// Two stripes that have loaded checkpoints of version 8.
class LockstepTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kLoaded = 8;

  static Digest Part(std::uint64_t version, StripeId stripe) {
    return DigestOf(AsBytes(std::to_string(2 * version + stripe)));
  }

  // The stripes move to the version, and hold these two parts.
  void Reach(std::uint64_t version, const std::vector<Digest>& parts) {
    proto::Course course;
    lockstep_.Describe(course);
    proto::StripeReport report;
    report.set_rebuilds(course.rebuilds());
    report.set_next_move(version);
    for (const StripeId stripe : {0, 1}) lockstep_.Take(stripe, report);
    lockstep_.Advance();
    report.clear_next_move();
    report.set_applied(version);
    report.set_loaded(kLoaded);
    report.add_shard_digests();
    for (const StripeId stripe : {0, 1}) {
      *report.mutable_shard_digests(0) = ToProto(parts[stripe]);
      lockstep_.Take(stripe, report);
    }
    ASSERT_EQ(lockstep_.applied().value().number, version);
  }

  void ReachRightly(std::uint64_t version) { Reach(version, {Part(version, 0), Part(version, 1)}); }

  void LearnDigestsThrough(std::uint64_t newest, const Digest& momentum = {}) {
    lockstep_.Compare([&](std::uint64_t version) -> std::optional<Attestation> {
      if (version > newest) return std::nullopt;
      return Attestation{{version, DigestOfParts(std::vector{Part(version, 0), Part(version, 1)})},
                         momentum};
    });
  }

  Lockstep lockstep_{2};
};

TEST_F(LockstepTest, ACheckpointIsInDoubtUntilItMatchesTheMajoritysDigest) {
  ReachRightly(kLoaded);
  LearnDigestsThrough(kLoaded - 1);
  EXPECT_FALSE(lockstep_.sound());
  LearnDigestsThrough(kLoaded);
  EXPECT_TRUE(lockstep_.sound());
}

TEST_F(LockstepTest, SwappedStripesAreNeverSoundAndAreRebuiltWithoutTheirCheckpoints) {
  Reach(kLoaded, {Part(kLoaded, 1), Part(kLoaded, 0)});
  EXPECT_FALSE(lockstep_.sound());
  LearnDigestsThrough(kLoaded);
  EXPECT_FALSE(lockstep_.sound());
  EXPECT_EQ(lockstep_.RebuildIfWrong().value().number, kLoaded);
  proto::Course course;
  lockstep_.Describe(course);
  EXPECT_LT(course.trusted_through(), kLoaded);

  ReachRightly(kLoaded);
  LearnDigestsThrough(kLoaded);
  EXPECT_TRUE(lockstep_.sound());
}

TEST_F(LockstepTest, ACheckpointsMomentumIsInDoubtUntilTheNextVersionMatches) {
  ReachRightly(kLoaded);
  ReachRightly(kLoaded + 1);
  LearnDigestsThrough(kLoaded);
  EXPECT_FALSE(lockstep_.sound());
  LearnDigestsThrough(kLoaded + 1);
  ReachRightly(kLoaded + 2);
  EXPECT_TRUE(lockstep_.sound());
}

TEST_F(LockstepTest, ACheckpointWithOtherMomentumThanTheMajoritysIsWrong) {
  ReachRightly(kLoaded);
  LearnDigestsThrough(kLoaded, Digest{1, 2});
  EXPECT_TRUE(lockstep_.wrong());
}

TEST_F(LockstepTest, MomentumIsAttestedOnlyFromItsFirstMatchOn) {
  for (std::uint64_t version = kLoaded; version <= kLoaded + 2; ++version) ReachRightly(version);
  LearnDigestsThrough(kLoaded);
  LearnDigestsThrough(kLoaded + 1, lockstep_.Computed(kLoaded + 1).value().momentum);
  LearnDigestsThrough(kLoaded + 2);
  const std::vector<Attestation> matched = lockstep_.Matched(0);
  ASSERT_EQ(matched.size(), 3);
  for (const Attestation& each : matched)
    EXPECT_EQ(each.momentum != Digest(), each.version.number > kLoaded);
}

TEST_F(LockstepTest, AModelThatGoesWrongLaterIsNoLongerSound) {
  ReachRightly(kLoaded);
  ReachRightly(kLoaded + 1);
  Reach(kLoaded + 2, {Part(kLoaded + 2, 0), Part(kLoaded + 1, 1)});
  LearnDigestsThrough(kLoaded + 2);
  EXPECT_FALSE(lockstep_.sound());
}

}  // namespace
}  // namespace headwater
