// Evens out the strong and the weak directions of a matrix.
#pragma once

#include "numeric/strips.h"

namespace headwater {

// Moves each singular value of `x` toward one, and keeps its singular vectors. Rows and columns of
// zeros stay zero. The sum of its squares must be about one.
void Whiten(Strips& x, int iterations, Precision precision = FastestPrecision());

}  // namespace headwater
