// Turns down the strong directions of a matrix, in favour of its many weak ones.
#pragma once

#include "numeric/strips.h"

namespace headwater {

inline constexpr double kWhiteningPeak = 0.3;
inline constexpr double kWhiteningRange = 1e8;

// Takes each singular value s of `x` to 2 p s / (s^2 + p^2), where p is kWhiteningPeak times their
// root mean square, and keeps its singular vectors. So the strongest directions, which are also the
// most curved, end up the weakest. Rows and columns of zeros stay zero. The sum of its squares must
// be within a factor of kWhiteningRange of one.
void Whiten(Strips& x, Precision precision = FastestPrecision());

}  // namespace headwater
