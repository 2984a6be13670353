#include "client/site/packing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/convert.h"
#include "base/runs.h"

namespace headwater {
namespace {

using testing::HasSubstr;

Result<Packing> PackingOf(const std::vector<Tensor>& tensors) {
  std::vector<TensorSpec> specs;
  specs.reserve(tensors.size());
  for (const Tensor& tensor : tensors) specs.push_back(tensor.spec);
  return Packing::Of(*Layout::Of(specs), tensors);
}

std::vector<std::uint64_t> ValuesOf(const Share& share) {
  std::vector<std::uint64_t> values;
  share.ForEach([&](const Range& range) {
    for (std::uint64_t at = range.first; at < range.end(); ++at) values.push_back(at);
  });
  return values;
}

// A random part of a random piece. `offsets` gets those of its values in the tensor.
Tensor AnyTensor(const std::string& name, std::mt19937& random,
                 std::vector<std::uint64_t>& offsets) {
  Tensor tensor{{name}};
  offsets = {0};
  for (std::size_t axes = random() % 4; axes > 0; --axes) {
    const std::uint64_t extent = 1 + random() % (axes == 1 ? 700 : 6);
    tensor.spec.shape.push_back(extent);
    std::vector<Indexes>& axis = tensor.piece.emplace_back();
    if (random() % 3 == 0) axis.push_back({0, extent});
    for (std::uint64_t end = axis.empty() ? 0 : extent; end < extent;) {
      const std::uint64_t first = end + random() % (extent - end);
      axis.push_back({first, 1 + random() % (extent - first)});
      end = first + axis.back().count + random() % extent;
    }
    for (const std::uint64_t outer : std::exchange(offsets, {})) {
      for (const Indexes& each : axis) {
        for (std::uint64_t at = 0; at < each.count; ++at) {
          offsets.push_back(outer * extent + each.first + at);
        }
      }
    }
  }
  tensor.first = random() % 2 == 0 ? 0 : random() % offsets.size();
  tensor.count = offsets.size() - tensor.first;
  if (random() % 2 == 0) tensor.count = random() % (tensor.count + 1);
  offsets = {offsets.data() + tensor.first, offsets.data() + tensor.first + tensor.count};
  return tensor;
}

TEST(Packing, PutsEveryValueOfAnyPieceWhereItsRunsCarryIt) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<Tensor> tensors;
    std::vector<std::uint64_t> expected;
    for (std::uint64_t first = 0; tensors.size() < 6;) {
      std::vector<std::uint64_t> offsets;
      tensors.push_back(AnyTensor(std::to_string(tensors.size()), random, offsets));
      for (const std::uint64_t offset : offsets) expected.push_back(first + offset);
      const std::vector<std::uint64_t>& shape = tensors.back().spec.shape;
      first += std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
    }
    const Packing packing = *PackingOf(tensors);
    ASSERT_EQ(ValuesOf(packing.held()), expected);
    ASSERT_EQ(ValuesOf(*FromProto(ToProto(packing.held()), Layout::kMaxValues)), expected);

    std::vector<std::uint64_t> carried;
    for (const HeldRun& run : HeldRunsOf(packing.held(), Layout::kMaxValues)) {
      for (std::uint64_t at = 0; at < run.range.count; ++at) {
        if (!run.gaps[at / kBlockValues]) carried.push_back(run.range.first + at);
      }
    }
    ASSERT_EQ(carried.size(), packing.values());
    std::vector<std::uint64_t> placed;
    for (std::size_t index = 0; index < tensors.size(); ++index) {
      for (const std::uint64_t at : ValuesOf(packing.place(index))) placed.push_back(carried[at]);
    }
    ASSERT_EQ(placed, expected);
  }
}

TEST(Packing, ColumnsTakeOnlyTheirBlocksAndOneEntryOfAHello) {
  const Packing packing = *PackingOf({{.spec = {"w2", {5120, 13824}},
                                       .count = std::uint64_t{5120} * 1728,
                                       .piece = {{{0, 5120}}, {{1728, 1728}}}}});
  EXPECT_EQ(packing.values(), 5120 * 14 * kBlockValues);
  EXPECT_EQ(ToProto(packing.held()).size(), 1);
}

TEST(Packing, RefusesAPartOrAPieceOutsideItsTensor) {
  const auto refusal = [](const Tensor& tensor) { return PackingOf({tensor}).error().message; };
  EXPECT_THAT(refusal({{"w", {8}}, nullptr, 4, 8}), HasSubstr("\"w\" has 8 values"));
  EXPECT_THAT(refusal({{"w", {8}}, nullptr, 0, 5, {{{4, 4}}}}), HasSubstr("4 values in its piece"));
  EXPECT_THAT(refusal({{"w", {8}}, nullptr, 0, 4, {{{5, 4}}}}), HasSubstr("8 indexes"));
  EXPECT_THAT(refusal({{"w", {8}}, nullptr, 0, 2, {{{5, 1}, {2, 1}}}}), HasSubstr("must ascend"));
  EXPECT_THAT(refusal({{"w", {8, 2}}, nullptr, 0, 2, {{{0, 1}}}}), HasSubstr("2 dimensions"));
  constexpr std::uint64_t kRows = std::uint64_t{1} << 38;
  EXPECT_THAT(refusal({{"w", {kRows, 2}}, nullptr, 0, 1, {{{0, kRows}}, {{0, 1}}}}),
              HasSubstr("separate ranges"));
}

TEST(Share, ChecksumsAddUpOnlyWhenEveryValueIsHeldOnce) {
  const std::uint64_t whole = Share{{0, 12}}.checksum();
  const std::uint64_t left = Share{{0, 2}, {4, 2}, {8, 2}}.checksum();
  EXPECT_EQ((left + Share{{2, 2}, {6, 2}, {10, 2}}.checksum()), whole);
  EXPECT_NE((left + Share{{2, 2}, {5, 2}, {10, 2}}.checksum()), whole);
  EXPECT_NE(left + left, whole);
}

TEST(Share, APeersRangesMustAscendFitAndBeFew) {
  const auto accepts = [](std::uint64_t count, std::uint64_t stride, std::uint64_t repeats) {
    ShareProto share = ToProto(Share{{10, count}});
    share[0].set_stride(stride);
    share[0].set_repeats(repeats);
    return FromProto(share, 100).ok();
  };
  EXPECT_TRUE(accepts(10, 20, 4));
  EXPECT_FALSE(accepts(11, 20, 4));
  EXPECT_FALSE(accepts(10, 9, 1));
  EXPECT_FALSE(accepts(1, UINT64_MAX - 4, 1));
  EXPECT_FALSE(accepts(1, 2, UINT64_MAX));
}

}  // namespace
}  // namespace headwater
