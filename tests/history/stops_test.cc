// How many versions, and how much time, it takes to stop all hubs of a run.
#include <gtest/gtest.h>

#include "base/convert.h"
#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

constexpr RegionId kThin = 3;
constexpr double kLookEveryS = 0.1;

// Asks every hub to stop, and ends those that may. Returns how many still run.
std::size_t EndWhoMay(ScriptedRun& run) {
  std::size_t running = 0;
  for (RegionId region = 0; region < run.world().regions(); ++region) {
    Process* hub = run.world().machine(region).process.get();
    if (hub == nullptr) continue;
    if (!hub->Leave()) {
      ++running;
      continue;
    }
    EXPECT_TRUE(hub->finished()) << "hub " << region.value();
    run.Kill(region);
  }
  return running;
}

// Returns the seconds that it took, or about `limit_s`.
double StopAll(ScriptedRun& run, double limit_s = 120) {
  double took_s = 0;
  for (; EndWhoMay(run) > 0 && took_s < limit_s; took_s += kLookEveryS) run.Pass(kLookEveryS);
  return took_s;
}

// The number of deltas in each closing version.
std::vector<int> Closings(const ScriptedRun& run) {
  std::vector<int> deltas;
  for (VersionNumber version = 1; version <= run.version(); ++version) {
    const proto::Manifest manifest = run.ledger().at(run.ledger().IndexOf(version));
    if (manifest.rule().closing()) deltas.push_back(manifest.judgements_size());
  }
  return deltas;
}

TEST(Stops, HubsThatGetNoSlicesEndWithTheLastVersion) {
  ScriptedRun run({.regions = 32, .replicas = 3, .values = 1000});
  for (RegionId region = 0; region < run.world().regions(); ++region) {
    run.world().region(region).bytes_per_s = 12'000;  // The one owner needs 10 s for a version.
  }
  ASSERT_TRUE(run.Advance(3));
  ASSERT_EQ(run.ledger().layout()->shards(), 1);
  EXPECT_LT(StopAll(run), 60);
  for (RegionId region = 0; region < run.world().regions(); ++region) {
    const proto::Manifest last = run.ledger().at(run.ledger().IndexOf(run.version()));
    EXPECT_TRUE(run.world().machine(region).disk.HoldsSealed(FromProto(last.payload().name()), 0));
  }
}

// Four hubs stop. One has no vote, and no work left, and a thin link.
class ThinStopTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_.Advance(3));
    run_.world().region(kThin).drained = true;
    ASSERT_TRUE(run_.Until([this] { return run_.head(kThin).at_rest(); }));
    ASSERT_TRUE(run_.Advance(2));
  }

  void BeginStop(double thinner_by) {
    run_.world().region(kThin).bytes_per_s /= thinner_by;
    EndWhoMay(run_);
  }

  ScriptedRun run_{{.regions = 4, .replicas = 3}};
};

TEST_F(ThinStopTest, OneVersionWithNoDeltasClosesTheRun) {
  BeginStop(/*thinner_by=*/50);
  EXPECT_LT(StopAll(run_), 60);
  EXPECT_EQ(Closings(run_), std::vector{0});
}

TEST_F(ThinStopTest, TheOthersCloseWithoutAHubThatCanSendNextToNothing) {
  BeginStop(/*thinner_by=*/5000);
  ASSERT_TRUE(run_.Until([this] { return !Closings(run_).empty(); }, 30));
  EXPECT_EQ(Closings(run_), std::vector{0});
  run_.Kill(kThin);
  EXPECT_LT(StopAll(run_), 5);
}

// The other hubs remove region 3, whose own file still lists it.
void ExpectNoRivalAfterRemoval(ScriptedRun& run) {
  std::vector<RegionConfig> regions = run.config(0).regions;
  regions[3].removed = true;
  for (const RegionId region : {0, 1, 2}) run.head(region).SetRegions(regions);
  const Ledger& ledger = run.head(3).agreement().ledger();
  ASSERT_FALSE(run.head(3).superseded());
  ASSERT_TRUE(run.Until([&] { return ledger.standing(3).nonce == 0; }));
  EXPECT_FALSE(run.head(3).superseded());
}

TEST(Removals, AHubThatHearsOfItsClosureFirstBlamesNoRival) {
  ScriptedRun run({.regions = 4});
  ASSERT_TRUE(run.Advance(5));
  run.world().machine(3).paused_until = run.world().now() + std::chrono::seconds(15);
  ExpectNoRivalAfterRemoval(run);
}

TEST(Removals, AHubThatWasCutOffMeanwhileBlamesNoRival) {
  ScriptedRun run({.regions = 4});
  ASSERT_TRUE(run.Advance(5));
  World& world = run.world();
  const Instant end = world.now() + std::chrono::seconds(15);
  for (RegionId peer = 0; peer < world.regions(); ++peer)
    world.link(3, peer).cut_until = world.link(peer, 3).cut_until = end;
  ExpectNoRivalAfterRemoval(run);
}

}  // namespace
}  // namespace headwater::sim
