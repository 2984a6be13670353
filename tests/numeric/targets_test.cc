// Every instruction set that this CPU has must give the same bits.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <numeric>
#include <string>

#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

using Outputs = std::map<std::string, Bytes>;

template <typename T>
Bytes BitsOf(const std::vector<T>& values) {
  return CopyBytes(std::as_bytes(std::span(values)));
}

void RunCodecs(const std::vector<float>& values, Outputs& outputs) {
  std::vector<Codec> codecs{{2, /*keeps_zero=*/true}, {4, /*keeps_zero=*/true}};
  for (const double bits : {0.25, 1.0, 3.5, 2.0, 3.0, 4.0, 5.0, 8.0, 32.0})
    codecs.push_back({bits});
  for (const double bits : {0.5, 1.2, 2.5, 8.0}) codecs.push_back({.bits = bits, .dither = 1});
  for (const Codec& codec : codecs) {
    const std::string name = std::to_string(codec.bits) + (codec.dither ? " dithered" : "") +
                             (codec.keeps_zero ? " with 0 " : " bits ");
    std::vector<float> residual = values;
    const Bytes encoded = Encode(codec, residual);
    std::vector<float> sum = Gaussian(values.size(), 2);
    AddDecoded(encoded, 0.37F, sum);
    outputs[name + "Encode"] = encoded;
    outputs[name + "residual"] = BitsOf(residual);
    outputs[name + "Inspect"] = BitsOf(std::vector{*Inspect(encoded, values.size())});
    outputs[name + "AddDecoded"] = BitsOf(sum);
  }
}

void RunKernels(std::span<const float> values, Outputs& outputs) {
  std::vector<float> first = Gaussian(values.size(), 3);
  std::vector<float> second = Gaussian(values.size(), 4);
  outputs["SumOfSquares"] = BitsOf(std::vector{SumOfSquares(values)});
  AddScaled(values, 0.11F, first);
  outputs["AddScaled"] = BitsOf(first);
  Scale(0.3F, first);
  outputs["Scale"] = BitsOf(first);
  Subtract(first, second, second);
  outputs["Subtract"] = BitsOf(second);
  OuterStep(values, 0.2F, 0.9F, first, second);
  outputs["momentum"] = BitsOf(first);
  outputs["weights"] = BitsOf(second);
  OuterStep(values, 1e-7F, 0.9F, first, second, 0.2F);
  outputs["dithered weights"] = BitsOf(second);
}

void RunConversions(std::span<const float> values, Outputs& outputs) {
  for (const DType dtype : {DType::kBFloat16, DType::kFloat16}) {
    const std::string name = dtype == DType::kFloat16 ? "fp16 " : "bf16 ";
    std::vector<std::uint16_t> halves(1 << 16);
    std::iota(halves.begin(), halves.end(), 0);
    std::vector<float> wide(halves.size());
    Widen(dtype, halves.data(), wide);
    outputs[name + "Widen"] = BitsOf(wide);
    Narrow(wide, dtype, halves.data());
    outputs[name + "round trip"] = BitsOf(halves);
    halves.resize(values.size());
    Narrow(values, dtype, halves.data());
    outputs[name + "Narrow"] = BitsOf(halves);
  }
}

Outputs RunOn(std::int64_t target, const std::vector<float>& values) {
  hwy::SetSupportedTargetsForTest(target);
  Outputs outputs;
  const auto misaligned_and_ragged = std::span(values).subspan(1, values.size() - 4);
  RunCodecs(values, outputs);
  RunKernels(misaligned_and_ragged, outputs);
  RunConversions(misaligned_and_ragged, outputs);
  hwy::SetSupportedTargetsForTest(0);
  return outputs;
}

TEST(Targets, AllGiveTheSameBits) {
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  if (targets.size() < 2) GTEST_SKIP() << "this CPU has one target";
  for (const auto sample : {HeavyTailed, UnevenRows, EveryMagnitude}) {
    const std::vector<float> values = sample(std::size_t{128} * 1021, 1);
    const Outputs expected = RunOn(targets.front(), values);
    for (const std::int64_t target : targets) {
      for (const auto& [name, bits] : RunOn(target, values)) {
        EXPECT_TRUE(bits == expected.at(name)) << name << " on " << hwy::TargetName(target);
      }
    }
  }
}

}  // namespace
}  // namespace headwater
