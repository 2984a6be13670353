#include <gtest/gtest.h>

#include <cstring>

#include "base/digest.h"
#include "numeric/codec.h"
#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater::entropy {
namespace {

constexpr std::size_t kCount = 1200 * kBlockValues;

double RelativeError(double bits, std::vector<float> values) {
  const double energy = SumOfSquares(values);
  Encode(Codec{bits}, values);
  return SumOfSquares(values) / energy;
}

TEST(Entropy, MeetsItsTargetSize) {
  for (const auto sample : {Gaussian, HeavyTailed, UnevenRows}) {
    for (const double bits : {0.1, 0.25, 0.5, 1.0, 1.9, 2.5, 3.9}) {
      std::vector<float> values = sample(kCount, 1);
      const auto size = static_cast<double>(Encode(Codec{bits}, values).size());
      EXPECT_NEAR(8 * size / kCount, bits, 0.03 * bits);
    }
  }
}

// No code can have less error than 4^-bits on Gaussian values, and an ideal entropy-coded scalar
// quantizer needs up to 0.255 bits more.
TEST(Entropy, IsNearTheRateDistortionBound) {
  for (const double bits : {0.5, 1.0, 1.5, 2.5, 3.5}) {
    const double bound = std::pow(4, 0.35 - bits);
    EXPECT_LT(RelativeError(bits, Gaussian(kCount, 2)), bound) << bits;
  }
}

TEST(Entropy, OneBitBeatsTheTwoBitBlockCodecOnUnevenRows) {
  EXPECT_LT(RelativeError(1, UnevenRows(kCount, 3)), RelativeError(2, UnevenRows(kCount, 3)) / 2);
}

TEST(Entropy, ZerosCostAlmostNothingAndStayZero) {
  std::vector<float> values(kCount);
  values[1000] = 3;
  std::vector<float> residual = values;
  const Bytes encoded = Encode(Codec{1}, residual);
  EXPECT_LT(encoded.size(), kCount / 500);
  EXPECT_EQ(Decode(encoded, kCount), values);
}

// Under AddressSanitizer, this shows that no stream makes the decoder leave its buffers.
TEST(Entropy, RandomStreamsAreRefused) {
  std::mt19937 random(4);
  for (int trial = 0; trial < 20'000; ++trial) {
    const FrameHeader header{.levels = {1, 2, 1},
                             .coded_bytes = static_cast<std::uint16_t>(random() % 300),
                             .plain_bytes = static_cast<std::uint16_t>(random() % 1500)};
    Bytes run(1 + sizeof header + header.coded_bytes + header.plain_bytes);
    for (std::byte& byte : run) byte = static_cast<std::byte>(random());
    // Zeros make the longest escapes.
    if (trial % 2 == 0) std::fill_n(run.rbegin(), header.plain_bytes, std::byte{0});
    run[0] = std::byte{1};
    std::memcpy(&run[1], &header, sizeof header);
    ASSERT_FALSE(Inspect(run, 8 * kBlockValues).ok());
  }
}

// Stored steps are decoded with these tables. Other tables need another format number.
TEST(Entropy, TheTablesAreThoseOfTheStoredFormat) {
  std::vector<SymbolTable> tables{TheModels().change};
  for (const Model& model : TheModels().all) tables.push_back(model.table);
  EXPECT_EQ(DigestOf(std::as_bytes(std::span(tables))).Hex(), "3d2a2cdc06b24f279caade9ea27a6bad");
}

}  // namespace
}  // namespace headwater::entropy
