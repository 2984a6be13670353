#include "hub/machines/witnesses.h"

#include <gtest/gtest.h>

#include "base/digest.h"

namespace headwater {
namespace {

TEST(Witness, OnlyTheHeadThatGaveAStampCanTakeItBack) {
  const Path folder = Path(testing::TempDir()) / ("witness-" + std::to_string(RandomNonce()));
  std::filesystem::create_directories(folder);
  const auto tell = [&](MachineId head, std::uint64_t stamp) {
    EXPECT_TRUE(Witness(folder, head, stamp, 10 * stamp).ok());
    return WitnessedStamp(folder);
  };
  EXPECT_EQ(tell(0, 7), 7);
  EXPECT_EQ(tell(3, 0), 7);  // A spare that can't recover.
  EXPECT_EQ(tell(0, 0), 0);
  EXPECT_EQ(WitnessedEntries(folder, 0), 70);
  EXPECT_EQ(WitnessedEntries(folder, 3), 0);
  EXPECT_EQ(tell(0, 8), 8);
  EXPECT_EQ(tell(3, 9), 9);  // One that has.
  EXPECT_EQ(tell(0, 0), 9);
  std::filesystem::remove_all(folder);
}

TEST(Witnesses, AVoteNeedsAnAnswerFromEachStripesPresentWorker) {
  Witnesses witnesses(2);
  witnesses.Stop();  // So that Await throws where it would wait.
  std::vector<std::uint64_t> sent;
  const auto send = [&](const proto::PeerFrame& frame) { sent.push_back(frame.stamp()); };
  witnesses.Seat(1, {}, send);
  witnesses.Tell(7, 1);
  EXPECT_THROW(witnesses.Await(), WriteAbandoned);
  witnesses.OnAnswer(1);
  EXPECT_NO_THROW(witnesses.Await());

  witnesses.Unseat(1);
  witnesses.Tell(8, 2);
  EXPECT_THROW(witnesses.Await(), WriteAbandoned);
  witnesses.Seat(1, {}, send);
  EXPECT_THROW(witnesses.Await(), WriteAbandoned);
  witnesses.OnAnswer(1);
  EXPECT_NO_THROW(witnesses.Await());
  EXPECT_EQ(sent, (std::vector<std::uint64_t>{7, 8}));
}

TEST(Witnesses, AfterAWaitInVainTheyAreAbsentUntilAllHaveTheNewestStamp) {
  Witnesses witnesses(2);
  const auto send = [](const proto::PeerFrame& /*frame*/) {};
  witnesses.Seat(1, {}, send);
  witnesses.Tell(7, 1);
  EXPECT_TRUE(witnesses.present());
  EXPECT_FALSE(witnesses.AwaitBriefly() || witnesses.present());
  witnesses.Unseat(1);
  witnesses.Seat(1, {}, send);
  EXPECT_FALSE(witnesses.present());
  witnesses.OnAnswer(1);
  EXPECT_TRUE(witnesses.present() && witnesses.AwaitBriefly());
}

}  // namespace
}  // namespace headwater
