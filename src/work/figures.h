// The limits on what an evaluator may report.
#pragma once

#include "headwater/result.h"
#include "proto/evaluation.pb.h"

namespace headwater {

inline constexpr int kMaxFigures = 32;  // In one evaluation.
inline constexpr std::size_t kMaxFigureNameBytes = 64;

// Fails if its figures are past those limits, or a name isn't plain text.
Status CheckFigures(const proto::Evaluation& evaluation);

}  // namespace headwater
