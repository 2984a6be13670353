// How long a hub that has a version waits for a site's model, on a fake clock.
#include <gtest/gtest.h>

#include "region/head/region.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

class GiftWait : public testing::Test, RegionDriver {
 protected:
  GiftWait() {
    region_.AwaitReturns(now_);
    region_.Advance(now_);
    region_.Hold();
  }

  void Return(ConnectionId connection, const std::string& name, RegionalLabel held = {},
              std::uint32_t ranks = 1, double upload_s = 0) {
    region_.OnHello(connection,
                    {.name = name,
                     .ranks = ranks,
                     .session = connection,
                     .layout = layout_,
                     .holds = {{0, layout_->values()}},
                     .held = held,
                     .upload_s = upload_s},
                    now_);
  }

  void Pass(Duration time, bool gift_moves = false) {
    for (const Instant end = now_ + time; now_ < end; region_.Advance(now_ += 50ms)) {
      proto::RegionReport report;
      report.set_arriving(gift_);
      if (gift_moves) {
        ASSERT_TRUE(region_.OnReport(0, report, now_).ok());
      }
    }
  }

  const ClusterConfig config_{.regions = {{.name = "oslo"}}};
  const std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1024}}}));
  Instant now_{1h};
  UpdateId gift_ = 0;
  ConnectionId donor_ = 0;
  Region region_{config_, 0, 1, *this};

 private:
  void Send(ConnectionId /*connection*/, proto::ToSite /*message*/) override {}
  void Disconnect(ConnectionId /*connection*/) override {}
  [[nodiscard]] bool HasUnread(ConnectionId /*connection*/) const override { return true; }
  void Order(StripeId /*stripe*/, const proto::RegionOrder& order) override {
    if (!order.has_expect()) return;
    gift_ = order.expect().update();
    donor_ = order.expect().connections(0);
  }
};

TEST_F(GiftWait, LastsForAsLongAsTheGiftMoves) {
  Return(1, "slow");
  Pass(10min, /*gift_moves=*/true);
  EXPECT_FALSE(region_.held());
  Pass(11s);
  EXPECT_TRUE(region_.held());
}

TEST_F(GiftWait, OutlastsADonorThatDialsAgainButNotOneThatNeverSends) {
  for (ConnectionId connection = 1; connection < 6; ++connection) {
    Return(connection, "site");
    Pass(2s, /*gift_moves=*/connection == 1);
    region_.OnClosed(connection, "cut");
    Pass(1s);
    EXPECT_EQ(region_.held(), connection >= 4);
  }
}

TEST_F(GiftWait, LeavesASitesOtherRanksTheTimeToNoticeALostHead) {
  Return(1, "site", {}, /*ranks=*/2);
  Pass(config_.silence + 1s);
  EXPECT_FALSE(region_.held());
  Pass(3s);
  EXPECT_TRUE(region_.held());
}

TEST_F(GiftWait, TheQuickestOfEquallyNewSitesGivesEvenIfItComesLate) {
  Return(1, "a", {}, 1, /*upload_s=*/10);
  Return(2, "b", {}, 1, /*upload_s=*/15);
  Pass(1s);
  Return(3, "a little quicker", {}, 1, /*upload_s=*/5);
  Pass(5s, /*gift_moves=*/true);
  EXPECT_EQ(donor_, 1);
  Return(4, "far quicker", {}, 1, /*upload_s=*/1);
  Pass(1s);
  EXPECT_EQ(donor_, 4);
  EXPECT_FALSE(region_.held());
}

TEST_F(GiftWait, TheDonorHasTheNewestModelAlsoAfterASecondRestart) {
  Return(1, "missed the last shift", {.hub_nonce = 7, .round = 50});
  Return(2, "kept up", {.hub_nonce = 8, .round = 3, .earlier_rounds = 50});
  Pass(1s);
  EXPECT_EQ(donor_, 2);
}

}  // namespace
}  // namespace headwater::regional
