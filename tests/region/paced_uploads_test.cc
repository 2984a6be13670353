// Faults in the middle of an upload that the kernel paces, with the real client and real stripes.
#include <netinet/in.h>
#include <sys/socket.h>

#include "main/known_bug.h"
#include "net/relay.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::Each;
using testing::FloatNear;

// One site reaches each stripe through a thin relay, and the other reaches them directly.
class PacedUploads : public testing::Test {
 protected:
  static constexpr StripeId kStripe = 1;  // Its connection gets the faults.
  static constexpr float kChange = 1.0F / 1024;

  void SetUp() override {
    hub_.Restart();  // Its stripes now know their addresses, and name them through a relay.
    hub_.Begin(0);
    std::string& addresses = paced_.options.hub.address = "";
    for (StripeId stripe = 0; stripe < hub_.stripes(); ++stripe) {
      relays_.emplace_back(hub_.address(stripe)).SlowUploads(4ms);
      addresses += (stripe == 0 ? "" : ",") + relays_.back().address();
    }
    paced_.options.events.on_log = [this](bool /*warning*/, std::string_view text) {
      if (text.find("connected to the hub") != std::string_view::npos) ++connections_;
    };
    ASSERT_TRUE(paced_.Join().ok() && other_.Join().ok());
    ASSERT_TRUE(TrainUntil([&] { return IsPaced(); }));
  }

  // Whether the kernel limits a socket of this process that leads to the stripe's relay.
  bool IsPaced() {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int socket = std::stoi(entry.path().filename());
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0 ||
          !relay().address().ends_with(":" + std::to_string(ntohs(peer.sin_port)))) {
        continue;
      }
      std::uint64_t rate = UINT64_MAX;
      size = sizeof rate;
      ::getsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, &size);
      if (rate != UINT64_MAX) return true;
    }
    return false;
  }

  template <typename Done>
  [[nodiscard]] bool TrainUntil(Done done) {
    return Eventually([&] {
      for (TestSite* each : {&paced_, &other_}) {
        if (!each->site) continue;
        each->Step(kChange, 1);
        ++tokens_;
      }
      std::this_thread::sleep_for(20ms);  // A step's time.
      return done();
    });
  }

  [[nodiscard]] bool GetsUpdatesIn(const TestSite& site) {
    const auto accepted = [&] {
      return std::ranges::count_if(site.record().receipts,
                                   [](const Receipt& each) { return each.delta.has_value(); });
    };
    return TrainUntil([&, due = accepted() + 3] { return accepted() >= due; });
  }

  // Half of the stripe's part has then arrived.
  [[nodiscard]] bool StallInsideAPacedUpload() {
    const std::size_t part = hub_.layout->StripeValues(kStripe, 3).count * sizeof(float);
    relay().StallAt((relay().uploaded() / part + 1) * part + part / 2);
    return TrainUntil([&] { return relay().stalled(); }) && IsPaced() && connections_ == 1;
  }

  [[nodiscard]] bool IsRemoved() {
    return TrainUntil([&] { return hub_.StatusOf("paced").state == "removed"; });
  }

  // Every stripe has what the receipts say, so none has a torn update or lacks a whole one.
  void ExpectTheReceiptsIn(const std::vector<float>& delta) {
    const auto sum =
        static_cast<float>(paced_.Contribution(kChange) + other_.Contribution(kChange));
    const auto [least, most] = std::ranges::minmax(hub_.layout->tensor(0).Of(delta));
    EXPECT_THAT((std::array{least, most}), Each(FloatNear(sum, kChange / 100)));
  }

  void ExpectItTrainsOnAndEachStepCountsOnce() {
    ASSERT_TRUE(GetsUpdatesIn(paced_));
    std::vector<float> delta;
    EXPECT_EQ(LeaveAndApply(hub_, {&paced_, &other_}, delta).tokens, tokens_);
    ExpectTheReceiptsIn(delta);
  }

  Relay& relay() { return relays_[kStripe]; }

  TestHub hub_{32, 3s, 3};
  std::deque<Relay> relays_;
  std::atomic<int> connections_ = 0;
  TestSite paced_{hub_, "paced"};
  TestSite other_{hub_, "other"};
  std::uint64_t tokens_ = 0;
};

TEST_F(PacedUploads, AShortStallHoldsNoOtherSiteUpAndTheUploadThenEnds) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  ASSERT_TRUE(GetsUpdatesIn(other_));
  relay().Resume();
  ExpectItTrainsOnAndEachStepCountsOnce();
  EXPECT_EQ(connections_, 1);
}

TEST_F(PacedUploads, AnUploadThatStallsForGoodIsGivenUpAndSentAgain) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  ASSERT_TRUE(IsRemoved());
  relay().Resume();
  ExpectItTrainsOnAndEachStepCountsOnce();
}

TEST_F(PacedUploads, ABrokenDataConnectionLosesNoStepAndPacingReturns) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  relay().Cut(nullptr);
  relay().Resume();
  ASSERT_TRUE(GetsUpdatesIn(paced_));
  ASSERT_TRUE(TrainUntil([&] { return IsPaced(); }));
  ExpectItTrainsOnAndEachStepCountsOnce();
}

TEST_F(PacedUploads, ABrokenDataConnectionIsDialledAgainWithoutANewHello) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  relay().Cut(nullptr);
  relay().Resume();
  ASSERT_TRUE(GetsUpdatesIn(paced_));
  KnownBug([&] { EXPECT_EQ(connections_, 1); });
}

TEST_F(PacedUploads, ASiteThatFallsSilentIsRemovedAndReturnsWithItsWork) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  for (Relay& each : relays_) each.StallAt(0);
  ASSERT_TRUE(IsRemoved());
  EXPECT_EQ(hub_.StatusOf("paced").reason, "it fell silent");
  ASSERT_TRUE(GetsUpdatesIn(other_));
  for (Relay& each : relays_) each.Resume();
  ExpectItTrainsOnAndEachStepCountsOnce();
}

TEST_F(PacedUploads, ASiteThatDiesLeavesNoPartOfItsUpdate) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  // Its earlier updates get their receipts first.
  const std::size_t due = paced_.record().versions.size() + 3;
  ASSERT_TRUE(GetsUpdatesIn(other_));
  ASSERT_TRUE(TrainUntil([&] { return paced_.record().versions.size() >= due; }));
  paced_.site.reset();
  ASSERT_TRUE(IsRemoved());
  relay().Resume();  // The kernel may still send the rest.
  ASSERT_TRUE(GetsUpdatesIn(other_));
  std::vector<float> delta;
  LeaveAndApply(hub_, {&other_}, delta);
  ExpectTheReceiptsIn(delta);
}

TEST_F(PacedUploads, ASiteWhoseStripesDieUploadsToTheirSuccessors) {
  ASSERT_TRUE(StallInsideAPacedUpload());
  hub_.Restart();
  hub_->Grant(2);
  hub_.Adopt(0, 0);
  relay().Resume();
  ASSERT_TRUE(GetsUpdatesIn(paced_));
  ASSERT_TRUE(TrainUntil([&] { return IsPaced(); }));
  std::vector<float> delta;
  hub_.Seal(delta);
  const auto [least, most] = std::ranges::minmax(hub_.layout->tensor(0).Of(delta));
  EXPECT_GT(least, 0);
  EXPECT_EQ(least, most);
}

TEST_F(PacedUploads, TheLimitGoesOnceTheLinkIsWide) {
  for (Relay& each : relays_) each.SlowUploads({});
  EXPECT_TRUE(TrainUntil([&] { return !IsPaced(); }));
  EXPECT_EQ(connections_, 1);
}

}  // namespace
}  // namespace headwater::regional
