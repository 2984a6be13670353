// Reading from a hub of several stripes.
#include <future>

#include "reader/fake_hub.h"

namespace headwater {
namespace {

using testing::HasSubstr;

void ExpectOneVersion(const FakeHub& hub, const Model& model) {
  EXPECT_EQ(model.version, hub.VersionOf(model.version.number));
  std::vector<float> expected(150'000);
  std::iota(expected.begin(), expected.end(), static_cast<float>(model.version.number));
  EXPECT_TRUE(model.values.at(1) == expected);
  EXPECT_EQ(model.values.at(0).at(0), 150'016 + model.version.number);
}

TEST(StripedRead, GivesTheSameModelForAnyNumberOfStripes) {
  for (const std::uint32_t stripes : {1U, 2U, 3U, 7U}) {
    const FakeHub hub(stripes);
    const auto model = hub.Open()->ReadNewest();
    ASSERT_TRUE(model.ok()) << model.error().message;
    ExpectOneVersion(hub, *model);
  }
}

TEST(StripedRead, KeepsToOneVersionWhileTheHubMovesOn) {
  FakeHub hub(3);
  hub.processes[1].on_half = [&] { hub.Advance(8); };
  const auto model = hub.Open()->ReadNewest();
  ASSERT_TRUE(model.ok()) << model.error().message;
  EXPECT_EQ(model->version.number, 7);
  ExpectOneVersion(hub, *model);
}

TEST(StripedRead, TakesANewerVersionIfAStripeHasLetGoOfTheOneItAskedFor) {
  FakeHub hub(3);
  hub.processes[2].oldest = 8;
  const auto reader = hub.Open();
  EXPECT_EQ(reader->ReadNewest().error().code, ErrorCode::kUnavailable);
  hub.processes[2].on_pull = [&](std::uint64_t /*skip*/) { hub.Advance(8); };
  const auto model = reader->ReadNewest();
  ASSERT_TRUE(model.ok()) << model.error().message;
  EXPECT_EQ(model->version.number, 8);
  ExpectOneVersion(hub, *model);
}

TEST(StripedRead, ACutTransferGoesOnFromWhereItWas) {
  FakeHub hub(2);
  FakeHub::Process& cut = hub.processes[1];
  std::atomic<int> pulls = 0;
  std::atomic<std::uint64_t> skipped = 0;
  cut.on_pull = [&](std::uint64_t skip) {
    skipped = skip;
    ++pulls;
  };
  cut.on_half = [&] {
    if (pulls > 1) return;
    asio::post(hub.io, asio::use_future([&] { cut.latest.lock()->Close(); })).get();
  };
  const auto model = hub.Open()->ReadNewest();
  ASSERT_TRUE(model.ok()) << model.error().message;
  ExpectOneVersion(hub, *model);
  EXPECT_EQ(pulls, 2);
  EXPECT_EQ(skipped, hub.layout->StripeValues(1, 2).count / 2);
}

TEST(StripedRead, GoesOnFromWhereItWasAtASpareThatTakesOver) {
  for (StripeId stripe = 0; stripe < 2; ++stripe) {
    FakeHub hub(2);
    std::atomic<std::uint64_t> skipped = 0;
    hub.processes[stripe].on_half = [&] { hub.TakeOver(stripe); };
    hub.spares[stripe].on_pull = [&](std::uint64_t skip) { skipped = skip; };
    const auto model = hub.Open()->ReadNewest();
    ASSERT_TRUE(model.ok()) << model.error().message;
    ExpectOneVersion(hub, *model);
    EXPECT_EQ(skipped, hub.layout->StripeValues(stripe, 2).count / 2);
  }
}

TEST(StripedRead, AHoldMovesToASpareEvenAfterItsReaderIsGone) {
  for (StripeId stripe = 0; stripe < 2; ++stripe) {
    FakeHub hub(2);
    const auto held = hub.Open()->Hold(7);
    ASSERT_TRUE(held.ok()) << held.error().message;
    hub.TakeOver(stripe);
    for (const Instant deadline = Clock::now() + 60s; hub.spares[stripe].held.use_count() == 1;
         std::this_thread::sleep_for(10ms)) {
      ASSERT_LT(Clock::now(), deadline);
    }
    const auto model = (*held)->Read({});
    ASSERT_TRUE(model.ok()) << model.error().message;
    ExpectOneVersion(hub, *model);
  }
}

TEST(StripedRead, OneWrongValueOrALostStripeFailsTheWhole) {
  FakeHub hub(3);
  const auto reader = hub.Open(5s);
  hub.processes[2].wrong = true;
  EXPECT_EQ(reader->ReadNewest().error().code, ErrorCode::kCorrupt);
  hub.processes[1].service.Stop();
  const Error lost = reader->ReadNewest().error();
  EXPECT_EQ(lost.code, ErrorCode::kUnavailable);
  EXPECT_THAT(lost.message, HasSubstr("stripe 1"));
}

TEST(StripedRead, FindsTheHeadPastSilenceAndThroughARedirect) {
  FakeHub hub(3);
  asio::io_context never_run;
  const auto paused =
      *Listener::Open(never_run, hub.authority.Issue(Role::kHub, "north"), "127.0.0.1:0", {});
  const std::string addresses =
      "127.0.0.1:" + std::to_string(paused->port()) + "," + hub.processes[2].address();
  // Waiting out the silent address would take longer than a test may.
  const auto model = hub.Open(1h, addresses)->ReadNewest();
  ASSERT_TRUE(model.ok()) << model.error().message;
  ExpectOneVersion(hub, *model);
}

TEST(StripedRead, LeavesAHeadThatCannotAnswerForOneThatCan) {
  FakeHub hub(2);
  FakeHub replaced(2, hub.authority);
  replaced.recovered = false;
  const auto reader =
      hub.Open(60s, replaced.processes[0].address() + "," + hub.processes[0].address());
  EXPECT_TRUE(reader->Newest().ok());
  hub.recovered = false;
  EXPECT_THAT(reader->Newest().error().message, HasSubstr("still recovering"));
}

}  // namespace
}  // namespace headwater
