// Streams and bad samples, with the rows that the versions hold as the oracle.
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "data/leased_run.h"
#include "data/order.h"
#include "data/survey.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

using Trouble = LeasedRun::Trouble;

std::uint64_t RowsOf(std::uint64_t file) { return 1 + file * 7 % 23; }

std::set<std::uint64_t> SamplesAt(const data::SetPositions& set, const data::Spans& places) {
  std::set<std::uint64_t> samples;
  for (const data::Span& span : places) {
    for (std::uint64_t place = span.first; place < span.end; ++place)
      samples.insert(data::Order(set.spec).SampleAt(place));
  }
  return samples;
}

std::set<std::uint64_t> Failed(const LeasedRun& run) {
  const data::SetPositions& set = run.positions().sets().at(0);
  return SamplesAt(set, {set.failed.begin(), set.failed.end()});
}

// Each file is listed for every version with a row of it, and no row is there more often than the
// listed repeats allow. Returns how many rows the model holds several times.
int CheckLists(const LeasedRun& run) {
  const data::SetPositions& set = run.positions().sets().at(0);
  std::map<std::pair<std::uint64_t, std::uint64_t>, int> marks;
  std::map<std::uint64_t, int> repeats;
  for (std::uint64_t version = 1; version < run.added().size(); ++version) {
    if (run.added()[version].empty()) continue;
    proto::DataQuery query;
    query.set_first_version(version);
    query.set_last_version(version);
    std::set<std::uint64_t> listed;
    const proto::DataAnswer answer = *AnswerOf(run.ledger(), query);
    for (const auto& row : answer.rows()) {
      listed.merge(SamplesAt(set, data::Decode(row.places())));
      listed.merge(SamplesAt(set, data::Decode(row.parts())));
      for (const data::Span& span : data::Decode(row.repeats())) {
        for (std::uint64_t place = span.first; place < span.end; ++place)
          ++repeats[data::Order(set.spec).SampleAt(place)];
      }
    }
    for (const LeasedRun::Row& row : run.added()[version]) {
      EXPECT_TRUE(listed.contains(row.index)) << row.index << " in version " << version;
      ++marks[{row.index, row.number}];
    }
  }
  int doubled = 0;
  for (std::uint64_t file = 0; file < set.spec.size(); ++file) {
    for (std::uint64_t row = 0; row < RowsOf(file); ++row) {
      const int times = marks[{file, row}];
      EXPECT_GE(times, 1) << file;
      EXPECT_LE(times, 1 + repeats[file]) << file;
      doubled += times > 1 ? 1 : 0;
    }
  }
  return doubled;
}

LeasedRun::Site& AddStream(LeasedRun& run, std::uint32_t region, std::size_t at_once) {
  LeasedRun::Site& site =
      run.AddSite(region, 0.3, {.sets = {{.name = "files", .size = 120}}, .batch = 1});
  site.rows_of = RowsOf;
  site.at_once = at_once;
  return site;
}

TEST(Streams, WithNoFaultEachFileIsListedAndNoneIsRepeated) {
  LeasedRun run({});
  for (std::uint32_t site = 0; site < 4; ++site) AddStream(run, site % 3, 1 + site);
  ASSERT_TRUE(run.Finish(200));
  EXPECT_EQ(CheckLists(run), 0);
  EXPECT_EQ(run.positions().sets()[0].repeats, 0U);
  EXPECT_TRUE(run.positions().sets()[0].readings.State().empty());
}

TEST(Streams, UnderRandomFaultsTheLedgerKnowsEveryPartAndEveryRepeat) {
  int doubled = 0;
  for (unsigned seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    LeasedRun run({});
    for (std::uint32_t site = 0; site < 4; ++site) AddStream(run, site % 3, 1 + random() % 3);
    std::uint64_t restored_at = 1;
    for (int fault = 0; fault < 8; ++fault) {
      run.RunFor(2 + 0.1 * static_cast<double>(random() % 100));
      const auto region = static_cast<std::uint32_t>(random() % 3);
      const std::uint64_t newest = run.ledger().version().value();
      switch (random() % 5) {
        case 0:
          run.Crash(run.sites().front());
          AddStream(run, region, 2);
          break;
        case 1:
          run.RestartHub(region);
          break;
        case 2:
          run.CutOff(region, true);
          run.RunFor(static_cast<double>(random() % 60));
          run.CutOff(region, false);
          break;
        case 3:
          run.RefuseDeltasOf(region);
          run.RunFor(2);
          run.RefuseDeltasOf(region, false);
          break;
        default:
          run.Restore(restored_at + random() % (newest + 1 - restored_at));
          restored_at = newest + 1;
      }
    }
    ASSERT_TRUE(run.Finish(400));
    doubled += CheckLists(run);
  }
  EXPECT_GT(doubled, 1000);
}

TEST(Streams, BatchesThatAreGivenBackDoNotShiftAMixture) {
  LeasedRun run({});
  LeasedRun::Site& site = run.AddSite(
      0, 0.1, {.sets = {{.name = "web", .size = 999}, {.name = "code", .size = 999}}, .batch = 1});
  run.RunFor(3);
  std::uint32_t of_code = 0;
  for (int turn = 0; turn < 20; ++turn) {
    site.mixture.GiveBack(site.stock, site.mixture.Take(site.stock, 0).id);
    of_code += site.mixture.Take(site.stock, 0).samples.at(0).set;
  }
  EXPECT_EQ(of_code, 10U);
}

TEST(FailedSamples, EveryLoopEndsAndOnlyBadSamplesFailThoughSomeSitesAreBroken) {
  for (unsigned seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Trouble trouble = seed % 2 == 0 ? Trouble::kSpoils : Trouble::kSkips;
    const DataOptions options{.sets = {{.name = "web", .size = 400}},
                              .batch = trouble == Trouble::kSpoils ? 4U : 1U};
    std::set<std::uint64_t> bad;
    for (auto count = random() % 4; count > 0; --count) bad.insert(random() % 400);
    LeasedRun run({});
    for (auto count = 1 + random() % 3; count > 0; --count) {
      run.AddSite(random() % 3, 0.4, options).trouble = [&](const DataSample& sample) {
        return bad.contains(sample.index) ? trouble : Trouble::kNone;
      };
    }
    if (random() % 2 == 0) {
      run.AddSite(random() % 3, 0.4, options).trouble = [&](const auto&) { return trouble; };
    }
    ASSERT_TRUE(run.Finish(1000));
    ASSERT_EQ(Failed(run), bad);
    EXPECT_EQ(run.positions().sets()[0].PassesDone(), bad.empty() ? 1U : 0U);
    const std::vector<int> marks = run.Marks(0, 400);
    for (std::uint64_t index = 0; index < 400; ++index)
      ASSERT_EQ(marks[index], bad.contains(index) ? 0 : 1);
  }
}

TEST(FailedSamples, ASingleRefusalAtTheEndOfTheDataMakesNoShortBatch) {
  LeasedRun run({});
  LeasedRun::Site& site =
      run.AddSite(0, 0.1, {.sets = {{.name = "web", .size = 24, .block = 24}}, .batch = 8});
  int tries = 0;
  site.trouble = [&](const DataSample& sample) {
    EXPECT_EQ(site.trained % 8, 0U);
    // Each step asks twice.
    return sample.index == 7 && tries++ < 2 ? Trouble::kSpoils : Trouble::kNone;
  };
  ASSERT_TRUE(run.Finish(60));
  EXPECT_GT(site.trained, 24U);
  EXPECT_EQ(run.positions().sets()[0].PassesDone(), 1U);
}

TEST(FailedSamples, AFileThatSpoilsEachUpdateFails) {
  LeasedRun run({});
  AddStream(run, 0, 1).trouble = [](const DataSample& file) {
    return file.index == 3 ? Trouble::kSpoils : Trouble::kNone;
  };
  ASSERT_TRUE(run.Finish(1000));
  EXPECT_TRUE(Failed(run).contains(3));
  EXPECT_LE(Failed(run).size(), 3U);  // Its neighbors share updates with it.
  proto::DataBar bar;
  *bar.mutable_samples() = data::Encode(data::Spans{{3, 4}});
  run.Bar(bar);
  run.RunFor(60);
  EXPECT_EQ(run.positions().sets()[0].Done().count(), 119U);
}

class AFailedBatch : public testing::Test {
 protected:
  void SetUp() override {
    run_.AddSite(0, 0.1, options_).trouble = [](const DataSample& sample) {
      return sample.index == 7 && sample.pass == 0 ? Trouble::kSkips : Trouble::kNone;
    };
    ASSERT_TRUE(run_.Finish(60));
    ASSERT_EQ(Failed(run_).size(), 4U);
    ASSERT_EQ(PassesDone(), 0U);
  }

  [[nodiscard]] std::uint64_t PassesDone() const { return run_.positions().sets()[0].PassesDone(); }

  DataOptions options_{.sets = {{.name = "web", .size = 200, .passes = 2}}, .batch = 4};
  LeasedRun run_{{}};
};

TEST_F(AFailedBatch, IsTrainedWithoutTheSampleThatTheOperatorBars) {
  proto::DataBar bar;
  *bar.mutable_samples() = data::Encode(data::Spans{{7, 8}});
  run_.Bar(bar);
  run_.RunFor(10);
  EXPECT_EQ(PassesDone(), 2U);
  EXPECT_EQ(std::ranges::count(run_.Marks(0, 200), 2), 199);
}

TEST_F(AFailedBatch, IsTriedByASiteThatJoinsAtTheEnd) {
  run_.Crash(run_.sites().front());
  run_.AddSite(0, 0.1, options_);
  ASSERT_TRUE(run_.Finish(60));
  EXPECT_EQ(PassesDone(), 2U);
  EXPECT_EQ(std::ranges::count(run_.Marks(0, 200), 2), 200);
}

TEST_F(AFailedBatch, ComesAgainAfterARestore) {
  run_.sites().front().trouble = [](const auto&) { return Trouble::kNone; };
  run_.Restore(run_.ledger().version().value());
  run_.RunFor(10);
  EXPECT_EQ(PassesDone(), 2U);
  EXPECT_EQ(std::ranges::count(run_.Marks(0, 200), 2), 200);
}

TEST(AlikeSets, AreOneSetThoughRegionsDeclareThemAtOnce) {
  LeasedRun run({});
  const auto add = [&run](std::uint32_t region, const char* name, const char* content,
                          const Likeness& likeness) {
    return &run.AddSite(
        region, 0.1,
        {.sets = {{.name = name, .content = content, .size = 900, .likeness = likeness}},
         .batch = 4});
  };
  LeasedRun::Site* one = add(0, "a", "one", {"pictures", {5.0, -3.0}});
  LeasedRun::Site* alike = add(1, "a", "alike", {"pictures", {5.4, -3.9}});
  LeasedRun::Site* far = add(2, "b", "far", {"pictures", {5.0, -1.0}});
  LeasedRun::Site* other = add(2, "c", "other", {"sounds", {5.0, -3.0}});
  ASSERT_TRUE(run.Finish(60));
  EXPECT_EQ(one->trained + alike->trained, 900U);
  EXPECT_GT(alike->trained, 0U);
  EXPECT_EQ(far->trained, 900U);
  EXPECT_EQ(other->trained, 900U);
  EXPECT_EQ(alike->stock.TakeWarnings().size(), 0U);
}

// Rows of 20 numbers, from the `first` on.
DataSet Surveyed(const std::string& name, std::int64_t first, std::uint64_t rows) {
  data::Surveyor surveyor(1);
  std::vector<std::int64_t> row(20);
  for (std::uint64_t at = 0; at < rows; ++at) {
    std::iota(row.begin(), row.end(), first + static_cast<std::int64_t>(at * row.size()));
    surveyor.Add(std::span<const std::int64_t>(row));
    surveyor.EndRow();
  }
  return {.name = name,
          .content = std::to_string(first),
          .size = rows,
          .likeness = {.survey = surveyor.Finish(true).SerializeAsString()}};
}

TEST(CopiesThatDiffer, GiveOneSetAndOneRefusalThoughRegionsDeclareThemAtOnce) {
  LeasedRun run({});
  auto& one = run.AddSite(0, 0.1, {.sets = {Surveyed("a", 0, 900)}, .batch = 4});
  auto& repacked = run.AddSite(1, 0.1, {.sets = {Surveyed("a", 7, 899)}, .batch = 4});
  auto& unrelated = run.AddSite(2, 0.1, {.sets = {Surveyed("a", 50'000, 900)}, .batch = 4});
  run.RunFor(60);
  EXPECT_EQ(run.positions().sets().size(), 2U);
  EXPECT_NE(one.mixture.IsReady(one.stock, 0).ok(),
            repacked.mixture.IsReady(repacked.stock, 0).ok());
  EXPECT_EQ(std::min(one.trained, repacked.trained), 0U);
  EXPECT_GE(one.trained + repacked.trained, 899U);
  EXPECT_EQ(unrelated.trained, 900U);
  EXPECT_EQ(unrelated.stock.over(unrelated.mixture.Keys()[0]), 900U);
}

}  // namespace
}  // namespace headwater
