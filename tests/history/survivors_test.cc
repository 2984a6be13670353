// What the other machines of a hub keep when one of them is lost.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

class Survivors : public testing::Test {
 protected:
  // It ends some versions after a checkpoint, so a stripe that read its disk would go back.
  void SetUp() override {
    ASSERT_TRUE(run_.Advance(ScriptedRun::kCheckpointEvery + 3));
    run_.world().weather().workers_survive = true;
    leader_ = run_.head(0).agreement().leader().value();
  }

  WholeHub& hub() { return static_cast<WholeHub&>(*machine().process); }
  Machine& machine() { return run_.world().machine(leader_); }

  void ForbidReplays(StripeId stripe) {
    run_.Watch(
        [this, stripe, held = hub().stripe(stripe).applier().applied().value()](RegionId at) {
          if (at != leader_) return;
          ASSERT_GE(hub().stripe(stripe).applier().applied().value_or(held), held);
        });
  }

  [[nodiscard]] bool TrainsAgain() {
    const VersionNumber before = run_.version();
    return run_.Until([&] { return run_.adopted(leader_) > before + 2; });
  }

  ScriptedRun run_{{.values = 8000, .striped = true}};
  RegionId leader_ = 0;
};

TEST_F(Survivors, AHeadKeepsTheLeadAndItsModelWhileAWorkerIsAway) {
  const Ballot ballot = hub().agreement().ballot();
  ForbidReplays(0);
  hub().LoseWorker(1);
  ASSERT_TRUE(run_.Advance(3));
  hub().GainWorker(1);
  ASSERT_TRUE(TrainsAgain());
  EXPECT_EQ(hub().agreement().ballot(), ballot);
}

TEST_F(Survivors, AWorkerKeepsItsModelForAHeadWithAnEmptyDisk) {
  ForbidReplays(1);
  run_.Kill(leader_);
  machine().disk.Replace(0, {.journal = {.trust = DiskTrust::kNone}});
  run_.Start(leader_);
  EXPECT_TRUE(TrainsAgain());
}

TEST_F(Survivors, AKeptModelThatHasChangedIsNotUsed) {
  ASSERT_TRUE(run_.Drain());
  run_.Kill(leader_);
  const Floats& weights = machine().kept.at(1)->model.weights();
  const float right = weights[5];
  const_cast<Floats&>(weights)[5] += 0.5F;  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  run_.Start(leader_);
  ASSERT_TRUE(run_.Until([&] { return hub().head().serving(); }));
  EXPECT_EQ(hub().stripe(1).applier().model().weights()[5], right);
}

TEST_F(Survivors, AKeptModelOfAnotherHistoryIsNotUsed) {
  ASSERT_TRUE(run_.Drain());
  const Version right = hub().head().served().value();
  run_.Kill(leader_);
  KeptModel& kept = *machine().kept.at(1);
  const auto layout = kept.model.layout();
  ASSERT_TRUE(kept.model.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), 7))).ok());
  ++kept.origin.checkpoint.low;
  run_.Start(leader_);
  run_.Watch([&](RegionId /*region*/) {
    const Version applied = hub().head().applied().value_or(right);
    ASSERT_TRUE(applied.number != right.number || applied == right);
    const Applier& applier = hub().stripe(1).applier();
    ASSERT_TRUE(!applier.applied() || applier.model().weights()[5] != 7);
  });
  EXPECT_TRUE(run_.Until([&] { return hub().head().serving(); }));
}

TEST_F(Survivors, AHubDoesNotVoteWithoutAWorkerOrForWhatAnEmptyOneLacks) {
  hub().LoseWorker(1);
  machine().disk.Replace(1, {});
  ASSERT_TRUE(run_.Advance(2));
  run_.Kill((leader_ + 1) % 3);
  run_.Pass(2);
  const std::uint64_t entries = run_.ledger().size();
  run_.Pass(15);
  EXPECT_EQ(run_.ledger().size(), entries);
  EXPECT_FALSE(run_.head((leader_ + 2) % 3).agreement().leader());

  machine().stripe_paused_until.at(1) = run_.world().now() + std::chrono::seconds(5);
  hub().GainWorker(1);
  run_.Pass(4);
  EXPECT_EQ(run_.ledger().size(), entries);
  EXPECT_TRUE(TrainsAgain());
}

TEST_F(Survivors, AHubThatLacksAWorkerForLongStopsStoringSteps) {
  const VersionNumber lost_at = run_.version();
  hub().LoseWorker(1);
  ASSERT_TRUE(run_.Advance(3 * ScriptedRun::kCheckpointEvery));
  EXPECT_LE(hub().agreement().ledger().version(), lost_at + ScriptedRun::kCheckpointEvery + 2);
}

TEST_F(Survivors, ASilentWorkerHoldsVersionsUpOnlyBriefly) {
  machine().stripe_paused_until.at(1) = run_.world().now() + std::chrono::minutes(1);
  const VersionNumber before = run_.version();
  EXPECT_TRUE(run_.Until([&] { return run_.version() >= before + 3; }, 5));
}

TEST_F(Survivors, AHubReportsTheRateOfAWorkerThatKeepsStopping) {
  const double usual = hub().head().link_bytes_per_s();
  for (int pause = 0; pause < 20; ++pause) {
    machine().stripe_paused_until.at(1) = run_.world().now() + std::chrono::milliseconds(700);
    run_.Pass(1);
  }
  // While the hub lends that worker its budget, it reports the sum of its stripes' rates.
  EXPECT_LT(hub().head().link_bytes_per_s(), usual * (1 - 0.6 / run_.world().stripes()));
}

}  // namespace
}  // namespace headwater::sim
