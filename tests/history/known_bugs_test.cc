// The open bugs of whole hubs and their stripes. A test moves to its subject's file with its fix.
#include <gmock/gmock.h>

#include "history/scripted_run.h"
#include "main/known_bug.h"
#include "numeric/samples.h"

namespace headwater::sim {
namespace {

using namespace std::chrono_literals;

void CutOff(ScriptedRun& run, RegionId region, Duration time) {
  World& world = run.world();
  for (RegionId peer = 0; peer < world.regions(); ++peer)
    world.link(region, peer).cut_until = world.link(peer, region).cut_until = world.now() + time;
}

TEST(Repairs, KnownBugAPinThatIsBeingMendedIsNotCalledGone) {
  constexpr std::uint64_t kPin = ScriptedRun::kCheckpointEvery;
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(kPin + 2) && run.Wish(0, proto::Wish::PIN, kPin).ok());
  ASSERT_TRUE(run.Advance(4 * kPin) && run.Holds(0, kPin));
  Machine& machine = run.world().machine(0);
  CutOff(run, 0, 10s);
  machine.disk.stripes.at(0).at(run.CheckpointOf(kPin)).shards.front().flipped = true;
  VersionSource& versions = static_cast<WholeHub&>(*machine.process).stripe(0).versions();
  versions.Read(*versions.Open(kPin), 0, Vectors::kWeights, [](const Result<Shards>&) {});
  ASSERT_TRUE(run.Until([&] { return run.head(0).damage().found() > 0; }));
  const auto held = versions.Hold(kPin);
  KnownBug([&] { EXPECT_TRUE(held.ok() || held.error().code == ErrorCode::kUnavailable); });
  EXPECT_TRUE(run.Until([&] { return versions.Hold(kPin).ok(); }));
}

TEST(Repairs, KnownBugAChapterThatIsStillToBeFetchedIsNoDamage) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Until([&] { return run.version() >= 300; }, 2000));
  run.ReplaceDisk(2);
  const Agreement& agreement = run.head(2).agreement();
  bool lacked = false;
  run.Watch([&](RegionId /*region*/) {
    const Ledger& ledger = agreement.ledger();
    for (const std::uint64_t chapter : ledger.lacked_chapters())
      lacked |= !ledger.Read((chapter + 1) * ledger.chapter_entries()).ok();
  });
  ASSERT_TRUE(run.Until([&] { return agreement.voting(); }, 600) && lacked);
  KnownBug([&] { EXPECT_EQ(run.head(2).damage().found(), 0); });
}

TEST(Removals, KnownBugAHubThatHearsOfItsClosureFirstBlamesNoRival) {
  ScriptedRun run({.regions = 4});
  ASSERT_TRUE(run.Advance(5));
  CutOff(run, 3, 15s);
  std::vector<RegionConfig> regions = run.config(0).regions;
  regions[3].removed = true;
  for (const RegionId region : {0, 1, 2}) run.head(region).SetRegions(regions);
  const Ledger& ledger = run.head(3).agreement().ledger();
  ASSERT_FALSE(run.head(3).superseded());
  ASSERT_TRUE(run.Until([&] { return ledger.standing(3).nonce == 0; }));
  KnownBug([&] { EXPECT_FALSE(run.head(3).superseded()); });
}

TEST(Stops, KnownBugAVeryThinVoterHoldsUpNoStopForMinutes) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(5));
  run.world().region(2).bytes_per_s /= 1000;
  const auto all_may_go = [&] {
    bool may = true;
    for (const RegionId region : {0, 1, 2}) may &= run.world().machine(region).process->Leave();
    return may;
  };
  int took_s = 0;
  for (; !all_may_go() && took_s < 60; ++took_s) run.Pass(1);
  KnownBug([&] { EXPECT_LT(took_s, 60); });
}

// The peer has had these values since version 0.
TEST(Sketches, KnownBugValuesThatNeverMoveNeedNoRefining) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1024}}}));
  GlobalModel model;
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Gaussian(1024, 0))).ok());
  SketchCoder coder;
  proto::SketchFrame frame;
  for (int pass = 0; pass < 5; ++pass) frame = coder.Next(model, {}, 0, frame.name(), 1.2).header;
  const auto allowed = static_cast<float>(ClusterConfig().max_staleness + 1);
  KnownBug([&] { EXPECT_LE(frame.error(), allowed * frame.pace()); });
}

TEST(Sketches, KnownBugABufferIsExact) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of(
      {{.name = "w", .shape = {100}}, {.name = "state", .shape = {1}, .buffer = true}}));
  const std::uint32_t shard = layout->shards() - 1;
  SketchCoder coder;
  Floats sketch(layout->shard(shard).count, 0);
  std::uint64_t held = 0;
  const auto follow = [&](float value) {
    GlobalModel model;
    EXPECT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), value))).ok());
    const SketchCoder::Frame& frame = coder.Next(model, {}, shard, held, 1.2);
    if (frame.header.after() == 0) std::ranges::fill(sketch, 0.0F);
    AddDecoded(*frame.body, 1, sketch);
    held = frame.header.name();
    return sketch[0];
  };
  ASSERT_EQ(follow(1e9F), 1e9F);
  const float second = follow(3);
  KnownBug([&] { EXPECT_EQ(second, 3); });
}

}  // namespace
}  // namespace headwater::sim
