// A hub whose link is too thin ever to catch up fills neither its peers' disks nor its own.
#include <gtest/gtest.h>

#include "base/convert.h"
#include "global/stripe/catch_up.h"
#include "sim/ports.h"

namespace headwater::sim {
namespace {

// One stripe's archive, whose steps are as large as its checkpoints.
class ThinHubTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kValues = 1 << 17;
  static constexpr RegionId kPeer = 1;

  ThinHubTest() {
    proto::StripeOrders orders;
    *orders.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {kValues}}});
    book_.Take(orders);
  }

  // The ledger gets a version. If it is `held`, the disk gets its step and its checkpoint.
  void AddVersion(bool held) {
    const std::uint64_t version = book_.version() ? *book_.version() + 1 : 0;
    const PayloadId step{{1, version}, PayloadKind::kStep, version, 1};
    proto::StripeOrders orders;
    proto::ChosenStep& chosen = *orders.add_steps();
    chosen.set_version(version);
    *chosen.mutable_checkpoint() = ToProto(Digest{2, version});
    *chosen.mutable_part()->mutable_name() = ToProto(step.name);
    if (held) {
      archive_.AddAll(step, {bytes_});
      archive_.AddAll({{2, version}, PayloadKind::kCheckpoint, version, 1}, {bytes_});
      *chosen.mutable_part() = archive_.Sealed(step.name).value();
    }
    book_.Take(orders);
    now_ += std::chrono::seconds(1);
  }

  struct AtOnce : Jobs {
    void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
      job();
      done();
    }
  };

  World world_{1, {.regions = 2, .replicas = 2}, /*trace=*/false};
  SimStore store_{{world_}};
  SimWan wan_{{world_}};
  AtOnce jobs_;
  const Blob bytes_ = MakeBlob(Bytes(2 * sizeof(float) * kValues, std::byte{}));
  const ClusterConfig config_{.regions = std::vector<RegionConfig>(2)};
  StepBook book_{0, 1};
  Instant now_ = world_.now();
  spdlog::logger log_{"silent"};
  const StripeContext context_{config_, 0, book_, wan_, jobs_, log_, [this] { return now_; },
                               [] {}};
  Archive archive_{context_, store_, [](auto&&...) {}};
  Chain chain_{context_, archive_};
};

TEST_F(ThinHubTest, ALeaseKeepsStepsOnlyUntilTheyOutweighACheckpoint) {
  constexpr std::uint64_t kLeased = 2;
  for (std::uint64_t version = 0; version < 20; ++version) {
    AddVersion(/*held=*/true);
    chain_.Lease(kPeer, kLeased);
    chain_.Truncate(version, {});
    // The hub itself needs the last two checkpoints.
    if (version < kLeased) continue;
    EXPECT_EQ(chain_.HoldsStep(kLeased), version <= kLeased + 2) << version;
  }
  EXPECT_EQ(archive_.entries().size(), 5);
}

TEST_F(ThinHubTest, ALeasedCheckpointStaysOnOfferHoweverManyAreNewer) {
  constexpr std::uint64_t kLeased = 2;
  for (std::uint64_t version = 0; version < 20; ++version) {
    AddVersion(/*held=*/true);
    const proto::Inventory inventory = chain_.Lease(kPeer, kLeased);
    if (version >= 10) chain_.Truncate(version, {});
    if (version < kLeased) continue;
    const auto& offers = inventory.checkpoints();
    EXPECT_EQ(std::ranges::count(offers, kLeased, &proto::CheckpointRef::version), 1) << version;
    EXPECT_EQ(offers.rbegin()->version(), version);
  }
}

TEST_F(ThinHubTest, ManySlowPeersKeepOnlyTwoOldCheckpoints) {
  for (std::uint64_t version = 0; version < 20; ++version) {
    AddVersion(/*held=*/true);
    for (RegionId peer = 1; peer < 8; ++peer) chain_.Lease(peer, peer);
    chain_.Truncate(version, {});
  }
  EXPECT_EQ(chain_.Checkpoints(), (std::vector<std::uint64_t>{1, 2, 18, 19}));
}

TEST_F(ThinHubTest, ADamagedStepThatNoPeerStillHasGoesOnceACheckpointCoversIt) {
  AddVersion(/*held=*/true);
  AddVersion(/*held=*/true);
  archive_.Drop(book_.at(0).checkpoint);
  const Digest step = book_.at(0).name;
  world_.machine(0).disk.stripes[0].at(step).shards[0].flipped = true;
  archive_.Recheck(step);
  chain_.Truncate(1, {});
  EXPECT_EQ(chain_.Repairs().size(), 1);
  while (book_.version() < 3 * config_.checkpoint_every) AddVersion(/*held=*/false);
  chain_.Truncate(1, {});
  EXPECT_EQ(archive_.damage().unrepaired(), "");
  EXPECT_TRUE(chain_.Rebuilds(1));
}

TEST_F(ThinHubTest, ACheckpointThatIsGivenUpForANewerOneIsDropped) {
  CatchUp catch_up(context_, archive_, chain_);
  AddVersion(/*held=*/false);
  for (std::uint64_t version = 1; version < 10; ++version) {
    AddVersion(/*held=*/false);
    proto::Inventory inventory;
    proto::CheckpointRef& offer = *inventory.add_checkpoints();
    offer.set_version(version);
    *offer.mutable_payload()->mutable_name() = ToProto(book_.Checkpoint(version).name);
    catch_up.OnInventory(kPeer, inventory);
    const PayloadId wanted = catch_up.Wanted(0).at(0).id;
    ASSERT_EQ(wanted.name, book_.Checkpoint(version).name);
    archive_.Add(wanted, 0, bytes_, Archive::Source::kVouched);
    EXPECT_EQ(archive_.entries().size(), 1);
  }
}

}  // namespace
}  // namespace headwater::sim
