#include "region/stripe/delivery.h"

#include <gtest/gtest.h>

#include <random>

#include "base/floats.h"
#include "numeric/codec.h"

namespace headwater::regional {
namespace {

constexpr std::uint64_t kValues = 3 * kChunkValues + 5 * kRunValues;

// Every run has many tensors of very different sizes, so its list of quiet ones is full.
std::shared_ptr<EncodedModel> AnyModel(Codec codec, Floats& decoded) {
  std::mt19937 random(1);
  std::vector<std::uint64_t> seams;
  Floats values;
  while (values.size() < kValues) {
    seams.push_back(values.size());
    std::normal_distribution<float> draw(0, random() % 2 == 0 ? 1 : 1e-3F);
    for (auto left = 1 + random() % 900; left > 0; --left) values.push_back(draw(random));
  }
  auto model = std::make_shared<EncodedModel>();
  for (Range run{0, kRunValues}; run.first < kValues; run.first = run.end()) {
    if (run.first % kChunkValues == 0) model->emplace_back();
    EncodedChunk& chunk = model->back();
    const Range bytes{chunk.body.size(), MaxEncodedBytes(codec, run.count)};
    chunk.runs.push_back({run, bytes});
    chunk.body.resize(bytes.end());
    Encode(codec, run.Of(values), bytes.Of(chunk.body), {seams, run.first});
    AddDecoded(bytes.Of(chunk.body), 1, run.Of(decoded));
  }
  return model;
}

// The values of all its chunks, end to end.
Floats Receive(Delivery delivery, Codec codec) {
  Floats values;
  while (!delivery.done()) {
    proto::Chunk chunk;
    const Blob bytes = delivery.Next(chunk);
    ByteView body = *bytes;
    EXPECT_EQ(chunk.last(), delivery.done());
    const std::size_t before = values.size();
    for (const proto::ValueRange& run : chunk.runs()) {
      const ByteView codes = body.first(MaxEncodedBytes(codec, run.count()));
      body = body.subspan(codes.size());
      values.resize(values.size() + run.count());
      EXPECT_TRUE(AddIfValid(codes, 1, std::span(values).last(run.count())));
    }
    EXPECT_TRUE(body.empty());
    EXPECT_LE(values.size() - before, kChunkValues);
  }
  return values;
}

TEST(Delivery, ARankGetsOnlyItsBlocksAndTheyDecodeAsInTheWhole) {
  for (const Codec codec : {LanCodec({2}, false), LanCodec({5}, false), kLossless}) {
    Floats whole(kValues);
    const std::shared_ptr<EncodedModel> model = AnyModel(codec, whole);
    for (const StridedRange& part : std::vector<StridedRange>{{0, kValues},
                                                              {0, 0},
                                                              {70'001, 600'000},
                                                              {640, 640, 5120, 160},
                                                              {1728, 1728, 13'824, 60},
                                                              {3, 1, 200, 4000},
                                                              {9, 20'000, 100'001, 8}}) {
      Share held;
      for (std::uint64_t row = 0; row < part.times; ++row) {
        held.Append({part.first + row * part.stride, part.count});
      }
      Floats expected;
      for (Range block{0, kBlockValues}; block.first < kValues; block.first = block.end()) {
        if (held.Within(block).empty()) continue;
        std::ranges::copy(block.Of(whole), std::back_inserter(expected));
      }
      const auto runs = std::make_shared<std::vector<HeldRun>>(HeldRunsOf(held, kValues));
      EXPECT_TRUE(Receive({model, runs}, codec) == expected) << codec.bits << " " << part.first;
    }
  }
}

}  // namespace
}  // namespace headwater::regional
