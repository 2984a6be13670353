#include "global/head/step_feed.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/convert.h"
#include "global/stripe/step_book.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

class StepFeedTest : public testing::Test {
 protected:
  void AddVersions(int count) {
    for (; count > 0; --count) {
      proto::Manifest manifest;
      manifest.set_index(ledger_.size() + 1);
      manifest.set_version(ledger_.size());
      *manifest.mutable_parent() = ToProto(ledger_.head());
      *manifest.mutable_payload()->mutable_name() = ToProto(Digest{1, ledger_.size()});
      if (ledger_.size() == 0)
        *manifest.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {8}}});
      ledger_.Append(manifest);
    }
  }

  // Returns how many steps the stripe is told of.
  int Exchange() {
    proto::StripeReport report;
    report.mutable_wants_steps()->Add(book_.wanted().begin(), book_.wanted().end());
    feed_.OnReport(0, report);
    proto::StripeOrders orders;
    feed_.AddTo({&orders, 1});
    book_.Take(orders);
    return orders.steps_size();
  }

  ClusterConfig config_;
  const std::uint64_t recent_ = RecentVersions(config_.checkpoint_every);
  Ledger ledger_;
  HeadContext context_{config_, 0, ledger_, *spdlog::default_logger(), {}};
  StepFeed feed_{context_};
  StepBook book_{0, 1};
};

TEST_F(StepFeedTest, AStripeThatStartsIsToldOnlyOfTheNewestVersionsAndThoseItAsksFor) {
  AddVersions(3000);
  EXPECT_EQ(Exchange(), recent_);
  EXPECT_EQ(book_.version(), 2999);
  EXPECT_EQ(book_.whole_layout()->tensors().front().name, "w");
  EXPECT_FALSE(book_.Need(7));
  EXPECT_EQ(Exchange(), 1);
  EXPECT_EQ(book_.at(7).name, (Digest{1, 7}));
  EXPECT_EQ(Exchange(), 0);
}

TEST_F(StepFeedTest, ItForgetsTheVersionsThatItNoLongerNeeds) {
  for (int version = 0; version < 3000; ++version) {
    AddVersions(1);
    ASSERT_EQ(Exchange(), 1);
    ASSERT_TRUE(book_.Need(0));
    book_.Thin(recent_);
  }
  EXPECT_TRUE(book_.Has(3000 - recent_));
  for (std::uint64_t version = 1; version < 2500; ++version) ASSERT_FALSE(book_.Has(version));
}

TEST_F(StepFeedTest, ARestoreFromBeforeARestripeIsFetchedByNameThoughItsSourceIsForgotten) {
  AddVersions(200);
  Exchange();
  ASSERT_FALSE(book_.Has(7));
  proto::StripeOrders orders;
  proto::ChosenStep& restore = *orders.add_steps();
  restore.set_version(200);
  restore.set_restores(7);
  *restore.mutable_checkpoint() = *restore.mutable_part()->mutable_name() = ToProto(Digest{2, 7});
  book_.Take(orders);

  const WantedPayload wanted = book_.Step(200);
  EXPECT_EQ(wanted.id.name, (Digest{2, 7}));
  EXPECT_EQ(wanted.id.kind, PayloadKind::kCheckpoint);
  EXPECT_EQ(wanted.id.version, 7);
  EXPECT_FALSE(wanted.payload.has_name());
  EXPECT_EQ(wanted.payload.bytes(), book_.checkpoint_bytes());
}

}  // namespace
}  // namespace headwater
