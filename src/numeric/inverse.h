// The inverse of a small matrix, for the cost of one product.
#pragma once

#include "numeric/strips.h"

namespace headwater {

// Replaces a symmetric, positive definite matrix by minus its inverse. In fp32.
void NegatedInverse(Strips& matrix);

}  // namespace headwater
