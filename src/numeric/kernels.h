// Arithmetic on runs of values. Every result has the same bits on every CPU and vector width.
// Spans of one call have the same length, which may be any.
#pragma once

#include <cstdint>
#include <span>

#include "headwater/types.h"

namespace headwater {

void AddScaled(std::span<const float> from, float weight,
               std::span<float> to);  // to += weight * from
// With GCC 12, std::ranges::copy moves constant floats one at a time.
void Copy(std::span<const float> from, std::span<float> to);
void Subtract(std::span<const float> left, std::span<const float> right, std::span<float> out);
void Scale(float factor, std::span<float> values);
double SumOfSquares(std::span<const float> values);

// M = momentum * M + step;  G += rate * (step + momentum * M).
//
// Momentum pays a step out in parts, which can each be too small for fp32 to add. So G goes one
// float further if its rounding missed more than `dither` of the way there. Over dithers that are
// spread from 0 to 1, nothing is lost on average. With 0, G is rounded to nearest.
void OuterStep(std::span<const float> step, float rate, float momentum, std::span<float> velocity,
               std::span<float> weights, float dither = 0);

// Between fp32 and a tensor's own type, rounding to nearest even.
void Widen(DType dtype, const void* from, std::span<float> to);
void Narrow(std::span<const float> from, DType dtype, void* to);

}  // namespace headwater
