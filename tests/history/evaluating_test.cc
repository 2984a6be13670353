// Evaluators' figures on their way to the ledger, and versions that are kept by tokens.
#include <gtest/gtest.h>

#include <random>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

proto::Evaluation EvaluationOf(std::uint64_t version, std::uint64_t id) {
  proto::Evaluation evaluation;
  evaluation.set_version(version);
  evaluation.set_id(id);
  evaluation.add_figures()->set_name("loss");
  return evaluation;
}

std::vector<std::uint64_t> RecordedIds(const Ledger& ledger) {
  std::vector<std::uint64_t> ids;
  for (std::uint64_t index = 1; index <= ledger.size(); ++index) {
    const proto::Manifest manifest = ledger.at(index);
    for (const proto::Evaluation& each : manifest.evaluations()) ids.push_back(each.id());
  }
  return ids;
}

Result<proto::OrderState> Submit(Head& hub, const proto::Evaluation& evaluation) {
  proto::Order order;
  *order.mutable_evaluation() = evaluation;
  return hub.Submit(order);
}

bool Confirms(Head& hub, const proto::Evaluation& evaluation) {
  if (!hub.serving()) return false;
  const Result<proto::OrderState> state = Submit(hub, evaluation);
  return state.ok() && state->stage() == proto::OrderState::SETTLED;
}

TEST(Evaluating, FiguresAreRecordedOnceWhicheverHubDiesOnTheirWay) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3));
  std::mt19937 random(1);
  std::vector<std::uint64_t> ids;
  for (std::uint32_t id = 1; id <= 18; ++id) {
    const proto::Evaluation evaluation = EvaluationOf(run.version() - 1, ids.emplace_back(id));
    const RegionId victim = id / 3 % 3;
    Confirms(run.head(id % 3), evaluation);
    run.Pass(static_cast<double>(random() % 100) / 100);
    run.Kill(victim);
    ASSERT_TRUE(run.Until([&] { return Confirms(run.head((victim + 1) % 3), evaluation); }));
    run.Start(victim);
    if (id % 4 == 0) run.ReplaceDisk(victim);
    ASSERT_TRUE(run.Until([&] {
      return Confirms(run.head(victim), evaluation) && run.head(victim).agreement().voting();
    }));
  }
  ASSERT_TRUE(run.Advance(3));
  EXPECT_EQ(RecordedIds(run.ledger()), ids);
}

TEST(Evaluating, ARunAtRestRecordsManyAtOnceAndMakesNoVersion) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3) && run.Drain());
  const std::uint64_t version = run.version();
  EXPECT_FALSE(Submit(run.head(0), EvaluationOf(version + 1, 1)).ok());
  EXPECT_FALSE(Submit(run.head(0), {}).ok());
  std::set<std::uint64_t> waiting;
  while (waiting.size() < 200) waiting.insert(waiting.size());
  ASSERT_TRUE(run.Until([&] {
    std::erase_if(waiting, [&](std::uint64_t id) {
      Confirms(run.head(2), EvaluationOf(version, id));
      return Confirms(run.head(1), EvaluationOf(version, id));
    });
    return waiting.empty();
  }));
  run.Pass(5);
  EXPECT_EQ(RecordedIds(run.ledger()).size(), 200);
  EXPECT_EQ(run.version(), version);
}

TEST(Milestones, TheVersionThatPassesEachMultipleIsPinnedWhoeverLeads) {
  ScriptedRun measured({});
  ASSERT_TRUE(measured.Advance(7));
  const std::uint64_t every = measured.ledger().progress().tokens;
  ScriptedRun run({.history = 0, .striped = true});
  for (const RegionId region : {0, 1, 2}) run.config(region).keep_every_tokens = every;
  for (const RegionId region : {0, 1, 2}) {
    ASSERT_TRUE(run.Advance(15));
    run.Kill(region);
    ASSERT_TRUE(run.Advance(10));
    run.Start(region);
  }
  ASSERT_TRUE(run.Drain());
  std::size_t passed = 0;
  for (std::uint64_t version = 1; version <= run.version(); ++version) {
    const bool passes = run.ledger().ProgressAt(version)->tokens / every >
                        run.ledger().ProgressAt(version - 1)->tokens / every;
    ASSERT_EQ(run.kept().contains(version), passes) << version;
    if (!passes) continue;
    ++passed;
    for (const RegionId region : {0, 1, 2})
      EXPECT_TRUE(run.Until([&] { return run.Holds(region, version); })) << version;
  }
  EXPECT_GE(passed, 5);
  EXPECT_TRUE(run.Restore(0, run.kept().begin()->first).ok());
}

TEST(Milestones, AtTheirLimitNoneIsDroppedAndAnOperatorCanStillPin) {
  ScriptedRun run({.history = 0});
  for (const RegionId region : {0, 1, 2}) run.config(region).keep_every_tokens = 1;
  while (run.version() < kMaxMilestones + 10) ASSERT_TRUE(run.Advance(10));
  EXPECT_EQ(run.kept().size(), kMaxMilestones);
  EXPECT_TRUE(run.ledger().health().milestones_are_full());
  ASSERT_TRUE(run.Pin(0, run.version() - 1).ok());
  ASSERT_TRUE(run.kept().contains(1) && run.Unpin(0, 1).ok());
  ASSERT_TRUE(run.Advance(3));
  EXPECT_FALSE(run.kept().contains(1));
  EXPECT_EQ(run.kept().size(), kMaxMilestones + 1);
}

}  // namespace
}  // namespace headwater::sim
