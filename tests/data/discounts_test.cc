// A sample whose work is discounted to under a half is dealt once more, and is then done.
#include <gtest/gtest.h>

#include "data/leased_run.h"

namespace headwater {
namespace {

constexpr std::uint64_t kSize = 2000;

DataOptions OneSet(std::uint64_t size, std::uint64_t batch) {
  return {.sets = {{.name = "web", .size = size, .passes = 1}}, .batch = batch};
}

struct Case {
  float by_hub;
  float by_leader;
  int times;
};

TEST(Discounts, APassEndsWithEachFaintSampleTwiceEvenIfAllWorkIsLate) {
  for (const auto& [by_hub, by_leader, times] :
       {Case{1, 0.45F, 2}, Case{0.45F, 1, 2}, Case{0.7F, 0.7F, 2}, Case{1, 0.5F, 1},
        Case{5.0F / 6, 0.6F, 1}}) {
    SCOPED_TRACE(by_hub * by_leader);
    LeasedRun run({});
    for (std::uint32_t region = 0; region < 3; ++region) {
      run.AddSite(region, 0.2, OneSet(kSize, 4));
      run.Discount(region, by_hub, by_leader);
    }
    run.RunFor(10);
    run.ChangeLeader();
    ASSERT_TRUE(run.Finish(120));
    EXPECT_EQ(std::ranges::count(run.Marks(0, kSize), times), kSize);
    EXPECT_EQ(run.positions().sets().at(0).repeats, (times - 1) * kSize);
    EXPECT_TRUE(run.positions().State().sets(0).readings().empty());
  }
}

TEST(Discounts, OnlyTheSamplesOfTheLateWorkComeAgain) {
  LeasedRun run({});
  for (std::uint32_t region = 0; region < 3; ++region) run.AddSite(region, 0.2, OneSet(kSize, 4));
  run.RunFor(5);
  run.Discount(2, 1, 0.2F);
  run.RunFor(1);
  run.Discount(2, 1, 1);
  ASSERT_TRUE(run.Finish(120));
  const std::vector<int> marks = run.Marks(0, kSize);
  const auto twice = std::ranges::count(marks, 2);
  EXPECT_EQ(twice, 20);  // Five steps.
  EXPECT_EQ(std::ranges::count(marks, 1), kSize - twice);
  EXPECT_EQ(run.positions().sets().at(0).repeats, twice);
}

TEST(Discounts, ARestoreForgetsWhichSamplesHaveComeAgainSince) {
  LeasedRun run({});
  run.AddSite(0, 0.2, OneSet(400, 4));
  run.RunFor(2);
  const std::uint64_t early = run.ledger().version().value();
  const auto done_then = static_cast<std::ptrdiff_t>(run.positions().sets().at(0).Done().count());
  run.Discount(0, 0.3F, 1);
  run.RunFor(10);
  run.Restore(early);
  ASSERT_TRUE(run.Finish(120));
  const std::vector<int> marks = run.Marks(0, 400);
  EXPECT_EQ(std::ranges::count(marks, 1), done_then);
  EXPECT_EQ(std::ranges::count(marks, 2), 400 - done_then);
}

TEST(Discounts, AFileWithAFaintPartIsReadOnceMore) {
  for (const bool stays_late : {false, true}) {
    LeasedRun run({});
    run.AddSite(0, 0.2, OneSet(3, 1)).rows_of = [](std::uint64_t /*file*/) { return 50; };
    run.RunFor(5);
    run.Discount(0, 0.3F, 1);
    run.RunFor(2);
    if (!stays_late) run.Discount(0, 1, 1);
    ASSERT_TRUE(run.Finish(200));
    const std::vector<int> marks = run.Marks(0, 3);
    const int again = stays_late ? 3 : 1;
    EXPECT_EQ(std::ranges::count(marks, 100), again);
    EXPECT_EQ(std::ranges::count(marks, 50), 3 - again);
    EXPECT_EQ(run.positions().sets().at(0).repeats, again);
  }
}

}  // namespace
}  // namespace headwater
