// The store on a disk that its own payloads fill.
#include "store/fixture.h"

namespace headwater {
namespace {

class FullDiskTest : public StoreTest {
 protected:
  static constexpr std::size_t kCheckpointBytes = 100'000;

  FullDiskTest() {
    disk_.capacity = 1'000'000;
    Populate();
    store_->journal().StopRetrying();
  }

  bool Stores(PayloadKind kind, std::size_t bytes) {
    const PayloadId id{{9, ++version_}, kind, version_, 1};
    return store_->payloads().Put(id, 0, Bytes(bytes, std::byte{1})).ok() &&
           store_->payloads().Seal(id.name).ok();
  }

  std::uint64_t version_ = 1;
};

TEST_F(FullDiskTest, PayloadsLeaveRoomForTheJournal) {
  while (Stores(PayloadKind::kCheckpoint, kCheckpointBytes)) {
  }
  EXPECT_GT(version_, 9);
  while (Stores(PayloadKind::kCheckpoint, 1000)) {
  }
  store_->journal().SaveAcceptor("next", true);
  store_->journal().AppendManifests(Manifests(1));
  EXPECT_EQ(Restart().acceptor, "next");
}

TEST_F(FullDiskTest, StepsLeaveRoomForTheCheckpointThatFreesThem) {
  ASSERT_TRUE(Stores(PayloadKind::kCheckpoint, kCheckpointBytes));
  Restart();
  while (Stores(PayloadKind::kStep, 5000)) {
  }
  EXPECT_GT(version_, 100);
  EXPECT_TRUE(Stores(PayloadKind::kCheckpoint, kCheckpointBytes - 1000));
}

}  // namespace
}  // namespace headwater
