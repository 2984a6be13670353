#include "numeric/whitening.h"

#include <array>
#include <cmath>
#include <utility>

#include "numeric/kernels.h"

namespace headwater {
namespace {

// A Newton-Schulz iteration takes a singular value s to s (linear + cubic s^2 + quintic s^4).
struct Iteration {
  float linear;
  float cubic;
  float quintic;
};

// Each is the polynomial that stays closest to one on the range that the one before it leaves.
// Together they take all values from 0.01 to 1 to within 0.28 of one.
constexpr std::array<Iteration, 3> kIterations{
    {{8.0551F, -23.2774F, 17.0226F}, {3.6242F, -2.6867F, 0.5243F}, {2.6612F, -1.9611F, 0.4441F}}};

// Every iteration multiplies x by a polynomial in its Gram matrix. So all of them can be done on
// that small matrix, and x is read only twice. They need fp32, since each amplifies rounding
// errors.
void WhitenWide(Strips& x, Precision precision) {
  thread_local Strips gram;
  thread_local Strips factor;
  thread_local Strips total;
  thread_local Strips spare;
  Gram(x, precision, gram);
  SymmetricProduct(gram, gram, factor);
  // A close bound on the largest squared singular value saves an iteration.
  const auto top = static_cast<float>(std::pow(SumOfSquares(factor.values()), 0.25));
  Scale(1 / top, gram.values());
  Scale(1 / (top * top), factor.values());
  for (const Iteration& iteration : kIterations) {
    const bool first = &iteration == &kIterations.front();
    if (!first) SymmetricProduct(gram, gram, factor);
    Scale(iteration.quintic, factor.values());
    AddScaled(gram.values(), iteration.cubic, factor.values());
    for (std::size_t row = 0; row < factor.rows(); ++row) *factor.at(row, row) += iteration.linear;
    if (&iteration != &kIterations.back()) {
      SymmetricProduct(factor, gram, spare);
      SymmetricProduct(spare, factor, gram);
    }
    if (!first) SymmetricProduct(factor, total, spare);
    std::swap(total, first ? factor : spare);
  }
  Scale(1 / std::sqrt(top), total.values());
  MultiplyInPlace(total, precision, x);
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
