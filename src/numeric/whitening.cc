#include "numeric/whitening.h"

#include <cmath>

#include "numeric/inverse.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// All that depends on the singular values is done on the small Gram matrix, so x is read twice.
void WhitenWide(Strips& x, Precision precision) {
  thread_local Strips gram;
  Gram(x, precision, gram);
  const std::vector<float> lengths = RowLengths(gram);
  double squares = 0;
  double rows = 0;
  for (std::size_t row = 0; row < gram.rows(); ++row) {
    squares += *gram.at(row, row);
    rows += *gram.at(row, row) > 0 ? 1 : 0;
  }
  const auto peak = static_cast<float>(kWhiteningPeak * std::sqrt(squares / rows));
  for (std::size_t row = 0; row < gram.rows(); ++row) *gram.at(row, row) += peak * peak;
  NegatedInverse(gram);
  Scale(-2 * peak, gram.values());
  MultiplyInPlace(gram, lengths, precision, x);
}

}  // namespace

void Whiten(Strips& x, Precision precision) {
  if (x.rows() <= x.columns()) {
    WhitenWide(x, precision);
    return;
  }
  thread_local Strips transposed;
  Transpose(x, transposed);
  WhitenWide(transposed, precision);
  Transpose(transposed, x);
}

}  // namespace headwater
