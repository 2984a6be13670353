#include "numeric/whitening.h"

#include <utility>

#include "numeric/kernels.h"

namespace headwater {
namespace {

// A Newton-Schulz iteration takes a singular value s to s (a + b s^2 + c s^4). These are the Muon
// optimizer's coefficients: weak values grow fast, and strong ones stay between 0.7 and 1.2.
constexpr float kLinear = 3.4445F;
constexpr float kCubic = -4.775F;
constexpr float kQuintic = 2.0315F;

// Every iteration multiplies x by a polynomial in its Gram matrix. So all of them can be done on
// that small matrix, and x is read only twice. They need fp32: rounding errors grow twelvefold in
// each.
void WhitenWide(Strips& x, int iterations, Precision precision) {
  thread_local Strips gram;
  thread_local Strips factor;
  thread_local Strips total;
  thread_local Strips spare;
  Gram(x, precision, gram);
  for (int iteration = 0; iteration < iterations; ++iteration) {
    SymmetricProduct(gram, gram, factor);
    Scale(kQuintic, factor.values());
    AddScaled(gram.values(), kCubic, factor.values());
    for (std::size_t row = 0; row < factor.rows(); ++row) *factor.at(row, row) += kLinear;
    if (iteration + 1 < iterations) {
      SymmetricProduct(factor, gram, spare);
      SymmetricProduct(spare, factor, gram);
    }
    if (iteration > 0) SymmetricProduct(factor, total, spare);
    std::swap(total, iteration > 0 ? spare : factor);
  }
  MultiplyInPlace(total, precision, x);
}

}  // namespace

void Whiten(Strips& x, int iterations, Precision precision) {
  if (x.rows() <= x.columns()) {
    WhitenWide(x, iterations, precision);
    return;
  }
  thread_local Strips transposed;
  Transpose(x, transposed);
  WhitenWide(transposed, iterations, precision);
  Transpose(transposed, x);
}

}  // namespace headwater
