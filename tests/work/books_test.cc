#include "work/books.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/convert.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

proto::Judgement Judge(const DeltaId& delta, bool applied, TallyWriter& writer) {
  proto::Judgement judgement;
  *judgement.mutable_delta() = ToProto(delta);
  judgement.set_applied(applied);
  *judgement.mutable_tally() = writer.Close();
  return judgement;
}

Verdict Lookup(const Books& books, const DeltaId& delta) {
  return static_cast<Verdict>(books.Lookup(delta).value_or(proto::Judged()).verdict());
}

proto::Unanswered AskedOf(const Launch& launch, std::uint64_t first_update) {
  proto::Unanswered asked;
  (*asked.mutable_first_updates())[launch.session] = first_update;
  return asked;
}

std::vector<std::uint64_t> AppliedOf(const Books& books, const Launch& launch) {
  std::vector<std::uint64_t> applied;
  const proto::Past past = books.PastOf(launch.name, AskedOf(launch, 1));
  for (const auto& updates : past.updates()) {
    if (static_cast<Verdict>(updates.judged().verdict()) != Verdict::kApplied) continue;
    for (auto one = updates.first_update(); one <= updates.last_update(); ++one)
      applied.push_back(one);
  }
  return applied;
}

TEST(Books, LackAForgottenLaunchAndKeepTheOthersApart) {
  const Launch oslo{"oslo", 1};
  const Launch stranger{"stranger", 2};
  const Launch bergen{"bergen", 3};
  Books books;
  TallyWriter writer;
  writer.Add(oslo, 1, 100, 2);
  writer.Add(stranger, 4, 30, 1);
  writer.Add(bergen, 1, 70, 1);
  writer.Add(stranger, 6, 5, 1);
  EXPECT_EQ(writer.Forget(stranger), 35);
  EXPECT_THAT(books.Take(Judge({0, 1, 1}, false, writer)),
              ElementsAre(FieldsAre(0, 1, 1, 1, 100, 2, 0, 0), FieldsAre(1, 3, 1, 1, 70, 1, 0, 0)));
  writer.Add(bergen, 2, 7, 1);
  writer.Add({"molde", 4}, 1, 9, 1);
  EXPECT_THAT(books.Take(Judge({0, 1, 2}, true, writer)),
              ElementsAre(FieldsAre(1, 3, 2, 2, 7, 1, 0, 0), FieldsAre(2, 4, 1, 1, 9, 1, 0, 0)));
  EXPECT_THAT(books.names(), ElementsAre("oslo", "bergen", "molde"));
}

TEST(Books, CountEachSitesTokensThroughRestartsOfSitesAndHubs) {
  const Launch oslo{"oslo", 1};
  const Launch bergen{"bergen", 2};
  Books books;
  TallyWriter first;
  first.Add(oslo, 1, 100, 2);
  first.Add(bergen, 1, 70, 1);
  first.Add(oslo, 2, 150, 3);
  books.Take(Judge({0, 1, 1}, true, first));
  first.AddRefused(oslo, 3, 7);
  first.Add(bergen, 2, 70, 1);
  books.Take(Judge({0, 1, 2}, false, first));

  books.Open(2);
  TallyWriter second;
  second.Add(bergen, 9, 70, 1);
  second.Add({"oslo", 3}, 1, 50, 1);
  books.Take(Judge({0, 2, 1}, true, second));

  ASSERT_THAT(books.names(), ElementsAre("oslo", "bergen"));
  EXPECT_THAT(books.AccountOf("oslo"), FieldsAre(300, 7, 6, 1));
  EXPECT_THAT(books.AccountOf("bergen"), FieldsAre(140, 70, 2, 9));
  EXPECT_EQ(Lookup(books, {0, 1, 1}), Verdict::kApplied);
  EXPECT_EQ(Lookup(books, {0, 1, 2}), Verdict::kRefusedStale);
  EXPECT_EQ(Lookup(books, {0, 1, 3}), Verdict::kRefusedClosed);
  EXPECT_EQ(Lookup(books, {0, 2, 2}), Verdict::kPending);

  std::vector<std::array<std::uint64_t, 3>> past;
  const proto::Past of_bergen = books.PastOf("bergen", AskedOf(bergen, 1));
  for (const auto& updates : of_bergen.updates()) {
    past.push_back({updates.first_update(), updates.last_update(), updates.judged().verdict()});
  }
  EXPECT_THAT(past, ElementsAre(ElementsAre(1, 1, 1), ElementsAre(2, 2, 2), ElementsAre(9, 9, 1)));
}

TEST(Books, KnowEveryAppliedUpdateHoweverManyDeltasAndNamesakesFollow) {
  const Launch first{"oslo", 1};
  const Launch namesake{"oslo", 2};
  Books books;
  TallyWriter writer;
  writer.Add(first, 1, 10, 1);
  books.Take(Judge({0, 1, 1}, true, writer));
  std::vector<std::uint64_t> applied;
  for (std::uint64_t update = 1; update <= 100; ++update) {
    writer.Add(namesake, update, 10, 1);
    books.Take(Judge({0, 1, 1 + update}, update != 50, writer));
    if (update != 50) applied.push_back(update);
  }
  EXPECT_THAT(AppliedOf(books, first), ElementsAre(1));
  EXPECT_EQ(AppliedOf(books, namesake), applied);
  EXPECT_EQ(books.PastOf("oslo", AskedOf(namesake, 1)).updates_size(), 10);
}

TEST(Books, DoNotTakeAnUpdateBetweenTwoAppliedOnesForApplied) {
  const Launch oslo{"oslo", 1};
  Books books;
  TallyWriter writer;
  for (const std::uint64_t update : {1, 3}) writer.Add(oslo, update, 10, 1);
  books.Take(Judge({0, 1, 1}, true, writer));
  for (const std::uint64_t update : {5, 6}) writer.Add(oslo, update, 10, 1);
  books.Take(Judge({0, 1, 2}, true, writer));
  EXPECT_THAT(AppliedOf(books, oslo), ElementsAre(1, 3, 5, 6));
  EXPECT_THAT(books.AccountOf("oslo"), FieldsAre(40, 0, 4, 6));
}

TEST(Tally, TakesFourBytesASiteOnceTheSitesAreKnown) {
  TallyWriter writer;
  std::size_t bytes = 0;
  for (std::uint64_t delta = 0; delta < 2; ++delta) {
    for (std::uint64_t site = 0; site < 1000; ++site) {
      const std::uint64_t steps = 7 + site % 3;
      for (std::uint64_t update = 0; update < 4; ++update) {
        writer.Add({"site-" + std::to_string(site), site}, 1'000'000 + 4 * delta + update,
                   steps << 20, steps);
      }
    }
    bytes = writer.Close().ByteSizeLong();
  }
  EXPECT_LT(bytes, 4 * 1000 + 20);
}

TEST(Tally, RowsOfLaunchesThatWereNeverNamedAreLeftOut) {
  TallyWriter writer;
  writer.Add({"oslo", 1}, 1, 100, 2);
  proto::Judgement judgement = Judge({0, 1, 1}, true, writer);
  judgement.mutable_tally()->set_skipped(0, UINT64_MAX);
  EXPECT_TRUE(TallyReader().Read(judgement).empty());
}

}  // namespace
}  // namespace headwater
