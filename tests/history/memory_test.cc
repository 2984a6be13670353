// Bits that flip in a hub's memory between two steps.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

enum class Vector { kWeights, kMomentum };

void Flip(ScriptedRun& run, Vector vector) {
  const GlobalModel& model =
      static_cast<WholeHub&>(*run.world().machine(0).process).stripe(0).applier().model();
  const Floats& values = vector == Vector::kWeights ? model.weights() : model.momentum();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<Floats&>(values)[5] += 0.5F;
}

class Memory : public testing::TestWithParam<std::tuple<std::size_t, Vector>> {};

// The last region only follows, so its digests are another opinion even beside one replica.
TEST_P(Memory, AFlipBetweenStepsReachesNoVersion) {
  const auto [replicas, vector] = GetParam();
  ScriptedRun run({.regions = replicas + 1, .replicas = replicas});
  std::map<std::uint64_t, std::set<Digest>> digests;
  run.Watch([&](RegionId region) {
    if (const auto& served = run.head(region).served())
      digests[served->number].insert(served->digest);
  });
  ASSERT_TRUE(run.Advance(ScriptedRun::kCheckpointEvery + 2) && run.Drain());
  run.Pass(5);
  Flip(run, vector);
  run.Resume();
  ASSERT_TRUE(run.Advance(2 * ScriptedRun::kCheckpointEvery) && run.Drain());
  for (const auto& [number, found] : digests) EXPECT_EQ(found.size(), 1) << number;
  EXPECT_EQ(run.head(0).served().value().number, run.version());
}

INSTANTIATE_TEST_SUITE_P(Replicas, Memory,
                         testing::Combine(testing::Values(1, 2, 3),
                                          testing::Values(Vector::kWeights, Vector::kMomentum)));

TEST(MemoryCopy, ACopyOfAFlippedShardIsKnownAsSuch) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1024}}}));
  GlobalModel model;
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), 1))).ok());
  Bytes copy = *model.CopyShard(0, Vectors::kBoth);
  EXPECT_TRUE(model.Intact(0, copy));
  copy.back() ^= std::byte{1};
  EXPECT_FALSE(model.Intact(0, copy));
}

}  // namespace
}  // namespace headwater::sim
