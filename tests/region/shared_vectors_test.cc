#include "region/stripe/shared_vectors.h"

#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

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
    return Decoded(vectors_.Seal({sequence, kLossless}).pieces);
  }

  // Seals a delta of `size` times Work(sequence).
  SealedDelta SealWork(std::uint32_t sequence, float size, double bits = 1.2) {
    AddScaled(Work(sequence), size, vectors_.progress());
    return vectors_.Seal({sequence, {.bits = bits, .dither = sequence}});
  }

  [[nodiscard]] std::vector<float> Work(std::uint32_t sequence) const {
    return Gaussian(all_.count, sequence);
  }

  [[nodiscard]] double TimesIn(const std::vector<float>& values, std::uint32_t sequence) const {
    const std::vector<float> work = Work(sequence);
    return std::inner_product(work.begin(), work.end(), values.begin(), 0.0) / SumOfSquares(work);
  }

  [[nodiscard]] double MeanSquare(const std::vector<float>& values) const {
    return SumOfSquares(values) / static_cast<double>(all_.count);
  }

  [[nodiscard]] std::vector<float> Decoded(const std::vector<Blob>& shards) const {
    std::vector<float> values(all_.count);
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      AddDecoded(*shards.at(shard), 1, layout_.shard(shard).Of(values));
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

TEST(SharedBuffers, ASnapshotThatOvertakesASealIsNotAddedToTheSealedOne) {
  SharedVectors vectors(*Layout::Of(
      {{.name = "w", .shape = {1024}}, {.name = "mean", .shape = {1024}, .buffer = true}}));
  const std::uint64_t first = vectors.layout().tensor(1).first;
  const auto write = [&](const Range& values, float value) {
    const SharedVectors::Locks locks = vectors.Lock(values);
    std::ranges::fill(values.Of(vectors.progress()), value);
  };
  write({first, 2}, 3);
  vectors.Follow({1, kLossless});
  write({first, 1}, 5);
  std::vector<float> seen;
  vectors.Edit(vectors.tiles(), [&](const Tile& tile, auto progress, auto /*regional*/) {
    if (tile.values.first == first) seen.assign(progress.begin(), progress.begin() + 3);
  });
  EXPECT_THAT(seen, testing::ElementsAre(5, 3, 0));
}

TEST_F(SharedVectorsTest, ARestTakesAllNoiseBackOnceHoweverSmallTheLastDeltaWas) {
  std::uint32_t sequence = 0;
  for (const float last_size : {1.0F, 0.1F, 0.0F}) {
    std::vector<float> error(all_.count);
    for (const float size : {1.0F, last_size}) {
      AddScaled(Decoded(SealWork(++sequence, size).pieces), 1, error);
      AddScaled(Work(sequence), -size, error);
    }
    EXPECT_GT(MeanSquare(error), 0.2);
    AddScaled(Decoded(vectors_.TakeRest({sequence, {.bits = 4, .dither = 0}})), 1, error);
    EXPECT_LT(MeanSquare(error), 0.01);
    EXPECT_THAT(Decoded(vectors_.TakeRest({sequence, kLossless})), Each(0));
  }
}

TEST_F(SharedVectorsTest, ARestHasNoNoiseOfDeltasThatTheLeaderDidNotWeigh) {
  SealWork(1, 1000);
  EXPECT_THAT(Decoded(vectors_.TakeRest({0, kLossless})), Each(0));
  for (std::uint32_t sequence = 2; sequence <= kRunsInRest + 1; ++sequence) SealWork(sequence, 0);
  EXPECT_THAT(Decoded(vectors_.TakeRest({kRunsInRest + 1, kLossless})), Each(0));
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

// So the first may be refused, limited or discounted, and the second may have any share.
TEST_F(SharedVectorsTest, ADeltaHoldsAllOfItsWorkAndNoneOfTheLastOnes) {
  std::uint32_t sequence = 0;
  for (const double bits : {0.5, 1.2, 1.2, 4.0}) {
    const std::vector<float> sent = Decoded(SealWork(++sequence, 1, bits).pieces);
    EXPECT_NEAR(TimesIn(sent, sequence), 1, 0.02) << bits;
    EXPECT_NEAR(TimesIn(sent, sequence - 1), 0, 0.02) << bits;
    EXPECT_THAT(vectors_.progress(), Each(0));
  }
}

TEST_F(SharedVectorsTest, TheNoiseOfAHugeDeltaDoesNotMakeTheNextOneLarge) {
  SealWork(1, 1000);
  const SealedDelta next = SealWork(2, 1);
  EXPECT_NEAR(next.squares / static_cast<double>(all_.count), 1, 0.02);
  EXPECT_LT(MeanSquare(Decoded(next.pieces)), 5);
}

TEST_F(SharedVectorsTest, EachDeltaCancelsTheNoiseOfTheLast) {
  std::vector<float> missed(all_.count);
  for (std::uint32_t sequence = 1; sequence <= 20; ++sequence) {
    AddScaled(Decoded(SealWork(sequence, 1).pieces), -1, missed);
    AddScaled(Work(sequence), 1, missed);
  }
  EXPECT_LT(MeanSquare(missed), 1.5);  // It would be 9.
}

TEST_F(SharedVectorsTest, ThePredictionGetsTheWorkWithoutTheNoise) {
  SealWork(1, 1);
  std::vector<float> error = Decoded(SealWork(2, 1).changes);
  AddScaled(Work(2), -1, error);
  EXPECT_LT(MeanSquare(error), 1e-3);
}

// Verdicts come up to three deltas late.
TEST_F(SharedVectorsTest, NoNoiseStaysOfDeltasOfAnySizesThatCountInFull) {
  std::mt19937 random(1);
  std::vector<float> error(all_.count);
  for (std::uint32_t sequence = 1; sequence <= 40; ++sequence) {
    const float size = std::array{1.0F, 0.2F, 0.03F, 0.0F}[random() % 4];
    AddScaled(Decoded(SealWork(sequence, size).pieces), 1, error);
    AddScaled(Work(sequence), -size, error);
    vectors_.Settle(sequence - std::min<std::uint32_t>(sequence, random() % 4), 1);
  }
  AddScaled(Decoded(vectors_.TakeRest({40, kLossless})), 1, error);
  EXPECT_LT(MeanSquare(error), 0.02);
}

TEST_F(SharedVectorsTest, TheNoiseOfAHugeDeltaCountsNoMoreThanItsWork) {
  std::uint32_t sequence = 0;
  for (const double kept : {0.0, 0.001}) {
    for (const std::uint32_t late : {0, 1, 3, 12}) {
      const std::uint32_t huge = ++sequence;
      SealWork(huge, 1000);
      for (std::uint32_t after = 0; after <= late + 1; ++after) {
        if (after >= late) vectors_.Settle(huge, kept);
        EXPECT_LT(MeanSquare(Decoded(SealWork(++sequence, 1).pieces)), 5) << late;
      }
      vectors_.Settle(sequence, 1);
      EXPECT_LT(MeanSquare(Decoded(vectors_.TakeRest({sequence, kLossless}))), 5) << late;
    }
  }
}

}  // namespace
}  // namespace headwater::regional
