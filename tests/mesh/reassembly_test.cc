#include "mesh/reassembly.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "config/config.h"

namespace headwater {
namespace {

class ReassemblyTest : public ::testing::Test {
 protected:
  static wire::Chunk At(std::uint64_t offset, std::uint64_t item_bytes, std::uint64_t item = 1) {
    wire::Chunk chunk;
    chunk.set_item(item);
    chunk.set_offset(offset);
    chunk.set_item_bytes(item_bytes);
    if (offset == 0) chunk.set_header("header");
    return chunk;
  }

  Result<std::optional<Item>> Add(const wire::Chunk& chunk, std::string_view body) {
    return reassembly_.Add(chunk, CopyBytes(AsBytes(body)));
  }

  Reassembly reassembly_{0, 1, 1000};
};

TEST_F(ReassemblyTest, JoinsChunksInAnyOrder) {
  const std::string text = "aabbccdd";
  std::array offsets{0, 2, 4, 6};
  do {
    std::optional<Item> item;
    for (const int offset : offsets) {
      ASSERT_FALSE(item);
      item = *Add(At(offset, text.size()), text.substr(offset, 2));
    }
    ASSERT_TRUE(item);
    EXPECT_EQ(*item->body, CopyBytes(AsBytes(text)));
    EXPECT_EQ(item->header, "header");
    EXPECT_EQ(item->origin, 1);
  } while (std::ranges::next_permutation(offsets).found);
}

TEST_F(ReassemblyTest, AnAbandonedItemLeavesNothingBehindInAnyOrder) {
  std::uint64_t item = 0;
  std::array offsets{0, 2, 4};
  while (++item < 100) {
    std::ranges::next_permutation(offsets);
    for (const int offset : offsets) {
      wire::Chunk chunk = At(offset, 900, item);
      chunk.set_abandoned(offset == 4);
      const auto added = Add(chunk, chunk.abandoned() ? "" : "aa");
      ASSERT_TRUE(added.ok()) << added.error().message;
      ASSERT_FALSE(*added);
    }
  }
}

TEST_F(ReassemblyTest, RefusesChunksThatDoNotFit) {
  EXPECT_FALSE(Add(At(0, 1, 1), "aa").ok());
  EXPECT_FALSE(Add(At(~std::uint64_t{0}, 2, 2), "aa").ok());
  EXPECT_TRUE(Add(At(0, 4, 3), "aa").ok());
  EXPECT_FALSE(Add(At(1, 4, 3), "aa").ok());
  EXPECT_TRUE(Add(At(0, 4, 4), "aa").ok());
  EXPECT_FALSE(Add(At(0, 4, 4), "aa").ok());
  EXPECT_FALSE(Add(At(2, 5, 4), "aa").ok());
}

TEST_F(ReassemblyTest, RefusesImpossibleRoutes) {
  std::uint64_t item = 0;
  for (const RegionId region : {0U, 1U, 2U, kMaxRegions}) {
    wire::Chunk from = At(0, 1, ++item);
    from.set_origin(region);
    EXPECT_EQ(Add(from, "a").ok(), region == 2);
    wire::Chunk to = At(0, 1, ++item);
    to.set_target(region);
    EXPECT_EQ(Add(to, "a").ok(), region == 2);
    wire::Chunk both = At(0, 1, ++item);
    both.set_origin(2);
    both.set_target(region);
    EXPECT_FALSE(Add(both, "a").ok());
  }
}

TEST_F(ReassemblyTest, TakesAnItemPastTheBound) {
  const std::string body(600, 'a');
  for (std::uint64_t offset = 0; offset < 6000; offset += body.size()) {
    EXPECT_EQ(Add(At(offset, 6000), body)->has_value(), offset == 5400);
  }
}

TEST_F(ReassemblyTest, HoldsWhatArrivedAndNotWhatIsClaimed) {
  const std::string body(600, 'a');
  EXPECT_TRUE(Add(At(0, std::uint64_t{1} << 60, 1), body).ok());
  EXPECT_FALSE(Add(At(0, std::uint64_t{1} << 60, 2), body).ok());
}

}  // namespace
}  // namespace headwater
