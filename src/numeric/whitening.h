// Evens out the strong and the weak directions of a matrix.
#pragma once

#include "numeric/strips.h"

namespace headwater {

// Takes each singular value of `x` that is over a hundredth of the largest to about one, and keeps
// its singular vectors. Rows and columns of zeros stay zero. The sum of its squares must be about
// one.
void Whiten(Strips& x, Precision precision = FastestPrecision());

}  // namespace headwater
