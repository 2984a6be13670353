#include "numeric/tiles.h"

#include <gtest/gtest.h>

#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kCount = 3 * kTileValues + 7 * kBlockValues;

class Tiles : public testing::TestWithParam<double> {
 protected:
  [[nodiscard]] static Bytes Encoded() {
    std::vector<float> values = UnevenRows(kCount, 1);
    return Encode({GetParam()}, values);
  }
};

TEST_P(Tiles, EncodeToTheBytesOfTheWholeRun) {
  std::vector<float> values = UnevenRows(kCount, 1);
  std::vector<Bytes> tiles;
  for (const Range& tile : CutIntoTiles(kCount))
    tiles.push_back(Encode({GetParam()}, tile.Of(values)));
  EXPECT_EQ(tiles.size(), 4);
  EXPECT_TRUE(JoinTiles(tiles) == Encoded());
}

TEST_P(Tiles, DecodeInAnyOrderToTheValuesOfTheWholeRun) {
  const TiledRun run(MakeBlob(Encoded()), kCount);
  const std::vector<Range> tiles = CutIntoTiles(kCount);
  std::vector<float> values(kCount);
  for (const std::size_t tile : {3, 1}) run.AddDecoded(tile, 1, tiles[tile].Of(values));
  for (const std::size_t tile : {2, 0})
    ASSERT_TRUE(run.AddIfValid(tile, 1, tiles[tile].Of(values)));
  EXPECT_TRUE(values == Decode(Encoded(), kCount));
}

TEST_P(Tiles, AreAllInvalidInARunOfTheWrongSize) {
  std::vector<float> sum(CutIntoTiles(kCount).front().count);
  for (const std::size_t size : {0UL, 1UL, 9UL, Encoded().size() - 1, Encoded().size() + 1}) {
    Bytes bytes = Encoded();
    bytes.resize(size, std::byte{0});
    EXPECT_FALSE(Inspect(bytes, kCount).ok()) << size;
    EXPECT_FALSE(TiledRun(MakeBlob(bytes), kCount).AddIfValid(0, 1, sum)) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(EveryKind, Tiles, testing::Values(1.2, 3, 32));

}  // namespace
}  // namespace headwater
