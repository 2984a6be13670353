// The copies of what the codecs hold back.
#include "store/fixture.h"

namespace headwater {
namespace {

TEST_F(StoreTest, AResidualOutlastsItsProcessButNotAReboot) {
  Restart();
  const ResidualLabel label{.serial = 7, .shard = 3, .source = {1, 2}, .weight = 0.25};
  ASSERT_TRUE(store_->residuals().Put(label, AsBytes("held back")).ok());
  Restart();
  const std::vector<ResidualLabel> found = store_->residuals().List();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].source, label.source);
  EXPECT_EQ(found[0].weight, label.weight);
  EXPECT_EQ(TextOf(*store_->residuals().Get(7)), "held back");
  Flip(kRuntime / "residuals/7.hw", "held back");
  EXPECT_FALSE(store_->residuals().Get(7).ok());
  Reboot();
  EXPECT_TRUE(store_->residuals().List().empty());
}

TEST_F(StoreTest, AnotherRunFindsNoResiduals) {
  DiskOwner next = kOwner;
  ++next.origin.restarts;
  ASSERT_TRUE(ResidualFiles(disk_, kRuntime, kOwner).Put({.serial = 1}, AsBytes("old")).ok());
  EXPECT_TRUE(ResidualFiles(disk_, kRuntime, next).List().empty());
  EXPECT_TRUE(disk_.List(kRuntime)->empty());
}

TEST_F(StoreTest, ResidualsLeaveHalfOfTheirFoldersRoom) {
  disk_.capacity = 1 << 20;
  ResidualFiles files(disk_, kRuntime, kOwner);
  const Bytes tenth(disk_.capacity / 10, std::byte{1});
  std::uint64_t serial = 1;
  while (files.Put({.serial = serial}, tenth).ok()) ++serial;
  EXPECT_EQ(files.List().size(), 4);
  files.Remove(1);
  EXPECT_TRUE(files.Put({.serial = serial}, tenth).ok());
}

}  // namespace
}  // namespace headwater
