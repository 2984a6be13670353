// Bits that flip in a hub's memory.
#include <gtest/gtest.h>

#include "base/digest.h"
#include "global/stripe/predictor.h"
#include "history/scripted_run.h"
#include "main/known_bug.h"
#include "numeric/samples.h"
#include "sim/bad_memory.h"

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

class Flips : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {};

// The run's checker fails it if a hub serves other weights than the steps give. A wrong checkpoint
// would be refused as a restore's source, or be set aside as damage.
TEST_P(Flips, DuringStepsAndCheckpointsAreNeitherServedNorKept) {
  const std::size_t voters = std::get<0>(GetParam());
  const std::uint64_t seed = std::get<1>(GetParam());
  ScriptedRun run(
      {.regions = voters + 1, .replicas = voters, .striped = seed % 2 == 0, .seed = seed});
  ASSERT_TRUE(run.Advance(2));
  std::vector<VersionNumber> pins;
  for (int turn = 0; turn < 4; ++turn) {
    run.world().weather().flips = 0.02;
    ASSERT_TRUE(run.Advance(5));
    pins.push_back(run.head(0).served().value().number - 1);
    const Status pinned = run.Pin(0, pins.back());
    ASSERT_TRUE(pinned.ok()) << pinned.error().message;
  }
  for (const VersionNumber pin : pins) {
    ASSERT_TRUE(run.Until([&] { return run.Holds(voters, pin); }));
    const Status restored = run.Restore(0, pin);
    ASSERT_TRUE(restored.ok()) << restored.error().message;
    ASSERT_TRUE(run.Advance(3));
  }
  run.world().weather().flips = 0;
  ASSERT_TRUE(run.Drain());
  for (RegionId region = 0; region <= voters; ++region)
    EXPECT_EQ(run.head(region).damage().found(), 0) << run.head(region).damage().newest();
}

INSTANTIATE_TEST_SUITE_P(Voters, Flips,
                         testing::Combine(testing::Values(1, 2),
                                          testing::Range<std::uint64_t>(1, 9)));

Digest SealOf(const Shards& payload) {
  std::vector<Digest> parts;
  for (const Blob& shard : payload) parts.push_back(DigestOf(*shard));
  return DigestOfParts(parts);
}

TEST(MemoryStep, AFlipAtAnyMomentOfALoadOrAStepLeavesTheRightVersionOrNone) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {512}}}));
  const std::vector<float> values = Gaussian(layout->values(), 1);
  proto::OuterRule rule;
  rule.set_rate(0.7F);
  rule.set_momentum(0.9F);
  std::uint64_t moments = 0;
  const auto make = [&](std::uint64_t flip_at) {
    const Shards first = FirstPayload(*layout, values);
    std::vector<float> change = values;
    Shards step;
    for (std::uint32_t shard = 0; shard < layout->shards(); ++shard)
      step.push_back(MakeBlob(Encode({1.2}, layout->shard(shard).Of(change))));
    const std::pair seals(SealOf(first), SealOf(step));
    moments = 0;
    const BadMemory memory([&](ByteView bytes) {
      if (++moments == flip_at) FlipBit(bytes, 7919 * flip_at);
    });
    GlobalModel model;
    for (const Blob& shard : first) BadMemory::Expose(*shard);
    if (!model.Load(layout, 0, first, seals.first).ok()) return model;
    for (const Blob& shard : step) BadMemory::Expose(*shard);
    model.Apply(step, rule, seals.second);
    return model;
  };
  const GlobalModel right = make(0);
  ASSERT_TRUE(right.version());
  const std::uint64_t all = moments;
  std::uint64_t found = 0;
  for (std::uint64_t moment = 1; moment <= all; ++moment) {
    const GlobalModel model = make(moment);
    found += model.version() ? 0 : 1;
    if (!model.version()) continue;
    EXPECT_EQ(model.version(), right.version()) << moment;
    EXPECT_EQ(model.momentum_digests(), right.momentum_digests()) << moment;
    EXPECT_TRUE(model.Intact()) << moment;
  }
  EXPECT_GT(found, all / 2);
}

TEST(MemoryGuess, KnownBugAFlipReachesNoRegionalModel) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {512}}}));
  GlobalModel model;
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), 1))).ok());
  const ClusterConfig config;
  Predictor predictor(config, model);
  predictor.Follow({}, {}, 0, std::nullopt);
  FlipBit(std::as_bytes(std::span(model.weights())), 31);
  Floats progress(layout->values(), 0);
  Floats regional(layout->values(), 1);
  predictor.Revise([&](std::span<const Tile> tiles, const RegionalStripe::Change& change) {
    for (const Tile& tile : tiles) change(tile, tile.values.Of(progress), tile.values.Of(regional));
  });
  ASSERT_EQ(regional[1], 1);
  KnownBug([&] { EXPECT_EQ(regional[0], 1); });
}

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
