#include "store/machine_disk.h"

#include "store/fixture.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class MachineDiskTest : public StoreTest {
 protected:
  Result<MachineDisk> Open(MachineId machine) {
    return MachineDisk::Open(config_, 0, machine, kData, kRuntime, disk_);
  }

  ClusterConfig config_{.run = "run",
                        .regions = {{.name = "north", .machines = std::vector<MachineConfig>(3)}},
                        .stripes = 2};
};

TEST_F(MachineDiskTest, AClaimOutlivesAPowerCut) {
  EXPECT_EQ(Open(1)->claim(), (Claim{1, 0}));
  EXPECT_EQ(Open(2)->claim(), std::nullopt);
  for (const std::optional<Claim>& claim : {std::optional(Claim{0, 7}), std::optional<Claim>()}) {
    ASSERT_TRUE(Open(1)->Record(claim).ok());
    disk_.LosePower();
    EXPECT_EQ(Open(1)->claim(), claim);
  }
}

TEST_F(MachineDiskTest, AFencedHeadsJournalIsNeverCurrentAgain) {
  MachineDisk head = *Open(0);
  (*head.OpenStore(0))->journal().SaveAcceptor("vote", true);
  ASSERT_TRUE(head.Record(Claim{0, 3}).ok());
  EXPECT_EQ((*head.OpenStore(0))->TakeContents().trust, DiskTrust::kCurrent);
  ASSERT_TRUE(head.Record(std::nullopt).ok());
  ASSERT_TRUE(head.Record(Claim{0, 0}).ok());
  EXPECT_EQ((*head.OpenStore(0))->TakeContents().trust, DiskTrust::kMaybeOld);
}

TEST_F(MachineDiskTest, AnotherStripeStartsEmptyAndLeavesTheOldOneWhole) {
  MachineDisk machine = *Open(1);
  ASSERT_TRUE(PutAndSeal((*machine.OpenStore(1))->payloads(), 4).ok());
  ASSERT_TRUE(machine.Record(Claim{0, 0}).ok());
  EXPECT_TRUE((*machine.OpenStore(0))->payloads().List().empty());
  EXPECT_EQ((*machine.OpenStore(0))->TakeContents().trust, DiskTrust::kNone);
  EXPECT_THAT(Store::Format(kData, DiskOwner::Of(config_, 0, 1), disk_).error().message,
              HasSubstr("already holds"));
  EXPECT_THAT(CheckPayloads((*machine.OpenStore(1))->payloads()), ElementsAre(4));
}

TEST_F(MachineDiskTest, AnInspectionNamesADamagedClaimAndStillFindsTheSparesStripe) {
  MachineDisk spare = *Open(2);
  ASSERT_TRUE(spare.Record(Claim{1, 3}).ok());
  (*spare.OpenStore(1))->journal().SaveAcceptor("", true);
  const auto damage = [this] {
    const auto stores = InspectMachine(kData, disk_);
    EXPECT_TRUE(stores.ok() && stores->size() == 1 && stores->front().disk.owner.stripe == 1);
    return stores.ok() && !stores->empty() ? stores->front().disk.damage
                                           : std::vector<std::string>();
  };
  EXPECT_THAT(damage(), testing::IsEmpty());
  const Path file = kData / kClaimFile;
  const Bytes sound = *ReadFile(disk_, file);
  for (std::size_t at = 0; at < sound.size(); ++at) {
    Bytes flipped = sound;
    flipped[at] ^= std::byte{1};
    for (const ByteView bytes : {ByteView(flipped), ByteView(sound).first(at)}) {
      ASSERT_TRUE(ReplaceFile(disk_, file, bytes).ok());
      ASSERT_THAT(damage(), ElementsAre(HasSubstr("claim.hw is damaged"))) << at;
    }
  }
}

TEST_F(MachineDiskTest, AReplacedMachineIsRefusedOnceItsSparesAreUnlisted) {
  ASSERT_TRUE(Open(0)->Record(std::nullopt).ok());
  config_.regions[0].machines.pop_back();
  EXPECT_THAT(Open(0).error().message, HasSubstr("another machine took that over"));
}

}  // namespace
}  // namespace headwater
