#include "region/stripe/upload.h"

#include <gtest/gtest.h>

#include <cmath>

namespace headwater::regional {
namespace {

constexpr std::uint64_t kValues = 40 * kRunValues;

float ValueAt(std::uint64_t at) { return static_cast<float>(std::sin(at)); }

// The rank holds every other block.
proto::Patches PatchesOf(std::uint64_t rank, Codec codec) {
  auto runs = std::make_shared<std::vector<HeldRun>>();
  proto::Chunk chunk;
  Bytes body;
  for (std::uint64_t first = rank * kBlockValues; first < kValues; first += kRunValues) {
    HeldRun& run = runs->emplace_back(HeldRun{{first, kRunValues - kBlockValues}});
    std::vector<float> values;
    for (std::uint64_t at = 0; at < run.range.count; ++at) {
      run.gaps[at / kBlockValues] = at / kBlockValues % 2 == 1;
      if (!run.gaps[at / kBlockValues]) values.push_back(ValueAt(first + at));
    }
    proto::ValueRange& sent = *chunk.add_runs();
    sent.set_first(first);
    sent.set_count(values.size());
    std::ranges::copy(Encode(LanCodec(codec, false), values), std::back_inserter(body));
  }
  Upload upload(runs, kValues, codec);
  EXPECT_TRUE(upload.Add(chunk, std::move(body)).ok());
  return upload.Take().squares.patches;
}

TEST(Upload, ThePatchesOfAllRanksMakeTheUpdatesSwatch) {
  for (const Codec codec : {Codec{5}, kLossless}) {
    proto::Patches patches = PatchesOf(0, codec);
    patches.MergeFrom(PatchesOf(1, codec));
    const Swatch swatch = JoinPatches(patches);
    for (std::uint32_t at = 0; at < kPatches * kPatchValues; ++at) {
      const std::uint64_t first = SwatchPlan(kValues).PlaceOf(at / kPatchValues);
      ASSERT_NEAR(swatch.at(at), ValueAt(first + at % kPatchValues), 0.1);
    }
  }
}

}  // namespace
}  // namespace headwater::regional
