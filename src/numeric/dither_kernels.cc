#include "numeric/dither_kernels.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "numeric/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/dither_kernels.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/columns-inl.h"
#include "numeric/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

// So many of a row's values under a quarter of the mean are no chance: a Gaussian has them in one
// row of 300,000.
constexpr std::size_t kQuietInRow = 11;
// A row of a matrix may reach only a few values into a block.
constexpr float kQuietAtEdge = 1.0F / 64;

void SurveyKernel(std::span<const float> values, std::span<dither::BlockSurvey> blocks) {
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const float* block = &values[index * kBlockValues];
    Prefetch(block + kPrefetchValues, kBlockValues * sizeof(float));
    dither::BlockSurvey survey{.mean = MeanMagnitude(block)};
    const Reals quiet_below = hn::Set(kFloat, survey.mean / 4);
    BlockFlags live;
    HWY_UNROLL(8)
    for (int row = 0; row < kRows; ++row) {
      std::size_t quiet = 0;
      for (std::size_t column = 0; column < kColumns; column += kLanes) {
        const Reals size = hn::Abs(hn::LoadU(kFloat, block + row * kColumns + column));
        const auto is_live = hn::Gt(size, hn::Zero(kFloat));
        live.Mark(row * kColumns + column, hn::RebindMask(kInt, is_live));
        quiet += hn::CountTrue(kFloat, hn::And(is_live, hn::Lt(size, quiet_below)));
      }
      survey.uneven |= quiet >= kQuietInRow;
    }
    survey.live = live.all();
    for (const std::size_t at : {std::size_t{0}, kBlockValues - 2}) {
      const float size = std::abs(block[at]) + std::abs(block[at + 1]);
      survey.uneven |= size > 0 && size < kQuietAtEdge * survey.mean;
    }
    blocks[index] = survey;
  }
}

void PackKernel(const dither::Map& map, std::span<const float> values, std::span<float> numbers) {
  float* to = numbers.data();
  for (const dither::Segment& segment : map) {
    const float* from = &values[segment.first];
    const float inverse = 1 / segment.scale();
    ForEachVector(segment.count, [&](auto d, std::size_t at) {
      hn::StoreU(hn::Mul(hn::LoadU(d, from + at), hn::Set(d, inverse)), d, to + at);
    });
    to += segment.count;
  }
  std::fill(to, numbers.data() + numbers.size(), 0.0F);
}

void AddLevelsKernel(const dither::Map& map, const float* levels, float coarseness, float weight,
                     std::span<float> sum) {
  constexpr float kLargest = std::numeric_limits<float>::max();
  for (const dither::Segment& segment : map) {
    float* to = &sum[segment.first];
    Prefetch(to + kPrefetchValues, kBlockValues * sizeof(float));
    const float scale = segment.scale();
    const bool rounded = segment.rounded;
    ForEachVector(segment.count, [&](auto d, std::size_t at) {
      auto level = hn::LoadU(d, levels + at);
      if (rounded) level = hn::ConvertTo(d, hn::NearestInt(level));
      const auto value = hn::Mul(hn::Mul(level, hn::Set(d, coarseness)), hn::Set(d, scale));
      const auto finite = hn::Min(hn::Max(value, hn::Set(d, -kLargest)), hn::Set(d, kLargest));
      hn::StoreU(hn::Add(hn::LoadU(d, to + at), hn::Mul(finite, hn::Set(d, weight))), d, to + at);
    });
    levels += segment.count;
  }
}

void FeedBackKernel(std::span<const float> work, float share, std::span<float> rest) {
  ForEachVector(work.size(), [&](auto d, std::size_t at) {
    const auto fed = hn::Mul(hn::LoadU(d, &rest[at]), hn::Set(d, share));
    hn::StoreU(hn::Add(hn::LoadU(d, &work[at]), fed), d, &rest[at]);
  });
}

void KeepRestKernel(std::span<const float> work, std::span<const float> later,
                    std::span<float> rest) {
  for (std::size_t first = 0; first < work.size(); first += kBlockValues) {
    const auto is_idle = [&](std::size_t at) {
      return hn::Eq(hn::LoadU(kFloat, &work[at]), hn::Zero(kFloat));
    };
    std::size_t idle = 0;
    for (std::size_t at = first; at < first + kBlockValues; at += kLanes) {
      idle += hn::CountTrue(kFloat, is_idle(at));
    }
    const bool keeps_all = idle == kBlockValues;
    for (std::size_t at = first; at < first + kBlockValues; at += kLanes) {
      const Reals kept = hn::Add(hn::LoadU(kFloat, &rest[at]), hn::LoadU(kFloat, &later[at]));
      hn::StoreU(keeps_all ? kept : hn::IfThenZeroElse(is_idle(at), kept), kFloat, &rest[at]);
    }
  }
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(SurveyKernel);
HWY_EXPORT(PackKernel);
HWY_EXPORT(AddLevelsKernel);
HWY_EXPORT(FeedBackKernel);
HWY_EXPORT(KeepRestKernel);

void dither::Survey(std::span<const float> values, std::span<BlockSurvey> blocks) {
  HWY_DYNAMIC_DISPATCH(SurveyKernel)(values, blocks);
}

void dither::Pack(const Map& map, std::span<const float> values, std::span<float> numbers) {
  HWY_DYNAMIC_DISPATCH(PackKernel)(map, values, numbers);
}

void dither::AddLevels(const Map& map, std::span<const float> levels, float coarseness,
                       float weight, std::span<float> sum) {
  HWY_DYNAMIC_DISPATCH(AddLevelsKernel)(map, levels.data(), coarseness, weight, sum);
}

void dither::FeedBack(std::span<const float> work, float share, std::span<float> rest) {
  HWY_DYNAMIC_DISPATCH(FeedBackKernel)(work, share, rest);
}

void dither::KeepRest(std::span<const float> work, std::span<const float> later,
                      std::span<float> rest) {
  HWY_DYNAMIC_DISPATCH(KeepRestKernel)(work, later, rest);
}

}  // namespace headwater
#endif
