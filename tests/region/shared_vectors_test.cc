#include "region/stripe/shared_vectors.h"

#include <gmock/gmock.h>

#include <future>

#include "numeric/codec.h"

namespace headwater::regional {
namespace {

using testing::Each;

class SharedVectorsTest : public testing::Test {
 protected:
  void Add(const Range& values, float amount) {
    const SharedVectors::Locks locks = vectors_.Lock(values);
    for (float& value : values.Of(vectors_.progress())) value += amount;
  }

  [[nodiscard]] std::vector<float> Sealed(std::uint64_t sequence) {
    const SealedDelta delta = vectors_.Seal({sequence, kLossless});
    std::vector<float> values(all_.count);
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      AddDecoded(*delta.pieces.at(shard), 1, layout_.shard(shard).Of(values));
    }
    return values;
  }

  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {1 << 18}}});
  const Range all_{0, layout_.values()};
  SharedVectors vectors_{layout_};
};

TEST_F(SharedVectorsTest, AFoldThatOvertakesASealGoesIntoTheNextDelta) {
  Add(all_, 1);
  vectors_.Follow({1, kLossless});
  Add({0, 100'001}, 2);
  // A preview must count the work that has left A, since the predictor has yet to get its pieces.
  vectors_.Edit(vectors_.tiles(), [](const Tile& tile, auto progress, auto /*regional*/) {
    EXPECT_EQ(progress[0], tile.values.first < 100'001 ? 3 : 1);
  });
  EXPECT_THAT(Sealed(1), Each(1));
  Add({100'001, all_.count - 100'001}, 2);
  EXPECT_THAT(Sealed(2), Each(2));
}

TEST_F(SharedVectorsTest, EachDeltaIsWholeRoundsThoughFoldsAndSealsRace) {
  Add(all_, 1);
  for (std::uint64_t sequence = 1; sequence <= 50; ++sequence) {
    const auto fold = std::async(std::launch::async, [&] {
      vectors_.Follow({sequence, kLossless});
      for (std::uint64_t end = all_.count; end > 0; end -= 2048) {
        Add({end - 2048, 2048}, static_cast<float>(sequence + 1));
      }
    });
    ASSERT_EQ(std::ranges::count(Sealed(sequence), sequence), all_.count);
  }
}

TEST_F(SharedVectorsTest, APreviewDoesNotWaitForAFoldOfOtherTiles) {
  const SharedVectors::Locks folding = vectors_.Lock(layout_.shard(0));
  std::async(std::launch::async, [&] {
    vectors_.Edit(TilesOf(layout_, 1), [](const Tile&, auto, auto regional) { regional[0] = 5; });
  }).get();
  EXPECT_EQ(vectors_.regional()[layout_.shard(1).first], 5);
}

}  // namespace
}  // namespace headwater::regional
