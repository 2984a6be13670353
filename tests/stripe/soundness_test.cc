#include "global/stripe/soundness.h"

#include <gtest/gtest.h>

#include "numeric/kernels.h"

namespace headwater {
namespace {

// One region's view of a model whose first weight has this value.
bool Passes(float weight, float change) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {128}}}));
  Floats values(layout->values(), 0);
  values[0] = weight;
  const Shards first = FirstPayload(*layout, values);
  GlobalModel model;
  EXPECT_TRUE(
      model.Load(layout, 0, [&](std::uint32_t shard) -> Result<Blob> { return first[shard]; })
          .ok());
  values[0] = change;
  const double squares = SumOfSquares(values);
  return IsSound({.pieces = {MakeBlob(Encode(kLossless, values))}, .squares = squares}, model, {},
                 {});
}

TEST(Soundness, ADeltaIsRefusedOnlyIfFollowingItCouldPassTheLimit) {
  EXPECT_TRUE(Passes(0, 1e4));
  EXPECT_FALSE(Passes(0, 2e5));
  EXPECT_FALSE(Passes(0, std::numeric_limits<float>::infinity()));
  EXPECT_FALSE(Passes(4.9e5, 1e4));
  EXPECT_TRUE(Passes(4.9e5, -1e5));  // Healthy work leads back.
  EXPECT_FALSE(Passes(4.9e5, -9e5));
}

TEST(Soundness, AWeightThatBeganBeyondTheLimitHoldsNothingUp) {
  EXPECT_TRUE(Passes(-1e9, 0.1F));
  EXPECT_TRUE(Passes(-1e9, 1e3));
  EXPECT_FALSE(Passes(-1e9, -1e3));
}

TEST(Soundness, ASoundModelWithLargeWeightsTrainsOn) {
  EXPECT_TRUE(Passes(6e5, 10));
  EXPECT_TRUE(Passes(4.99999e5, 10));
}

}  // namespace
}  // namespace headwater
